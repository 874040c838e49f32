# BUG-2722: a disk that was draining its queue was set aside

2027-01-08. Severity: low. Status: fixed. It was in no release.

**How it showed.** `overload_ejects_no_node` failed after [a change to clients' timing](491-where-an-appends-time-goes.md). As the overload ended, one disk still wrote 3.9 of its 4 MB/s, with syncs of 80 ms. The others were down to 2.6.

**The cause.** The busiest disk was excused only while appends queued at one of its lanes' heads. They had just stopped.

**The fix.** It is also excused while it writes a quarter more than any quick disk now does.

**Not covered.** Before this fix, 2 of 12 other values of `SENNIT_SIM_SALT` failed in another way. After the overload, one node's syncs took 67 ms while it wrote only 90 KB/s. That was [BUG-3411](bug-3411-zeros-made-a-disk-seem-slow.md).

**The test.** `overload_ejects_no_node`. It reaches this only by its schedule, so there is no mutant.
