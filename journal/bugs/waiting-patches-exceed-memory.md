# Waiting patches took a node to four times its memory budget

**Found by** an independent tester (a model), on real processes.

**How it showed.** 480 patches with 16 KB of nested objects waited 1-2 s for their stream's metadata. The node reached 965 of 256 MiB, as release 0.3 did.

**Cause.** A request held its parsed tree while it waited. Each object's map takes about 630 bytes for 5 bytes of input, and the [permit](../request-permits.md) covers only the text.

**Fix.** The tree is dropped after the validation, and built again where the patch is merged, which does not wait.

**Cost.** A patch is parsed twice.

**Test.** The nested patch in `charge_each_waiting_request_its_real_memory`, in `crates/gateway/tests/http/permits.rs`, held 104 KB against a charge of 9 KB without the fix.
