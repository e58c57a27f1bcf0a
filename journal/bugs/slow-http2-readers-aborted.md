# Slow HTTP/2 readers were aborted although they kept reading

**Found by** an independent tester (a model).

**How it showed.** Of 800 SSE readers at 30 KB/s, 238-279 were aborted.

**Cause.** A frame was always longer than the window that it was read for, so each reader held a whole frame in the backlog.

**Fix** (a8d9413). A part of an SSE response takes two thirds of the window, and shrinks as the backlog fills. A short remainder is copied out of its
frame. None of the 800 is aborted now.

**Cost.** A reader that is limited by its window gets more and smaller events.

**Tests.** `hold_little_output_for_sse_response_that_waits_for_its_window` in `crates/gateway/tests/http/flow_control.rs` fails without it.
