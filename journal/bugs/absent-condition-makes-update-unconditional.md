# An absent condition made an update unconditional

**Found by** an independent tester (a model), once, in Python.

**How it showed.** `get_metadata()` returned `None` for an absent stream. Passed as `if_unchanged`, it overwrote the patch of a caller that had created the stream since.

**Cause.** `None` was also the parameter's default. TypeScript treated `undefined` in the same way.

**Fix.** Both clients refuse the explicit value. Rust has a separate method, whose entry cannot be absent.

**Cost.** A program that passes the value on purpose must omit the parameter.

**Tests.** `test_update_list_and_purge_the_streams_of_a_user`, and `refuses a bad patch` in `metadata.test.js`.
