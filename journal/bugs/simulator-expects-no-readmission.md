# The simulator does not expect a removed node's refusal

**Status: changed in 0852bb35,** which expects this stop once the node's removal was requested. This seed was not replayed. It was a mistake of the check. Seed 6007 of `upgrade` fails with `unexpected stop` at 4552461b with 214cf1fc applied. It was the only failure in 200 seeds.

Node 3 is being removed while the fault `duplicate_process` starts an empty second process with its ID. The removal finishes, and that process joins as a new node 3. The fault then returns to
the old directory, which stops because another node has joined with its ID. That refusal is correct, but the simulator expects an identity error only from a corrupt directory.
There is no directed scenario.
