# Receipt lookups

## Problem

A retried append needs its original offset. Each one read and decoded all receipts of its segment or object, so a resent batch of 1,000
cost hundreds of times as much as storing it.

## Options

| Option | Verdict |
|---|---|
| An index of sequence numbers in the footer | A new segment format, and still one block for each append. Not built |
| One job for the duplicates that a shard applies together | Credits split a batch, and single POSTs gain nothing. Not built |
| Search in turn for each producer, and keep the last record of up to 2,048 receipts | Receipts in many objects would be fetched one after another |
| The same for each producer and segment | Chosen. Waiting lookups also share a failure, or their timeouts would add up |

A search now also decodes only the one record that can hold the sequence number. The two changes were not measured separately. The records
take an eighth of the object block cache.

## Measurement

A stream of 500,000 appends of 8 bytes, on three nodes of two cores of a busy machine. Storing a batch of 1,000 took 10-12 ms of CPU time,
summed over the nodes. The first, middle and last batch were resent once each, and every offset was verified.

| Receipts | Before (ms of CPU) | After |
|---|---|---|
| On local disk | 90, 1,850, 4,270 | 10, 30, 30 |
| In objects | 3,820, 4,190, 610 | 10, 50, 40 |

Each lookup still reserves 64 KiB of the read budget, so in four of those six batches some items were refused once and sent again.
