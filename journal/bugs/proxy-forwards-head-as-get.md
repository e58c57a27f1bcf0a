# Behind a caching proxy, writes lost their incarnation condition

**Found by** an independent tester (a model), with nginx 1.22 and `proxy_cache`.

**How it showed.** `tailwater create` failed with 404, and the lookup of an existing stream had no `Stream-Incarnation`.

**Cause.** The cache forwards `HEAD` as `GET`, and only the method selected the lookup. A plain `HEAD` has the same weakness: as a `GET` it reads
the stream and renews its TTL. Likewise, `gzip on` adds `W/` to an entity tag, which then failed every `If-Match`.

**Fix.** The query selects both answers on either method: `incarnation=true` and `metadata=true`. `If-Match` ignores `W/`. RFC 9110 asks for a
strong comparison there, but a tag names a version of the stream and no representation, so the prefix changes nothing.

**Tests.** `answer_head_requests_that_a_proxy_forwards_as_get` and `accept_entity_tag_that_a_compressing_proxy_has_made_weak` in `crates/gateway/tests/http/conditions.rs`.
