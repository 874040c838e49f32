# BUG-5922: a restore undid another region's deletion inside its point

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** In an independent test of restores, far deleted a topic and then appended an entry. A restore from east had the entry, and the topic too.

**Cause.** Another region's deletion is obeyed in the record that admits it, and dated with that admission's epoch. The cut takes an admission once the epoch before it is closed, but the restore undid every step from that epoch.

**Fix.** The cut says how far it has the admissions. A step up to there that records another region's deletion is kept. Other regions' raises and changes of retention are obeyed before their admission, and so have earlier dates. An erasure is never undone.
Leaving such an admission out would do too. But in a backup from before BUG-5921 its epoch may never close, and the entries that it brought would be lost though `status` showed no lag. Trims, growth, overrules, new regions and quotas are not affected.

**Cost.** None.

**Test.** `a_restore_that_has_the_entry_after_a_deletion_has_the_deletion`, and mutant 5922.
