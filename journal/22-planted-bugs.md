# Planted bugs show that the checks can fail

2027-01-01. Status: in use. There are now many more than these 22. Code: `testing/mutants`.
Repeat with `testing/mutants/run`.

A clean run says nothing unless a bug would have spoiled it. So 22 bugs were planted, one at a time, with
`CHECKS="simulator model scripts" testing/mutants/run`. They are patches to a temporary copy, and not switches in the source,
so none can be in a release and none clutters the code.

The simulator catches every one by itself, each within 10 s on 8 cores, the build included. *Seed* is the first that
fails, counting from 0. It moves whenever the code does: bug 15 has taken from 23 to 1,608. The last two columns count
the small model searches and the scripted tests that fail.

| | Bug | Seed | The simulator reported | Model | Scripts |
|--:|---|--:|---|--:|--:|
| 1 | A head acknowledges before its sync | 0 | a committed record that no disk was seen to have | 2 | 14 |
| 2 | A follower does | 0 | committed before it was durable | 2 | 20 |
| 3 | A seal is answered but does not fence * | 7 | a sealed replica went on | 1 | 1 |
| 4 | Followers obey an old head * | 1 | the same | 1 | 1 |
| 5 | A failover forgets duplicates | 1 | an append committed twice | 10 | 12 |
| 6 | A stale disk is trusted | 21 | two records at one index | 4 |  |
| 7 | A watermark passes a slot | 0 | an entry behind the watermark | 3 | 6 |
| 8 | An epoch closes over a slot | 0 | the same |  | 6 |
| 9 | An epoch is admitted before one lane has it | 1 | admitted before it was copied |  |  |
| 10 | … before the followers have it | 1 | the same |  | 1 |
| 11 | … before its copy is synced * | 0 | the same |  |  |
| 12 | … before a third region's | 1 | admitted before what it links to |  | 3 |
| 13 | An atomic append is acknowledged early | 0 | acknowledged before it was in all shards | 4 | 18 |
| 14 | … only to a retry | 1 | the same | 3 | 6 |
| 15 | A deposed decider aborts * | 23 | it aborted a later head's attempt |  | 1 |
| 16 | A fence is not checked at the decision | 16 | the history breaks promise 7 |  | 1 † |
| 17 | The writer's `after` is ignored | 15 | the history breaks promise 4 |  | 2 |
| 18 | An end has no barrier | 23 | an old end | 1 | 1 |
| 19 | A deposed head with one follower gives its end * | 104 | the same |  |  |
| 20 | An end ignores open slots | 1 | an end with a slot open before it | 1 | 1 † |
| 21 | Retention ignores what is unshipped | 0 | trimmed before it was shipped |  |  |
| 22 | No relay | 71 | entries did not flow |  |  |

## What survived at first

The five marked * were not caught in the first run, of 3,000 seeds each.

- **Heads that are deposed unawares were too rare** (15, 19). That takes a certain cut, a client on the wrong side and
  a request at the right time. Two faults now arrange it all at once: `Secession` and `Exodus`.
- **Some bugs lose an entry only in a second race** (3, 4, 15). Bug 3 passed 3,000 seeds even with the new faults. The
  simulator now judges the rules themselves as each message is sent. The model checker shows that 3 and 4 do real harm.
- **A copy counted as soon as it was stored** (11). The check now waits for the disk.
- **Two catches were false** (4, 11). Their seed failed without the bug too, because of a real one: a controller's
  leader that had been unseated. The script now runs each failing seed on the sound code as well.

Two scripts, marked †, passed with the very bug that they were written for. In one a retry hid it, and in the other the
barrier did. The first was mended, and the second has been given a companion.

The tests on real processes can be chosen too (`CHECKS=processes`), but have not been run against these bugs.

## What survived before 0.4.0

Most of the bugs were planted again on 2027-01-03. These got past what should have caught them. None had become harmless, so none was deleted.

| Bugs | Why | What was done |
|---|---|---|
| 6, 15 | The seeds were stopped early, with no catch. | Each names a test that was there already. |
| 33, 39 | The same. | New scripts. |
| 421, 424, 802 | Each test judged a time or a placement, which the bug no longer spoils with those seeds. | New scripts that judge the rule itself. |
| 538 | Later repairs make up for it, at the cost of an upload. | A new script counts the uploads. |
| 82 | Its constant had gained a second use, which undid it. | The patch changes only the first. |
| 830 | It named the wrong one of its two tests. | It names the other. |

The `storage` check also ran the tests of open bugs, which always fail, so it would have caught any patch. It now skips them.
Each of the twelve bugs that it had judged by then also failed an ordinary test.

| Bugs | Why | What was done |
|---|---|---|
| 191, 391 | Their tests no longer reached the rule. | New tests. |
| 22 | A member that stands in relays too. | The patch takes away both. |
| 341 | Keys no longer move, unless 0.3.0 moved them. | The test has that case. |
| 390 | Once large pages came in parts, its test stopped counting at the first, and could not fail. | It counts the parts. |
| 693, 1240 | Once every head knocked, their tests' heads wrote nothing in time. | Each test has more cases. |
| 548 | It only added a line, so it still applied, in the wrong place. So did 343, which was mended before it was run again. | Each now replaces a line. |
| 581 | It is a race, which showed on a real disk, and not with `TMPDIR` in memory. | Nothing. |
