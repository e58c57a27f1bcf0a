# A restart applied the shorter retention while the member with the longer one was down

**Found by** an independent tester (a model).

**How it showed.** Three nodes had `streams.retention=10s`, and node 1 restarted with `90d`. After it had crashed and node 2 had restarted, 5 of 24 streams were removed.

**Cause.** A running node learned a longer value only from heartbeats, and kept it in its workers' memory. It neither saved that value nor reported it to a starting member.
A node that shared no group with node 1 never learned it.

**Fix.** There is one value in effect, which a heartbeat or a member's poll raises. A node with a longer setting polls all members at once when it starts. A raised node saves the value,
and polls until every member has a shorter setting. While a member is silent, its polls carry the value in effect, and so reach nodes that have missed it. They carry only its
own setting otherwise: with the value in effect, two nodes would raise each other in turn forever.

Keeping the value in the cluster map was rejected. It needs a new format, protects nothing before an upgrade is finalized, and a node with a cached map would still have to ask before it removes a stream.

**Cost.** While the settings differ, each node with the shorter one makes four calls a second. A member that stops just as a shorter value takes effect can suspend that value again, until it returns or is removed.

**Limit.** A setting that its node has never sent to any other cannot count. For the others, that node looks exactly as if it had not been started.

**Test.** `keep_longer_retention_of_silent_member_across_restarts` in `crates/node/tests/lifecycle/retention.rs`.
