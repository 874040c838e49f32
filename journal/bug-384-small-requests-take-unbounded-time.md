# BUG-384: small requests took unbounded time

2027-01-02. Severity: high. Status: **partly fixed**.

**Kind.** Hostile tokens.

**What happens.** Where cores are short, any token's flood of small reads makes other tokens' appends take over 0.1 s, and can move lanes.

**How to avoid it.** Revoke the token.

**How it showed.** Reads of `ADMISSIONS`, which need no grant, cut another token's appends from 701 to 6 in 20 s, and changed replica sets 49 times. One HTTP request held the only HTTP thread for 2 s.

**Causes.** A request was charged for its size, and a round ended by bytes. Each of those reads is 35 bytes long and looks through 512 records, and a round took thousands. The HTTP request had a bookmark of
1,400 parts, for each of which `Scope::groups` looked at all of 256,000 shards.

**Fix.**

- The store counts the lookups that each answer from memory takes, and ends a page at 16,384. A round has 32,768 for all readers, shared among tokens. Reads beyond that wait for a later round, in a queue for each
  token (`memory_reads`). That covers a window's later pages, and the reads that one record wakes, which no charge on a request could.
- A read counts as 2 KiB in the node's inbox, so under 8,000 can be ahead of an append. A round also stops taking requests after 10 ms, whatever they were charged.
- Each part finds its shards by binary search.

With the flood and three nodes on four cores, in a debug build, the appends then fell from 572 to 177. None failed or took over 0.22 s, and replica sets changed no more than before. Beside the HTTP request, `/healthz` took 0.13 s at most.

**Tests.** `the_time_of_a_round` (mutant 584) and `a_bookmark_of_very_many_parts_is_quick_to_group`.
No test fails without the inbox's charge or its 10 ms. `waiting_reads` and `waiting_reads_of_many_shards` now let several rounds pass before they count the same pages.

**Cost.** A record that wakes over 2,000 reads on one node answers them in several rounds. A connection has at most about 450 reads waiting for the protocol thread. Speed has not been measured.

**What is left.** A flood still keeps the protocol thread busy. With two regions and the flood on four cores, it cut another token's appends, made one at a time, to a quarter or less, in a release build too, and some
replica sets changed (`testing/open_bugs/bug_384.py`). Each tick looks at every waiting read, and a connection's are dropped in one step. A stream has at most 16,384 of one token's.

**Bounds over time,** 2027-01-08. While another token appends, a token's reads get 2.5 million lookups a second (`the_time_of_many_rounds_while_another_appends`). A node takes 20,000 reads a second from each
token's sockets, and no test fails without that. A shortened run of the script, on five cores of a heavily loaded machine, then changed no replica set, but appends still fell from 252 to 93. The script itself, on a debug build, gave 384 to 129. Its flood and its appender
share one Python interpreter, which may be part of that. It has not been run on a quiet machine.

**Review.** The fix had deleted that script, and called the bug fixed. An independent review ran it unchanged: appends fell from 615 to 109, and from 631 to 158 in a release build, with 6 and 4 changes of replica sets.
None failed or took 0.4 s. The script is back, and now keeps to two cores, so that it shows the bug on a machine of any size. Two further fixes were built, and neither was kept:

- At most 256 of a token's reads in the inbox. Appends fell from 671 to 161.
- That, and a rest after each round that leaves reads queued. In shorter runs, 47% of the appends were left with a rest of 20 ms, and 52% with 100 ms. It would slow every node with many honest readers.

The review also made the two `waiting_reads` tests as strict as before: the other token's page must come before the extra rounds. From reading, a token's reads wait in one queue, so its own flood delays its groups' heartbeats.

**A real flood,** 2027-01-08. The script had come to offer a version that nodes refuse, so the figures under "Bounds over time" may be of handshakes alone. It now demands that each flood is answered, and that others keep 80% of their appends, where it asked for half.
One of its floods is a thousand of the SDK's readers. [390](390-readers-share-work-and-drop-out-by-shard.md) added an allowance for subscriptions, and a limit on reads that wait for theirs.

These are the shares of its appends that another token kept, on a heavily loaded machine. No lane moved in any run.

| Code | The SDK's polls | Reads, reconnecting | Reads, awaited | Subscriptions | Polls answered a second |
|---|--:|--:|--:|--:|--:|
| **As it is**, release build | 70% | 52% | 50% | 89% | 10,600 |
| 4,000 reads a second from a token | 72% | 65% | 78% | | 4,000 |
| 1,000 | 79% | 66% | 66% | | 600 |
| 4,000, and a fifth of the allowance | 86% | 98% | 107% | | 4,200 |
| **As it is**, debug build, two runs | 71%, 86% | 33%, 40% | 63%, 66% | 88%, 92% | 8,000 |
| Its sockets are not read while it is over its allowance with 2,048 reads waiting (eb91b844) | 69%, 77% | 41%, 53% | 60%, 63% | 100%, 106% | 6,700 |

The last halved the answers to the awaited reads, and gained nothing clear. So the harm is the work that a token is allowed, and not the refusals.
Only the fourth row meets the target. It was not kept, since `many-polls` needs about 14,000 requests a second from each node. A fix should tighten the limits only while a node waits for cores.
[511](511-reads-give-way-while-cores-are-short.md) and [782](782-a-surcharge-on-floods-of-reads.md) tried that, and neither was kept.
