# A node with a removed node's ID counted as outdated

**Found by** an independent tester (a model), on real processes, in [3e21e09](removed-node-copy-leads.md).

**How it showed.** With one replica, an empty node joined with a removed ID during an outage of the store, got groups, and restarted. Only `cluster recover` brought them back.

**Cause.** The key of the removal stayed until the new node's first publication, and every directory lacks it.

**Fix** (bbd8e33). The key has the map version of the removal, and does not count once the ID has joined in a later version.

**Test.** `lead_with_reused_id_before_first_publication` fails without the fix. The tester's script passes.
