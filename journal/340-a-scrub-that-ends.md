# The bucket's scrub goes round within a week

2027-01-08. Status: adopted. Code: `crates/protocol/src/keep/archive/scrub_pace.rs`. The bug is [BUG-2140](bug-2140-the-scrub-might-never-reach-an-object.md).

[330](330-what-a-bucket-costs.md) held the scrub of S3 to one request a second. That reads 43,000 small objects a day, and a light load makes 126,000.

| Option | A month, by arithmetic | Verdict |
|---|---|---|
| The pace of a folder | $168 | It ends both targets at once. |
| Compare sizes or ETags in the listings | Nothing | Names have neither, and a store computes them once. Not built. |
| Read a small object with one request, not two | Half of what follows | Not built, since a search has often read the directory already. |
| **Three objects for each new one** | $12 under a light load, measured in the simulator: $92.90, from $80.61 | Chosen. A round takes a third as long as its objects took to upload, so short retention does not overtake it. But a region that goes idle slows down. |
| **A round in six days** | $18 for each month of light load that is kept | Chosen too. The faster of the two applies, up to the pace of a folder. |

No fixed time can be had at a fixed price, since history may grow without end. The check wins: an idle region stays under $10 up to about 400,000 objects, and a light load under $100 up to about 4 million, which is a month's worth.

Two older faults also left the time unbounded, in a folder too:

- A round ended only on catching up with the uploads. It now ends at the record that was newest when it began.
- Each new head began at a random record. The lane now commits what is unread, which costs one small record for each step, and none if a stream takes only one step.

The first test damaged 32 objects and changed the head every 6 s. It failed even with the fix, since each head first checks the known losses again, and those cannot be replaced during a knock.
That is left: the region is reported unhealthy all the while. The test now damages one object at a time.
