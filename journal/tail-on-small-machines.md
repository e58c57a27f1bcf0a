# The tail of the peak on small machines

## Problem

With [long cycles](small-machines.md), 96 machines of one core store all 400,000 appends/s, but their p99 is 2.2 s. The whole peak on 48 machines of two cores, with
ordinary names, TLS, tokens, idle tails and cold reads, had never been run. The goals are a p99 of 150 ms and of 50 ms.

## Questions for several machines

One machine has neither the cost of the packets nor hosts that take CPU time from single nodes. The slowest of many machines sets the p99, so one cell cannot stand for them.

1. On 48 machines of two cores, which nodes, seconds and stages do the deliveries over 50 ms belong to?
2. What does each change gain there, and on 96 machines of one core?
3. What are the figures of five minutes, beside those of `fe32525d` on the same machines?
