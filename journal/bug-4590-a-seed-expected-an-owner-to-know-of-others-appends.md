# BUG-4590: a seed expected a name's owner to know of another region's appends

2027-01-10. Severity: test. Status: **fixed**.

**How it showed.** Seed 35 of `lifetimes` failed, since `was_committed` said no of an entry that was in the log. A restore had undone a name's claim. The judge then asked about the name in another region, which so became its owner. The writer went on appending in its own region, though it was told that another had the name.

**Cause.** The check asked for more than [the promise](../docs/PROMISES.md), by which the owner is not told of such appends ([227](227-a-writers-name-has-an-owner.md)).

**Fix.** The model notes each append that was made after `Undecided::OtherRegion`, and allows a no for those alone. The workload is the same.
