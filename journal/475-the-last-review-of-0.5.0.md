# What the last review of 0.5.0 found

2027-01-08. Status: a measurement.

Someone who wrote none of it read the changes to code and tests from fbaffb34 to 997f2943. The moves that broke the client's import cycles were not read. Of the audit's new scripts, only `expiries.py` was.

## Bugs

| Bug | How it got in |
|---|---|
| [2660](bug-2660-a-producers-first-batch-was-lost.md): an acknowledged record was lost | BUG-2600's fix knew that a second batch could overtake the first, and expected the client to report that. Nobody had tried a real client. |
| [2661](bug-2661-a-named-writer-misjudges-a-recreated-topic.md): a wrong answer from `was_committed` | A re-creation moves keys between lanes, as a raise does, but began no era. |
| [2662](bug-2662-overlapping-raises-refused-kafka-batches.md): a final refusal after two raises | BUG-2601's fix covered one raise at a time. |

## Suspicions that reading cleared

None of these got a test of its own.

- **That BUG-2400's limit could hold a copy's trim back for good.** A region admits an epoch only with its causes (E3). So once the copy's next epoch has expired, the horizon covers the admission that held it.
- **That the mark of a synchronous caller changes a format.** Only a client's request has it, and 0.4.0 shares no protocol with this release.
- **That a client could stop a node's batching with that mark.** It only keeps its own appends from counting. The others' still make the node batch.
- **That a reader could miss a chunk that overran the window.** The update that lacks it also names its shard, and the client drops that shard's readers before it hands anything out.
- **That the cache's admissions could go stale.** It loses records only from the front, or all at once, and both ways clear them.

Two costs were not measured. A token's reads now have an allowance even when nobody else appends, which no run without tokens shows. And a client now repeats all its unanswered appends about every two seconds, even if answers are merely slower than that.

## Tests, checks and promises that changed

| What | Verdict |
|---|---|
| The check of R3 | As strict for a sealed replica. It now excuses only an old generation's message in the very round of the same node's `Prefetch` order, and that order seals nothing. |
| `costs`, and the `open_bug_` scripts that now finish first | Stricter. The limits are the same, and the checks of safety now run. |
| The scripts of BUG-395 and BUG-1020 | As strict. The passing tests keep their seeds, and the failing ones add others. |
| The scripts of BUG-2000, 2040 and 2042, which now pass | The same limits, but the simulated links changed. A bulk link widens after one hop, as a real one does. Its chunks keep the size that real ones have just after a congestion, though those double every 20 s, which is a little kind. |
| `reader_costs` | Weaker than its first version: 175 wake-ups and 55 updates, against 130 and 46. It injects no fault, and was in no release. The saving that it measured was withdrawn as unsafe. |
| `bug_384.py` | Not comparable. It demands 80% of the appends and no moves, against 50%, and has four floods. But the flood now has a core of its own, so the nodes are less starved. |
| Seed 1365 | As strict. CI runs it again, and a script with a planted bug covers its case. |
| `expiries.py` | Exact from `beginning` and `end`. From `oldest` it is weaker than one start for a shard, and would miss a reader that began a chain too late or never gave it. |
| `test_an_idle_producer_learns_of_a_raise_from_its_first_refusal` | Stricter: no record may fail. |
| A Kafka producer that runs through a raise | Promises 12 and 14 are weaker. A key's order in a per-key group is given up, to avoid duplicates. |
| Each origin expires separately | The promise reads weaker, and the product is unchanged. |

The review changed one assertion itself. `will_accept_key` must now name a key's shard for each count on the way, and not only for the last.

## BUG-2661's fix

It was read too, and leaves one narrow case, which was not reproduced. An opening can have an append to the old topic unanswered all through the deletion and the re-creation, and meanwhile commit a later number to the new topic.
If it then dies, the first number can be called committed. Had it been, the deletion would have taken its entry.
