# The object-store server

## Problem

Development clusters and fault tests need a durable S3 server that absorbs about 3,000 PUT/s (3,072
groups flushing every second) and can stall, fail and corrupt on request.

## Choices

`s3s` parses the protocol. Each object is one file, written under a temporary name, synced and
renamed; a sorted index in memory serves listings.

The first version kept all files in one directory. It looked fast enough once and then slowed down on
every repetition. Three alternating runs of the `request_rate` example (10,000 objects of 16 KiB,
development build, ext4 without a journal, load average 37-56 on 32 cores):

| Layout | PUT/s | GET/s |
|---|---|---|
| One directory | 3,142, 1,681, 1,206 | 16,976, 17,891, 20,385 |
| **32 directories** | 4,603, 5,416, 5,834 | 16,254, 18,410, 20,269 |

The likely cause, not profiled: creating a file holds the directory's lock, and this filesystem
allocates inodes slowly just after many deletions.

An upload continues after its client disconnects. Cancelling it would be simpler, but would hide the
late PUTs that the orphan sweep must handle.

## Uploads that never ended

After a ten-minute stall at 400,000 appends/s, two of five servers stored almost nothing for the rest of the run. The
first guess, that the stall had used up their file descriptors, was wrong: both still answered `/_stats`. One of them also
stored two more objects, so its stall had been cleared.

Reading the code gave this cause; the run itself was not repeated. Stalled uploads fill the memory budget, and later ones
wait with unread bodies, behind which hyper cannot see a disconnect. Their clients give up, and after minutes the clients'
kernels drop the closed sockets without a reset. When the stall ends, such an upload gets its budget and waits forever for
the rest of its body. Both waits now have a timeout, and a test holds the budget with uploads that send no body.

## Throughput

4,600-5,800 PUT/s and 16,000-20,000 GET/s of 16 KiB, 64 at a time (development build, in-process client, busy 32-core AMD EPYC, ext4):

```sh
cargo run -p tailwater-object-server --example request_rate -- EXISTING_DIRECTORY
```

## Rules in detail

The [manual](../docs/testing.md#the-object-store-server) leaves out these details.

`tailwater object-store`, which `tailwater dev` starts, is a durable S3 server without authentication. Objects hold up
to 512 MiB. It lacks multipart uploads, `aws-chunked` bodies, presigned URLs, user metadata and MD5 ETags. `GET /_keys`
lists keys, `GET /_stats` counts objects and requests, and `PUT /_faults` replaces the active faults.
