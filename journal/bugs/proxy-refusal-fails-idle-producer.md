# A proxy's 404 for a renewal failed an idle TypeScript producer

**Status: fixed.**

**Found by** a model.

**How it showed.** One 404, 409 or 410 without an error code permanently failed a producer in `keepAlive`.

**Cause.** The probe judged the status. Python judges the code, and Rust sends no renewals.

**Fix** (be22f9f). Only a node's code for an absent or closed stream fails the producer.

**Cost.** None known.

**Test.** "a proxy's 404 for a renewal does not fail the producer" in `clients/typescript/test/client.test.js` fails without the fix.
