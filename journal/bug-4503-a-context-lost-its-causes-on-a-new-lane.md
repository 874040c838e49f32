# BUG-4503: a context lost its causes on a new lane

2027-01-10. Severity: low. Status: **fixed**.

A pong can show a client that its region is past a context, before the routes say that lanes have split. `follow` then dropped the context's signed position on the new lane.
The session's next append did not name that cause, so a rollback of the lane's disks could have gone unnoticed (C10). No release had splits.

The position is now kept unless no cluster could have its lane. Nodes check its signature as before.

The test is `handover::a_context_keeps_its_causes_on_a_lane_that_the_client_has_yet_to_hear_of`, with mutant 4503.
