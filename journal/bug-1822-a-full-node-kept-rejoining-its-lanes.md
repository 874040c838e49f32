# BUG-1822: a full node kept leaving and rejoining its lanes

2027-01-08. Severity: medium. Status: **fixed**.

**How it showed.** `a_full_disk_refuses_appends_and_loses_nothing` ran out of time on a busy machine. Its logs showed 24 generations of one lane in 33 s.

**The cause.** Since the fix of BUG-686, a full member leaves its lanes. It then regained a little room, so 3 s later every lane took it back, and filled it again, often within a second. No release has this bug.

**The fix.** Hysteresis. A node that has been full counts as *cramped* until it has a whole reserve to spare beyond its reserve. While `min_replicas` nodes are not cramped, full members leave, and cramped nodes stay out. Otherwise nobody leaves, and cramped nodes may join.

The first attempt let a lane swap a full member for a cramped node. On real disks lanes then went round those nodes every 3 s, with two replicas, and the process test never found them whole.
The test is `a_full_node_is_not_taken_back_for_a_sliver_of_room`. See journal/260.
