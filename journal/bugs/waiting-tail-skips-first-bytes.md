# `tailwater tail --wait --offset now` skipped the first bytes of the new stream

**Found by** an independent tester (a model), with real processes.

**How it showed.** A stream was created and got `Hello` while the command waited. The command printed only the later appends.

**Cause.** It resolved `now` after the poll that found the stream, up to a second after the creation.

**Fix.** If the stream was absent at first, `now` means its start, as in TypeScript. In Python and Rust, waiting and reading are two calls, and their documentation now says to read from the start.

**Cost.** One more `HEAD` before a wait.

**Test.** The reader scenario of `tests/producers`, with the command line as its driver.
