# A peer's second address was never tried

**Found by** an independent tester (a model), on real processes.

**How it showed.** Nodes advertised names with an IPv6 and an IPv4 address. Once IPv6 packets were dropped, all appends failed.

**Cause.** The addresses were tried in order, under one timeout.

**Fix** (ab7c11e, 0a33875). The attempts start at most 250 ms apart, and the first connection wins.

**Cost.** A first address that needs over 250 ms causes a second connection, which is closed.

**Test.** `connect_to_second_address_while_first_is_silent` fails if the addresses are tried in order. In the tester's script, appends succeed after 3 s.
