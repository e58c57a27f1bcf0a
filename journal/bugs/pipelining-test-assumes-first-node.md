# The pipelining test fails if the client avoids the first node

**Found by** CI, at 4fdf08b, which had passed locally. It is a bug of the test.

**How it showed.** `store_pipelined_appends_once_and_in_order_through_node_failure` failed about a second after its cluster had started. The assertion was not in the
excerpt of the log. With 24 copies on four cores, five runs failed within 75 s, all with a message such as "155 requests carried 1 appends".

**Cause.** The test compared the requests and appends of the first node, and then killed that node. But the client avoids a node that answers its probes late, or that the route map
does not list as ready. That node then has the requests of the setup and hardly any append, and killing it interrupts nothing.

**Fix** (eac254a). The test compares the counters of the node with the most appends, and kills that one. The workload and the assertions are the same.

**Test.** Under the same load, 300 of 300 runs passed. The highest ratio of requests to appends was 0.12, where the test allows up to 1.
