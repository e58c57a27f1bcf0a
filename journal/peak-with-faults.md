# The peak with faults on small machines

## Problem

The peak had run for [five minutes without faults](tail-on-small-machines.md) on 48 machines of two cores. The 30 minutes with faults had only run on twelve larger machines with
earlier releases, and [failed](peak-with-routing.md#thirty-minutes-with-faults). The goal is a p99 of 100 ms over the whole run, without a failed write.

## Questions for several machines

One machine carries a sixteenth of the load, and has neither the cost of packets nor separate disks and links.

1. Do 48 machines of two cores, which have a quarter of their CPU time left, carry the peak through each fault, and how long does each recovery take?
2. Is every acknowledged byte still there afterwards?
3. What do 400,000 appends/s cost when they are spread evenly over 20 million streams?
