# The simulator did not expect a removed node's refusal

**Found by** the simulator: seed 6007 of `upgrade` failed with `unexpected stop` at 4552461b with 214cf1fc applied. It was the only failure in 200 seeds.

**How it showed.** Node 3 was being removed while the fault `duplicate_process` started an empty second process with its ID. The removal finished, and that process joined as a new node 3. The fault then returned to
the old directory, which stopped because another node had joined with its ID.

**Cause.** A mistake of the check. That refusal is correct, but the simulator expected an identity error only from a corrupt directory.

**Fix.** Since 0852bb35 it expects that stop on a machine that has moved, once its removal was requested. Since 3ad80502 another drive must also have started empty after the stopped one, so a wrong refusal of the new
server still fails.

**Test.** The scenario `readmitted-node` reaches that stop in every seed.
