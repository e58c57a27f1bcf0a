# A batch line could be a JSON array

**Found by** an independent tester (a model), on real processes.

**How it showed.** A line such as `["s",1,"text/plain",null,...]` was stored as an append, although a line must be an object.

**Cause.** The parser that `serde` derives for a struct also accepts a sequence, and assigns its values in the order of the fields. That order is no part of the API.

**Fix** (59edec8d). Such a batch gets 400 `invalid_batch`, as the lines of a shared tail already did. It costs one comparison for each item.

**Test.** `store_nothing_from_malformed_batch` in `crates/gateway` fails without the fix.
