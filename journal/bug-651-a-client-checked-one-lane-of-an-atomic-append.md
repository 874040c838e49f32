# BUG-651: a client checked only one lane of an atomic append

2027-01-02. Severity: high. Status: fixed.

**How it showed.** In a review of BUG-350's fix, a client made a transfer between two lanes. The region was started from snapshots in which the participant lacked its half. The client went on appending, and was not told.

**Cause.** A receipt named a record of the coordinator's lane alone.

**Fix.** A `ClockUpdate`, which carries `Finished`, says how far its lane has committed. The receipt passes that on for each participant, and the client verifies those records with its others.
The position is not in `Finished` itself, since steps are always encoded at the base version.

**Test.** `a_client_is_told_if_half_of_its_atomic_append_is_lost` in `testing/sim/tests/torn_snapshots.rs`, and planted bug 851.

**Cost.** Version 5 has a field in `ClockUpdate` and one in `Receipt`: about 12 bytes for each update and each participant, and one byte in any other receipt. The speed was not measured.

**What is left.** A retry that arrives after its append has finished is answered from the coordinator's table, which has no such records. Contexts still have one anchor for each origin. Both matter only for snapshots that are under a second apart (BUG-350).

**Review.** An independent review looked for false alarms, with failovers during atomic appends and then power cuts, at versions 4 and 5. It found none.
