# A fork had no deadline

**Found by** the simulator.

**How it showed.** A large fork on a slow store, or beside live traffic, got no answer within 30 s.

**Cause.** Each step had its own timeout.

**Fix** (2be3ed4). A fork or trim gets 504 after 27 s, and a listing or read 503. An equal request continues the copy. The node does not continue it
by itself, because a restarted attempt could create the fork again after its client has deleted it.

**Cost.** A client must repeat a fork that takes longer.

**Tests.** `answer_long_fork_in_time_and_continue_it_when_repeated` in `crates/gateway/tests/http/deadlines.rs` fails without it.

The deadline is in the gateway, which is not simulated. One of 1,000 later `membership` seeds therefore failed for a fork of 30.6 s. The check is unchanged.
