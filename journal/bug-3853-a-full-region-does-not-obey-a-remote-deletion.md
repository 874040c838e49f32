# BUG-3853: a full region does not obey another region's deletion

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** If another region's entries have filled a region's disks, deleting their topic elsewhere does not free them.

**How to avoid it.** Delete the topic in the full region too.

**How it showed.** An independent test of BUG-3790's fix gave far smaller disks than east, filled them, and deleted the topic in east. A minute later far still refused appends. The code before that fix did the same.

**Cause,** from reading. A region obeys a deletion once it has the entries before it, and a full one takes none.

**Test.** `a_deletion_never_frees_a_full_region.py` in `testing/reproductions`.

**Why it is open.** The wait is invariant K7. Each way round it loses entries or stops the other regions: see [journal 740](740-room-for-control-and-for-the-smallest-region.md#a-deletion-does-not-go-ahead-of-the-backlog).
