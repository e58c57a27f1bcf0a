# `keys renew` replaced a certificate from another authority

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a public `http.pem` in the key directory, the command exited with 0, and overwrote that certificate and its only key. Clients then refused the node. `keys generate` overwrote them too.

**Cause.** Neither command checked who had issued the files that it replaced.

**Fix** (68bcc220, f2cacd78). `renew` replaces a certificate only if its issuer has the generated name, and the key of `ca-key.pem` or of an authority in `ca.pem`. It names the others and leaves them,
and changes nothing if it cannot read an issuer. `generate` refuses a directory with any of its files. The first commit compared only the name, and the tester's case still failed: every generated authority has the same name.

**Tests.** `keep_certificate_and_key_from_public_authority`, which fails without the fix, and `keep_certificate_from_authority_of_another_cluster`, both in `crates/cli/tests/cluster/tls.rs`.
