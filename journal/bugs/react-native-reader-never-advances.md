# With React Native's `fetch`, a reader never passed a message whose download took over 30 s

**Found by** an independent tester (a model), with real processes and that `fetch` library. No device was used.

**How it showed.** On a link of 400 kbit/s, each attempt for a message of 2 MB was aborted after 30 s, forever.

**Cause.** That `fetch` resolves only after the whole body, so the idle timeout covered the download, and it had an upper limit.

**Fix.** With such a `fetch`, a read's timeout grows fourfold after each timeout, without a limit. `XMLHttpRequest` would report progress, but using it would bypass a `fetch` that the
application has wrapped, and could not be tested on a device.

**Cost.** The aborted attempts download for up to 4/3 of the time that the message needs. After repeated timeouts, a silent connection is noticed later.

**Test.** `reads a message whose download outlasts idleTimeoutMs` in `react-native.test.js`.
