# A large append never succeeded on a slow relayed path

**Found by** a developer (a model), with a script for [the delay of small appends](large-append-deposes-leaders.md) on such a path. That delay is **open**.

**How it showed.** On three processes, a gateway sent 50 Mbit/s and reached the leader only through the third node. One append of 8 MiB got 504 after 20 s, and so did two.
Six concurrent ones got 503 or 504 in each of three runs. Small appends took up to 4.1 s; the earlier 20 s did not repeat.

**Cause.** Relayed messages are numbered, so the router's pings waited behind the append. After 700 ms it took the leader for dead, and sent the append again.
A backlog is reported only between the ends of one connection.

**Fix** (7fe256e). Pings and pongs are relayed without a number, like reports of delayed requests. On a direct path they already overtake large messages.
One append takes 2.4 s, and six take 8.7 to 9.2 s in four runs.

**Cost.** The loss of a relayed ping or pong causes no link reset.

**Open.** Small appends still wait behind the large ones, for 3.1 to 3.2 s beside six. They would need a numbering for each ordering key, from which the receiver
must still detect every loss. That was not tried, because a missed loss could leave a tail waiting forever.

**Tests.** `deliver_pings_and_pongs_ahead_of_earlier_relayed_messages` in `crates/node` fails without the fix. `tests/known-bugs/large_appends_delay_relayed_path.py`
is expected to fail.

At 58bd5afe it passed in three runs, with 1.4 to 1.8 s against its limit of 2 s. Release 0.3 took 3.1 s in two alternating runs. The likely reason is 2833e672, whose
leader grants large writes in turn, but that was not bisected. Relayed messages are still numbered, so a small append still waits.
At 7b89b44f, a development build on busy cores took 1.9 s in two runs.
