# A restore chose the new, empty life of a region

| | |
|---|---|
| Date | 2027-01-02 |
| Severity | High: a wrong answer |
| Status | Fixed |

**How it showed.** A region lost every disk, and its operator ran `admin found` before turning to `restore`. That restored the new, empty log, even with `--source east`, and never named the other.

**The cause.** Of several folders of one cluster, it took the one with the newest record. That is right among regions, and wrong among lives of one region.

**The fix.** If a candidate's region has another folder in the bucket, even one without manifests, `restore` lists them with their counts of entries and stops. `--source` with a folder's name chooses.

**The test.** `a_restore_does_not_choose_between_two_lives_of_a_region`, and mutant 539.

**The cost.** One more step in such a restore.

**Review.** An independent review read the choice for several regions and clusters, and ran the reproduction again. It found no fault.
