# BUG-1642: a restart reads an atomic append's entry from a damaged chunk

2027-01-08. Severity: medium. Status: **fixed**.

This is BUG-1723, found again in seed 1116. It was feared, from reading, that a damaged payload could also be passed on to the append's other lanes.
That could not happen: a salvaged record reached its lane's state with no entries at all, which is why the node refused to start. Such a record is no longer salvaged.
