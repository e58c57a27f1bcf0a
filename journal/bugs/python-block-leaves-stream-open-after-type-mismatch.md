# Python's `with` left the stream open after `content_type_mismatch`

**Found by** an independent tester (a model), once.

**Cause.** After the refusal of an append, the block closed the stream only for the statuses 400 and 413. This one is 409.

**Fix.** The block closes it as `failed`, as the README says. That has no cost.

**Test.** `test_close_as_failed_after_content_type_mismatch`.
