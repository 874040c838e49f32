# BUG-5010: a longer retention does not protect a cut-off region

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of the SDKs set `forever` on one side of a split. The command succeeded, and the other side went on to delete every entry by the old age.

**Cause.** A change of retention asked no other region.

**Fix.** The change takes effect here as before. Unless it shortens the retention, the call then waits for every living region to answer a mark, and fails with the name of one that does not. A repeat changes nothing, and waits again. Kafka's `retention.ms` is covered too.
At first "shorter" went by this region's last value. An independent test then set `forever` and `30d` in one split, and the second succeeded. A shorter one now waits too, unless every region has admitted the whole catalogue.
Refusing the change was rejected, since this region's entries need it at once. So was stopping retention in a split, which would fill disks.

**With other events.** A shorter retention does not wait, since it may be the cure for a full disk. But after any other change of topics that some region has yet to admit, it takes effect and then fails like a longer one. A retired region is not waited for. Nothing stored changes, so raises, growth, restores, overrules and quotas see nothing new.

**What is left.** A region that has not heard still deletes by the old age. The operator now knows, and can give the same command there.

**Cost.** A round trip to every region.

**Test.** `a_longer_retention_takes_effect_in_a_split_but_fails_until_every_region_has_heard` in [`topic_deletion.rs`](../testing/sim/tests/sim/topic_deletion.rs), and [`sdk/a_longer_retention_does_not_protect_a_cut_off_region.py`](../testing/reproductions/sdk/a_longer_retention_does_not_protect_a_cut_off_region.py).
