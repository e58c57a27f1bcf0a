# One congested link stops the timers of its groups

**Found by** an independent tester (a model). **Open.**

**How it showed.** Clients uploaded through a node with an uplink of 10 Mbit/s. Writer timeouts of 10 s had not fired after 60 s, while appends through the other nodes took 30 ms.

**Cause.** Since a3accce, the service clock stands still during every backlog on a voter's link, because writes [can be waiting there](timer-fires-while-appends-wait.md).
The bounded pause before it deleted streams in use, which is worse.

**Left to try.** Reports of delayed requests on a connection that no large message blocks, with requests in flight included.

**Test.** `fire_timer_while_the_link_of_one_follower_stays_congested` in `crates/replication/tests/scenarios/timers.rs` is expected to fail.
