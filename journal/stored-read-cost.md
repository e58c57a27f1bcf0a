# The cost of stored reads

## Problem

A resume is a stored read. On three one-core nodes, 16 KiB cost 275-345 µs of CPU from the local disk and 600-880 µs from the object
store, as much as 10 to 28 appends. One large stream came from the store at 40-65 MB/s.
