# `tailwater dev` never started in a shell with `http_proxy`

**Found by** an independent tester (a model).

**How it showed.** The nodes sent their requests for the local object store to the proxy.

**Cause.** The store's client honors the proxy variables, and the nodes inherited them.

**Fix** (493881d). `dev` adds the loopback address to its children's `NO_PROXY`. It has no cost.

**Tests.** `reach_the_local_object_store_without_the_http_proxy` in `crates/cli` fails without it.
