# In browsers, `readBytes` withheld the last bytes of a text stream

**Found by** an independent tester (a model), with real processes.

**How it showed.** An open `text/plain` stream ended with the Latin-1 byte `e9`. In the mode `shared`, the reader got that byte only with the next append.

**Cause.** The shared request lacked `encoding=base64`, so the node held back what could be the start of a character.

**Fix.** A shared request asks for Base64 while one of its readers is a `readBytes`. Python's `tail_streams` returns text for such streams, and Rust always asks for Base64.

**Cost.** That response is a third larger before compression, also for its other readers.

**Test.** `readBytes delivers a last byte that may start a character` in `readers.test.js`.
