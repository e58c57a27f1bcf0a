# An hour of fuzzing for each hand-written parser

The HTTP/1.1, HTTP/2 and HPACK parsers and the peer codec read bytes from the network. [Earlier runs](access.md#fuzzing) lasted minutes.

## Runs

Each target ran for 69 minutes in three parts, on one growing corpus that began empty. The parts used `-seed` 1 to 3, and the last two
`-len_control=0`. The first 62 minutes ran at `086f4b0`, and the last 7 at `95847fb`, after changes to the peer messages.

| Target | `-max_len` | Executions | CPU time | Edges after 32 and 62 minutes | Instrumented edges | Found |
|---|---|---|---|---|---|---|
| `http1_session` | 70,000 | 60 million | 42 minutes | 1,187, 1,195 | 2,845 | Nothing |
| `http2_session` | 70,000 | 142 million | 43 minutes | 1,015, 1,020 | 3,102 | Nothing |
| `hpack` | 4,096 | 147 million | 43 minutes | 501, 501 | 1,093 | Nothing |
| `peer_codec` | 4,096 | 105 million | 42 minutes | 5,476, 5,476 | 10,788 | Nothing |

The CPU time is below the duration because the runs had the lowest priority on shared cores. The build was the development profile, with
debug assertions and overflow checks, and without a sanitizer.

## What this shows

Coverage had almost stopped growing after half an hour. The instrumented edges include all linked code of the workspace, such as
the other protocol and the panic branches, so their share says little. No report of uncovered lines was made.

The session targets find panics and violations of the sink's contract. They do not compare the result with another parser, so they cannot
find a request that is parsed wrongly. `hpack` and `peer_codec` also check a round trip.

## One target for each protocol

`http_session` chose the protocol by its first byte, so neither had a known share of the time. It also answered only with 204,
which left flow control of responses unexplored. Its successors send bodies, and half of the HTTP/2 inputs are frames with valid lengths.
