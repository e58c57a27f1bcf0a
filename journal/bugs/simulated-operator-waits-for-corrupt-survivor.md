# The simulated operator repeats a recovery that refuses a corrupt survivor

**Status: open.** It is probably a gap of the simulator. The traces were not examined.

**Found by** the simulator, on a variant of 0e34e6e4 that is not in the history: one of 400 seeds of `forced-recovery` (141). With [a patch](recovery-waits-for-unused-replica.md), `survivor-copy` seed 114 failed too.

**How it shows.** "the recovery did not finish", while `cluster recover` keeps returning `CorruptSurvivor`.

**Likely cause.** Since 2eac1ebf, the command [refuses](../../docs/recovery.md#cluster-recover) if the most complete replica is corrupt and the intact ones cannot repair it. The operator must then start a missing node or choose a loss.
`run_operator` only repeats the command. Whether the refusal was justified in those seeds is not known.

**To replay.** Seeds depend on the commit, so search with `cargo run --profile sim -p tailwater-sim -- --scenario forced-recovery 0..2000`. There is no test.
