# The operator's pages and the protocol were rewritten

2027-01-08. Status: in use. Code: `docs/`, `crates/cli/tests/documents`.

**The problem.** Six pages had 30,000 words. Operations began with deployment, though its first reader has been paged. The protocol's page repeated its modules' comments, and some invariants had grown into procedures: C10 had seven sentences.

| Page | Words before | After | What changed |
|---|--:|--:|---|
| Operations | 8,713 | 3,440, and 1,430 on the bucket | It begins with the alerts. What a command says when it refuses is left to the command. The queues went to the reference. |
| The protocol | 11,955 | 4,810 | Each invariant is one sentence, and each part links to its module. The tables of messages, 3,800 words, went to the reference. |
| The promises | 4,620 | 4,040 | Conditions on data from 0.3 and 0.4 went to the changelog. |
| Security | 2,242 | 1,140 | The table of resources went to the reference. |
| Flow control | 1,854 | 960 | The controllers' details are in their modules. |
| Kubernetes | 608 | 400 | |

**The promises missed their budget of 2,800.** The 17 numbered promises were left word for word, because the audit cites their clauses. Nearly every other sentence is a condition, and to drop a condition widens a promise.
That page can get shorter only if the product gets fewer exceptions.

**A wrong line that this found.** Operations advised three or four lanes for each node, from [journal 13](13-lanes-epochs-timeouts.md), while `sennit init` advises and gives two. It now says at least two.

## Figures that left those pages

They were measured on earlier releases, and their commands and hardware were not recorded there.

- At 100,000 appends a second, uploads raised append p99 from 3 ms to 4.
- A flood of 36,000 unfinished handshakes of 64 KB in 8 s raised a node's memory from 41 MB to 183 MB. A new client's append then took 20 ms.
- With 16 streams and entries of 1 MB, an HTTP follower took 16 MB, though its bookmark had 128 parts.

The times of heals and repairs on starved machines are in [journal 68](68-the-dear-curve.md) and [the earlier audits](audits-before-0.5.md).
