# Catch-up reads overflowed a peer link

**Found by** an independent tester (a model), on real processes.

**How it showed.** A hundred clients read a 4 MiB stream through a node that did not lead it. At 1 Gbit/s, the leader's send queue overflowed over a hundred times
in 25 s, and over 200 campaigns followed.

**Cause.** A node could request more pages than one link may queue. An overflow resets the link, and the router then repeated every read at once.

**Fix** (fb779ae). The leader counts the bytes that wait on each link, and the pages that it is reading for it. Beyond 4 MiB, pages shrink to 8 KiB. Delaying them
instead would have made small reads wait for large ones.

**Cost.** A congested link carries more, smaller pages.

**Test.** `shrink_pages_while_their_link_has_a_queue` fails with the limit disabled. The tester's script counts no overflow, reset or campaign at 1 Gbit/s and at 200 Mbit/s.
