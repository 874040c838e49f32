# Retention could destroy a backup in the 5 s after an overrule

2027-01-02. Severity: high (lost data). Status: fixed. It was never released.

**How it showed.** A change to the timing of uploads made `retention_spares_the_backup_just_after_an_overrule_whose_head_has_no_bucket` fail: a restore gave none of the overruled lane's entries. It had passed by luck.

**The cause.** A lane's last good verdict stands for 5 s after it serves again ([BUG-492](bug-492-a-good-verdict-outlived-an-overrule.md)). That was time enough for another lane to write a manifest with a later trim.

**The fix.** A manifest gets a new trim only while some node that is up gives a verdict for every lane.

**The test.** That one, unchanged, and mutant 1240.

**The cost.** While any lane is down, or its new members have yet to look at the bucket, retention deletes nothing there, and a lane that has trimmed writes no manifest.

**Review.** An independent review saw the test fail with its mutant. In the simulator it filled the disks while the bucket was down, with and without a power cut and a dead node.
Once the bucket was back, appends went on and retention emptied it.
