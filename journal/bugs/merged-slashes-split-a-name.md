# A proxy that merged slashes gave one name two meanings

**Status: fixed.**

**Found by** an independent tester (a model), on real processes behind nginx.

**How it showed.** Creating `chat/Ab//Cd==` through `proxy_pass URL/` created `chat/Ab/Cd==`. A batch item for the same name then got 404.

**Cause.** The proxy normalizes a path, but a batch has its names in the body.

**Fix.** For a name with an empty or dot segment, the clients send `Stream-Name-Segments`, and a node refuses a path with another number of segments.
Refusing such names was rejected, because they work without that proxy. Escaping the slash does not help, since nginx decodes it before it merges.
A header with the real name would have moved the programs behind such a proxy to another stream without an error.

**Cost.** Behind that proxy, such a name fails with `name_changed_by_proxy`. A browser's read of such a name needs a preflight. Other clients are not checked.

**Tests.** `refuse_every_request_whose_name_a_proxy_has_normalized` in `crates/cli/tests/cluster/late_attempts.rs`, and one test each for TypeScript and Python.
