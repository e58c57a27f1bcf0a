# Restarting a follower aborted the other nodes

**Found by** an independent tester (a model), on real processes.

**How it showed.** While clients appended 8 MiB bodies, a follower restarted and asked for a snapshot. Its source aborted with "frame of 17040011 bytes
exceeds MAX_FRAME_BYTES", and so did the next leader. Beside a dead node, the leader aborted 29 times in 60 s.

**Cause.** The first snapshot message held the checkpoint's whole Raft state, with all unapplied entries. The frame writer asserted its limit.

**Fix** (829975e). A snapshot omits those entries, which its receiver never read. Any other message above the limit continues in further frames, because
dropping it would turn the crash into a hang.

**Cost.** The peer protocol has a continuation flag. A receiver joins at most 16 frames.

**Tests.** `omit_uncommitted_entries_from_snapshot`, `deliver_message_that_exceeds_one_frame` and `deliver_control_response_that_exceeds_one_frame`
fail without the fix. In both scenarios of the tester's script, no node exits.
