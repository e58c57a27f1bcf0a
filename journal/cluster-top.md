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
