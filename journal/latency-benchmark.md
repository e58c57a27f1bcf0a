# A slow node on one machine

## Problem

On twelve machines, one slow node gave release 0.1 a p99 of seconds. Three nodes on loopback never showed it, so each
change to flow control needed real machines.

## Design

| Need | Chosen | Rejected |
|---|---|---|
| 3 ms round trips | A queue of timestamped chunks in the harness's proxies, woken every 150 µs | The proxies' `Delay` fault, which sleeps between reads and so limits the bandwidth. Tokio's timers, which round 1.5 ms up to whole milliseconds |
| Slow fsyncs in any executable | A seccomp filter that passes `fsync` and `fdatasync` of the harness's children to a thread, which delays them | A server setting, which release 0.1 lacks. `LD_PRELOAD`, which needs a second artifact |
| A quarter of the CPU | SIGSTOP for 60 ms in every 80 | cgroups, which need privileges |
| A backlog | One interval for each response | The generator drew each gap from 30-100 ms, so no stream fell behind below a latency of 65 ms |

The rejected options were reasoned about, not built. The proxies cannot drop packets.

## Release 0.1 in it

Six nodes, `--routing ready`, 12 s of each fault, single runs on a 32-core virtual machine with a load average of 19-40
from other work. The figures exclude the fault's first 3 s.

| Fault | Offered | p99 before | Appends/s | p99 |
|---|---|---|---|---|
| `slow-cpu` | 50,000/s | 520 ms | 29,000 | 8.1 s |
| `delay` | 30,000/s | 29 ms | 25,000 | 6.9 s |
| `isolate` | 30,000/s | 33 ms | 6,200 | 10.4 s |
| `slow-sync-all` | 30,000/s | 31 ms | 2,400 | 10.9 s |
| `slow-sync` | 30,000/s | 30 ms | 30,000 | 70 ms |
| `kill` | 30,000/s | 37 ms | 30,000 | 270 ms; 590 ms at the restart |

Peer traffic was 1,410-1,420 B for each append, as on real machines. The last two rows are within this machine's noise:
whenever other work raised the generator's lag above 5 ms, p99 reached hundreds of milliseconds without a fault.
Twelve seconds of downtime do not reproduce the slow restart of real machines.

## Leaving a silent node

A timeout on each request cannot tell a dead node from an election, a long-poll or a slow disk on every node. The generator
and the Rust client therefore send `GET /readyz` after 50 ms without a response from an endpoint, and move their requests
only if that fails too. The client moves only reads and producer appends: an abandoned create or delete could still be
executed after a newer request.
