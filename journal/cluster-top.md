# Attributing load to streams and tokens

## The problem

Metrics have no series for a stream or a client, because there are millions. An operator could see that a cluster was busy, but not who made it so.

## Options

| Option | Result |
|---|---|
| Count for one second, when asked | Chosen. At other times a request or delivery costs one branch, and the counts of the busiest entries are exact |
| A permanent sketch, sent with each node's report | It could answer about the past, but it hashes every name and its prefixes on the append path, or samples them and is less exact |
| Count at the leaders | They see a stream's whole load in one table, but no token, no refused request and no delivery |

The second and third were not built.

Each worker has three tables of at most 1,024 entries. A full table drops its less costly half, so that a pass over 1,024 entries is
paid once for 512 new names. A name that comes less often than once in 512 new ones can be dropped before it is counted twice; it then has
less than 0.2% of that worker's requests. A subject is counted by its hash, which a tail already holds. Its text is
looked up in the token cache at the end, so a tail needs no memory for it.

The interval is one second because a control call times out after two. A node that is too busy to answer is listed as such.

## Cost

Three nodes of a development build served 20,000 appends/s over 20,000 streams with Zipf's law, on shared cores. In five alternating
intervals of 5 s, they used 1.71-2.05 CPU seconds a second while `cluster top` ran without a pause, and 1.79-1.88 without it. The difference is
below that noise. In a profile, the sampler's own functions had less than 0.1% of the samples. The command took 1.02 s, and named the busiest stream.

## Rules in detail

The [manual](../docs/monitoring.md#finding-the-source-of-load) leaves out these details.

A batch item counts as a request, and so does a refused one. A delivery is an event or a part of a response. Entries are
ranked by their requests and deliveries, with 4 KiB counting as one more. A stream counts for its prefixes through its
first and its last slash. A token without `sub` is shown by its hash and its first scope.

Each worker reports only its 50 busiest entries of each kind, so the figures are lower bounds. A stream that is busy only in
the sum over many workers can be missing. The output names the nodes that did not answer within 2 s.
