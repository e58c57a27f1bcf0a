# With React Native's `fetch`, an append behind a 301 was acknowledged and never stored

**Found by** an independent tester (a model), with real processes and that `fetch` library in Chromium. No device was used.

**How it showed.** A proxy redirected the endpoint's old path. `append` and `close` resolved, and the stream was unchanged.

**Cause.** That `fetch` ignores `redirect: "manual"`, and repeats a `POST` as a `GET`. The client took any 2xx with an offset for an acknowledgement, also for barriers and keep-alives.

**Fix.** A response to any other method than `GET` or `HEAD` fails if it has `Stream-Up-To-Date`, which every plain read of a stream has and no write. The call then ends like any other
redirect, at its retry timeout. Comparing `response.url` would have broken a custom `fetch` that rewrites URLs. Python and Rust never follow a redirect.

**Test.** `takes no answer to a redirected write for its success` in `react-native.test.js`.
