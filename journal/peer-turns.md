# The waits of the peak

## Problem

At [the peak](time-profile.md), about 20 of the median's 27 ms are waits for a batch, a cycle or another worker.

## Questions for several machines

Loopback has neither the cost of a packet nor a round trip, so it cannot answer these.

1. How long does an append wait in its client's batch, and at each hop? Which schedule of reads, syncs and writes shortens that for the same packets?
   One cell of nine two-core machines with 24 generator threads has the peak's load for each node and socket, and is enough.
2. What are the peak's p50 and p99, a rolling restart by zones, and single POSTs on all 48 machines, beside 61ca79ea? The slowest machines set the p99, so one cell cannot stand for them.
