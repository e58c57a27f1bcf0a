# In an overload, pipelined appends timed out, and clients barely advanced

**Found by** the developers (models), in [measurements](../overload-fairness.md#time-slices) of earlier versions. No promise is broken at 9b430bf, and nothing was changed.

**Timeouts.** Three nodes shared one core, and the generator offered 60,000 appends/s with five in flight for 20 s, which is two to three times their capacity.

| Client's timeout | Timeouts, of 1.2 million appends offered | Outcome |
|---|---|---|
| 5 s | 6 | The run was cut off 5 s after the load |
| 28 s | 0 | All were acknowledged and verified |
| 28 s, with immediate retries | 0 | The same, after six answers of 504 |

A pipelined append can wait 2 s for credit and 2.5 s for its predecessor, so a timeout of 5 s still expires now and then. The promise is an answer within 30 s.
[Time slices](overload-backlog-bound-raised.md) had caused 29-604 such timeouts in a run.

**Progress.** A client with 64 large appends in flight advanced by one for each `Retry-After`. The project's clients now keep four appends or 4 MiB in flight. Beside that overload,
`tailwater append` stored 49-64 MiB in 11 s, against 95 MiB beside a load that the nodes could carry. On two cores, 64 of these commands stored 15-41 MiB each in 20-23 s, and 78 MiB/s
together, against 83 MiB/s for one alone. The TypeScript and Python clients were not run.

**Reconnecting tails.** The refusals of writes beside 120,000 reconnecting tails were not tried again. In the [stall](../store-stall.md), over 20,000 tails moved, and no write got 503.
