# 782: A surcharge on floods of reads

2027-01-10. Status: **not kept**. The commit "node: slow a flood of reads that starves another token's appends of cores" has the code.

**The problem.** [BUG-384](bug-384-small-requests-take-unbounded-time.md). [511](511-reads-give-way-while-cores-are-short.md) raised the price of every token's reads while the engine waited for a core, which could leave an honest consumer behind for good.

**This try** raised it eightfold, but only for a token that sent over 1,250 reads a second while another appended. A consumer that is behind sends few reads, so it never paid.

These are the shares of its appends that another token kept in `bug_384.py`, which asks for 80%. The build was for debugging, and the host was busy.

| Code | The SDK's polls | Reads, reconnecting | Reads, awaited | Subscriptions | Polls answered a second |
|---|--:|--:|--:|--:|--:|
| Without it | 65%, 63% | 20%, 21% | 42%, 40% | 70%, 81% | 7,500, 6,800 |
| With it | 63%, 70% | 50%, 43% | 76%, 77% | 91%, 81% | 2,500, 2,800 |

A third run with it also failed on the first two floods. In the first of those above, replica sets changed 43 times during the polls. That was not traced: it may have been the shared disk, since the second ran on tmpfs and had none.

**Why it was removed.** It halves the harm of a hostile flood, but takes three fifths of honest pollers' answers for almost nothing, and still misses the target. So most of what polls cost others is not their number.
A next try should profile the starved nodes before it limits anything.
