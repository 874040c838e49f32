# BUG-5404: a throttled disk is given lanes again and again

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of 0.7.0 held one node's disk to a low rate. The node was set aside, passed its probes, was given a busy lane and stalled it, for as long as the limit lasted.

**Cause.** A probe writes almost nothing, so it cannot see a limit on bytes. Being set aside for a disk raised no weight, and the probation stops doubling at 32 s.

**Fix.** A node that is set aside again within twice its weight's hold, which is ten minutes at first, has its weight doubled. It then takes no load for five minutes, and twice as long after each further relapse, up to 40.
At most a quarter of a region, or two nodes, gain weight in that way, so that an overload which blames many cannot crowd the rest.

**Not built.** Probes that write a seat's worth of bytes. At 67 MB/s that is 17 MB for each probe, on the healthy control too, and a volume that has saved up credits would still pass.

**With other features.** Weights choose only where lanes go, and a heavy node is still recruited when no other can be. So raises, trims, erasures, restores, overrules and quotas do not see this. A restart clears the weight.

**Cost.** Users' appends are still the test: once at once, and then once for each hold. A sound disk that has two bad spells in ten minutes idles for five.

**Tests.** `a_throttled_disk_is_given_lanes_only_once_more`, a planted bug, and [`room/a_throttled_disk_is_given_lanes_again_and_again.py`](../testing/reproductions/room/a_throttled_disk_is_given_lanes_again_and_again.py).
