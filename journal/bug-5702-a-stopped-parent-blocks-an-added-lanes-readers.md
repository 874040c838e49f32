# BUG-5702: a stopped parent blocks an added lane's readers

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** After `admin grow`, an added lane's shards cannot be read while their founding lane is down.

**How to avoid it.** Bring back one replica of that lane.

**How it showed.** An independent test of 0.7.0 showed it on real processes. The first lines of its script give the promise and the cause, which is from reading.

**Test.** [`plain/a_stopped_parent_blocks_an_added_lanes_readers.py`](../testing/reproductions/plain/a_stopped_parent_blocks_an_added_lanes_readers.py), listed as `open`.
