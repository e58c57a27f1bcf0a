# A refused directory was called unchanged after a partial repair

**Found by** a model, by reading.

**How it showed.** With one replica, a node whose rows stay corrupt stops with "it was left unchanged". The repair from parity runs first, and replaces each table that it can restore, even if another one fails.

**Fix** (2a00adcc). The message says that nothing was discarded. The repair is right: it replaces a table only after the restored content has passed its checksums.

**Test.** None, because only the wording changed.
