# A clean stop verified a directory although a backup had served in its place

**Found by** a model that read [053991e](replaced-disk-loses-clean-stop.md). It was shown on in-memory nodes.

**How it showed.** A cluster stopped, backups started, and `cluster claim-bucket` accepted them. The stopped directory of one node then won its claim, and was verified.

**Cause.** The claim took a position with lower generations for a predecessor's. An election on a backup's shorter log gives lower ones too.

**Fix** (c1e78ba). The stop saves the positions that the bucket has at that time, and the claim ignores only those.

**Cost.** One LIST at a stop, beside its probe. `clean-stop` has format 3; formats 1 and 2 are read, and excuse no position.

**Test.** `lose_claim_to_rolled_back_successor` fails without the fix.
