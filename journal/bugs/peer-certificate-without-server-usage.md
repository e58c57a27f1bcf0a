# A peer certificate without `serverAuth` was reloaded as valid

**Found by** an independent tester (a model).

**How it showed.** A node logged `reloaded credentials` for a certificate that no peer accepts from a server.

**Cause.** It was verified only as a client's.

**Fix** (1ddf0ab). It is verified for both ends.

**Tests.** `require_both_authentication_purposes_of_peer_certificate` in `crates/tls/src/lib.rs` fails without it.
