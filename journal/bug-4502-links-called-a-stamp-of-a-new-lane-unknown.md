# BUG-4502: `links` and `offset_of` called a real stamp of a new lane unknown

2027-01-10. Severity: low. Status: **fixed**.

They failed at once if the client's routes were from before the split. They now wait as `follow` does, and fail only if the region lacks the lane. No release had splits.

The test is `handover::the_links_of_an_entry_on_a_lane_that_the_client_has_yet_to_hear_of_are_found`, with mutant 4502.
