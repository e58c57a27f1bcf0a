# `keys renew` issued certificates that no client accepts

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a change of the authority, the previous `ca-key.pem` came back from offline storage. `keys renew` exited 0 and replaced the working certificates. The node
served the new one within a second, and clients with `ca.pem` refused it.

**Cause.** The command never read `ca.pem`.

**Fix** (9ee0b3de). Before it writes anything, it looks for a certificate in `ca.pem` with the issuer's name and public key. A directory without `ca.pem` works as before. It costs nothing.

**Test.** `refuse_renewal_with_key_of_another_authority` in `crates/cli/tests/cluster/tls.rs` fails without the fix.
