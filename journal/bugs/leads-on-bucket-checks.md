# Three leads on the checks of the bucket

**Found by** independent testers (models). A developer (a model) followed them, and changed no code.

**`tailwater_tiering_missing_objects_total` rises on an intact bucket.** That is real for a node with an outdated manifest. One that restarted cut off from its peers, after they had merged and deleted its objects,
counted 15 in 40 s, and no more once it reached them. Plain merges and a restart counted none. Such a node cannot tell a merge from a loss, so it keeps its copies. The alert needs ten minutes of that,
and `missing_objects` in the status counts only what a leader has verified.

**Nothing limits a node's checks after uploads.** By reading, each follows a PUT, whose concurrency is limited, and a group has at most eight. If only HEADs hang, a node can therefore have eight requests for each
led group that has a backlog. That was not measured. Holding the upload's permit instead [halved the rate](bucket-check-halves-upload-rate.md).

**A node is unready for 40 s in an outage of the store.** Not reproduced with three nodes and one group, beside a killed and a paused store. Running nodes stayed ready for 60 s. A node that restarted after SIGKILL or SIGTERM, with or without
its shared memory, failed `/readyz` for at most about a second. An empty disk, which waits for the bucket by design, was not tried.
