# The batch endpoint

## Problem

One inference server generates hundreds of responses at once. With one POST per append, it needs hundreds of HTTP/1.1
connections, or an HTTP/2 client, and most HTTP libraries cost more per request than the server does per append.

## Format

The options were reasoned about, not compared by measurement.

- **JSON with base64 bodies.** Inflates the request by a third and decodes every byte.
- **`multipart/mixed`.** Needs a search for the boundary through every byte, and a parser in every client.
- **A binary format.** Fastest to parse, but cannot be typed into curl.
- **A JSON line, then raw bytes (chosen).** The keys are the header names of a single append, so both go through the same
  validation and authorization. Unknown keys are refused, because a misspelled `producer-id` would lose deduplication.

Each item's bytes are copied out of the body. A slice would keep the whole batch alive for as long as one log entry does.

## Results

- **One array at the end** makes every item as slow as the slowest. During an election a third of the groups pause, so
  every batch would pause.
- **One line per item, as it completes (chosen).** Lines that complete in the same cycle share a write.

A task collects the results. If the response body polled them, a client that stops reading would keep its finished
requests in the router's budget until its timeout.

## The Rust client

A batch is one *attempt* of each of its appends, so the retry logic for single requests serves both. The first version sent
a lone append outside the queue; reading it again showed that evenly spaced appends would then never meet. A lone append now
also holds later ones back until its response, or for 2 ms.

## Measurements

Three 2-core nodes, appends only, on a machine with 17-27% stolen time; one run each. At 110,000 offered appends/s, single POSTs
over HTTP/2 reached 71,000/s at 59 µs of server CPU per append, and `--batch-interval 2ms` reached 105,000/s at 45 µs. In a quieter
minute, batches reached 203,000/s of 250,000/s offered, at 28 µs with 5.7 cores busy. All three runs were saturated.
