# Two clusters got the same recovery plan ID

**How it showed.** `cluster recover --confirm` with the ID of one cluster's plan also recovered another cluster with the same layout and the same missing nodes.

**Cause.** The ID covered only the survivors and the missing nodes.

**Fix.** It also covers the cluster ID. Copies of one cluster still share it.

**Test.** `refuse_plan_id_of_another_cluster` fails without the fix.
