# One name with a dot segment blocked a prefix purge in TypeScript and Python

**Found by** an independent tester (a model), with real processes.

**How it showed.** A prefix had the stream `user/7/~/./a`. Each purge threw at that name, and left up to all 201 streams.

**Cause.** Nodes accept such names, but these clients refused them, because URL parsers remove dot segments. A loop over a listing or a feed failed in the same way.

**Fix.** The clients escape the slashes of such a name, and send `Stream-Name-Segments`, so that a node refuses the request if a proxy has decoded and shortened the path.
Only the two names `.` and `..` are still refused, because they have no slash to escape. The command line can address them.

**Tests.** `addresses and purges names with dot segments` in `metadata.test.js`, and `test_address_and_purge_names_with_dot_segments`.
