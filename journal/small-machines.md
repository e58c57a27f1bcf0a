# Packets on small machines

## Problem

With ordinary stream names, 96 machines of one core carried 98,000 of 400,000 appends/s.

## Questions for several machines

Loopback cannot answer these, because there the sender pays for its own packets.

1. What does a packet cost outside the process, and does a worker's run-queue delay show that cost? One cell of nine one-core
   machines with 24 generator threads and 37,500 appends/s has the same load for each node and socket as the 96, so it is enough.
2. Do 96 such machines then carry 400,000 appends/s with ordinary names?
3. On machines of two cores, do two workers gain as much? One cell of nine with 75,000 appends/s stands for 48 machines.
