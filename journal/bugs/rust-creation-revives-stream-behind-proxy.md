# A Rust creation revived a deleted stream behind a proxy

**Found by** a developer (a model), by reading, and reproduced with a scripted server.

**How it showed.** A proxy sends a `PUT` twice, and the stream is deleted between the copies. The client saw only the second copy's 412, took a new token, and created the stream again.

**Cause.** It took a refusal as proof that the attempt had created nothing.

**Fix** (c78d68b). After the refusal of a free name's token, a creation continues only if the name is occupied, and that token creates nothing.

**Cost.** A creation fails with `stale_creation_token` if another client creates and deletes its name between its lookup and its `PUT`. It can also fail if its group creates and removes over 32
streams, or is recovered, in that time. The caller can repeat it.

**Test.** `never_replace_the_refused_token_of_a_free_name` in `crates/client/tests/retries.rs` fails without the fix.
