# BUG-651: a client checked only one lane of an atomic append

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review of BUG-350's fix, a client made a transfer between two lanes. The region was started from snapshots in which the participant lacked its half. The client went on appending, and was not told.

**Cause.** A receipt named a record of the coordinator's lane alone.

**Fix.** A `ClockUpdate`, which carries `Finished`, says how far its lane has committed. The receipt passes that on for each participant, and the client verifies those records with its others.
The position is not in `Finished` itself, since steps are always encoded at the base version.

Two cases were fixed later. A retry that came after its append had finished was answered with the coordinator's record alone. The record that logs the finish now names the participants' records too (`Follows`), so any later head can give them.
And a new head could answer an inherited append before its first commit, with an anchor from before the decision. It now waits for that commit.

**Tests.** `a_client_is_told_if_half_of_its_atomic_append_is_lost` and `the_receipt_of_a_repeated_atomic_append_names_a_record_in_each_lane` in `testing/sim/tests/sim/torn_snapshots.rs`, `a_new_head_anchors_an_inherited_append_at_or_after_its_decision`, and planted bugs 851.

**Cost.** Version 5 has a field in `ClockUpdate` and one in `Receipt`: about 12 bytes for each update and each participant, and one byte in any other receipt. The speed was not measured.

**Review.** An independent review looked for false alarms, with failovers during atomic appends and then power cuts, at versions 4 and 5. It found none.

A second review added power cuts after retried atomic appends under load, and found none either. It saw the first test fail with its rewritten planted bug.
