# `purge` and batch items took a name with a trailing slash for another stream

**Found by** two independent testers (models), on real processes.

**How it showed.** `tailwater purge --prefix user/7/` printed `user/7/` as purged, kept it, and deleted `user/7`. A batch item for `name/` was stored in `name`.

**Cause.** A path loses one trailing slash before it is decoded, so `%2F` creates such names. The Rust client sent a listed name as it was, and a batch removed a slash
from a name that has no encoding.

**Fix** (33b8374). A batch item's name is exact, and all three clients send the stored name in it. A Rust listing returns `a/` as `a//`, like the other clients.
Refusing such names was rejected, because existing ones must stay readable and erasable. So was an exact `get_stream`, which would move every program that writes `a/` for `a`.

**Cost.** An older client whose names end with a slash gets 404 for its batched appends, or reaches the stream with the slash if that exists.

**Tests.** `address_listed_names_that_end_with_a_slash` in `crates/cli/tests/cluster/stream_commands.rs` fails without the fix. The batch tests of the TypeScript and Python
clients use such names. Both testers' scripts pass.
