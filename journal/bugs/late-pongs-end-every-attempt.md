# A router gave up every attempt at a leader with a round trip of almost 700 ms

**Symptom.** In the simulator's scenario `replica-tails`, all messages to one node took 674 ms. It kept its leaderships, because its heartbeats were steady. Requests through
the other nodes failed with `NoLeader` for as long as the delay lasted.

**Cause.** A router pings a node after 200 ms of silence, and treats it as failed after 700 ms. So a pong that takes over 500 ms causes a failure. The late pongs then
stopped the pings, and the next failure followed 1.28 s after the last. Each failure ends the node's attempts, and a probe of that leader took two delays, or 1.35 s.
That code is unchanged since release 0.4.

**Fix.** For 30 s after a failure, a node with attempts is pinged every 200 ms, whatever it sends. Its pongs then arrive steadily. Such a node still fails once in 30 s.

**Test.** `stop_suspecting_a_node_whose_pongs_are_late` counted 23 failures in 30 s without the fix, and one with it.
