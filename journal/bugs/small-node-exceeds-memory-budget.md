# A node with less than 256 MiB for each worker exceeds its memory budget (open)

**Found by** the developers (models), [in an audit](../memory-budget.md).

**How it shows.** In an overload of 300,000 streams, nodes with one worker peaked at 138-145% of 128 MiB, and at 223-251% of 64 MiB. That is with the fixes
for [long names](long-names-exceed-memory.md). Such a node logs a warning at its start.

**Cause.** Each of a worker's queues must hold two largest messages, so their shares stop shrinking with the budget. The process had 79-85 MiB within 5 s of the load.

**Not fixed.** Smaller queues would refuse appends of 8 MiB for good. Refusing to start would stop nodes that run with a documented setting today, and within their budget under a light load.
Neither was built.

**Test.** `tests/known-bugs/small_node_exceeds_memory_budget.py` is expected to fail.
