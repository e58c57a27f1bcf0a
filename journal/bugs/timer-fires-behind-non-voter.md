# Timers fired while appends waited on the link of a node that is no voter

**Found by** two independent testers (models).

**How it showed.** Through a node with an uplink of 50 Mbit/s, beside appends of 8 MiB, 4 of 12 streams in use were deleted or closed. After the first fix, 4 of 8 still were
after a leader transfer, and 5 to 7 of 12 on a relayed path.

**Cause.** Routers reported only requests that they had not sent, and leaders watched only their voters' links. Later, reports went only to the last known leader,
which only a reply corrects. On a relayed path they were numbered, and so waited behind the requests.

**Fix** (be51a33, e850d40, 9db0a43, 6883d80). Unanswered requests are reported too, to all replicas, ahead of everything that is queued, and also through a relay. A new leader
pauses its clock for the reports that it got as a follower. All three scripts fire no timer.

**Cost.** Three copies of each report. A new kind of relayed message.

**Tests.** `report_unanswered_append_but_no_check_of_a_timer` in `crates/router`, `deliver_report_of_delays_ahead_of_earlier_relayed_messages` in `crates/node`,
`let_only_urgent_relayed_message_overtake_a_large_one` in `crates/server`, and `heed_report_that_reached_only_the_followers_before_a_change_of_leader` in `crates/replication`.
