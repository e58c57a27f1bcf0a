# A candidate for repair could abort its node

**Found by** an independent reviewer (a model), by reading.

**How it showed.** It was never observed.

**Cause.** The repair loop dropped the candidates of groups that it does not lead, released the lock, and then copied the candidates. One
that another thread added in between indexed the map of led groups with an absent key.

**Fix** (d012c53). One critical section filters and copies.

**Tests.** None. The window was two adjacent statements without an await, which no test can enter.
