# BUG-396: appends can stop in a long split, or when two of four nodes crash

2027-01-02. Severity: high. Status: **open**. No fix has been tried.

**How it showed.** With retention, a region that was cut off refused appends after 70 MB, on disks of 256 MiB. Two of four nodes that crashed at once stopped every lane. Six nodes survived that.

**Cause.** A region keeps room for the others' backlogs, so that a heal needs no operator. A controller that has lost its majority needs every node to form again.

**Test.** `testing/open_bugs/bug_396.py` and `open_bug_appends_go_on_whichever_two_of_four_nodes_crash`.

**What to try.** These may have no fix, since disks are finite and a controller needs a majority. That has yet to be shown.
