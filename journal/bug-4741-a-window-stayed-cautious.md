# BUG-4741: a window stayed cautious for ever

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** By reading. [BUG-4532's fix](bug-4532-atomic-appends-stormed-an-overloaded-region.md) quarters the step by which a window of atomic appends grows, once a node has been overloaded. Nothing put it back.
So after one overload, that window recovered slowly from every later cut, even one for a crowded lane.

**Fix.** A large window grows by a sixteenth. Once that is as much as the usual step, at 256 KiB, the cautious one has no more effect, and the usual one is put back.
So the regrowth after an overload is just as it was, and no timer is needed.

**Test.** `a_window_that_has_regrown_after_an_overload_takes_the_usual_steps_again`.
