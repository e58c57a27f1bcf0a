# `keys renew` dropped every host name, and expired certificates were loaded

**Found by** an independent tester (a model).

**How it showed.** Within a second of the documented renewal, every new client connection failed. An expired `http.pem` had the same effect.

**Cause.** The command used only its `--host` arguments. A reload checked only that the key matched.

**Fix** (1ddf0ab). Without `--host`, the names are copied from `http.pem`. A reload refuses a certificate outside its validity or without
`serverAuth`. A start accepts it, because the node has no other.

**Cost.** The dependency `x509-cert`. The first choice, `x509-parser`, brought second versions of two crates.

**Tests.** `keep_host_names_in_renewed_certificate_unless_others_are_given` and `keep_client_port_certificate_if_its_replacement_is_expired` in
`crates/cli/tests/cluster/tls.rs` fail without it.
