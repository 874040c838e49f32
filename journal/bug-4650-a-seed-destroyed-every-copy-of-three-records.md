# BUG-4650: a seed destroyed every copy of three records, and expected no loss

2027-01-10. Severity: test. Status: **fixed**.

Seed 454 rolls back the epoch lane's three disks, and then demanded that every read end well. One ended with `Damaged`, for records 12 to 14 of lane 7. The product was right.

| Second | Lane 7's members | What happened |
|---|---|---|
| 18.109 | east-4, 6 and 3 | east-5 had restarted, with 11 records. |
| 19.104 | east-4, 3 and 5 | east-5 joined again, with the lane's state and only its later records. |
| 19.142 | | The disks of east-3, 4 and 6 went back, to before the lane existed. |

The episode took a lane to be safe if one of its members kept its disk. But a new member lacks the earlier records, which stay on the nodes that had them. So all three copies were lost at once.

It now lists the data lanes' records on all disks, just before and after the rollback. Here the difference is exactly those three.
A read of owed entries may end with `Damaged` only if every record that it names is in that difference, and must still give every owed entry. Every other read must end well, as before.
No schedule changes, and no episode is skipped. A seed that destroyed an owed entry, or a record before one, would still fail.
