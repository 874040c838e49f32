# The second fixes after 0.5.0

2027-01-09. Status: a measurement. Each bug has its own file, from BUG-3500 on, and [open.md](open.md#since-050) has what is left.

## Independent tests of c9b71d10

| Part | New finds | What held |
|---|--:|---|
| Shipping, with lasting cuts and wrong clocks | 6 | Five of the audit's loads, with a cut and a stepped clock added to every fault. |
| Native groups, snapshots and state machines | 8 | Snapshots and state machines, and 107 of 108 rival starts of groups. |
| The upgrade, and adding regions | 6 | Upgrades from 0.4.0 and 0.5.0 under load, and two replacements of a region in a row. |

The first also [judged records against the 286 promises](532-the-promises-on-c9b71d10.md): 64 held, 43 held in part, 12 were broken, and 167 were not judged.

What 0.4.0 and 0.5.0 had newly stored opened and restored on that commit, with 774 checks each. Of 63 scripts of older bugs, 59 passed:

- One founds a region too early, which is now refused (BUG-2605). It has not been adapted.
- One restores a bucket from before its first upload, and expects a topic that the restore now rightly undoes (BUG-3091). Its other 13 restores were exact.
- Two that time heals gave no verdict, on cores with no idle time.
