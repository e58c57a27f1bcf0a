# After eight removals, one cut link made streams fail

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster had shrunk from 11 nodes to 3. With one link cut, up to 21 of 48 streams got 503 through one node.

**Cause.** A node's eight candidates for a relay came from all addresses that it knew, including those of removed nodes. That list also set the interval of
publications, and named the peers to ask about the store and for a permit.

**Fix** (3e21e09). The lists omit removed nodes. Relays are chosen among active nodes first.

**Test.** `relay_through_member_after_many_removals` fails without the fix. In the tester's script, all 144 appends succeed.
