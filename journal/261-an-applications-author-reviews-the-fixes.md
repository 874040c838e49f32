# 261: An application's author reviews the fixes of wrong answers

2027-01-08. Status: done. The reviewer wrote none of those fixes. Nobody has reviewed the four new ones below.

## Attempts to break each fix

| Bug | What was tried | Result |
|---|---|---|
| 341 | On real processes, a topic got 4 and 7 shards in a split. Eleven keys, an empty one among them, were appended by Python and HTTP, also with the other region's `Topic`. Python and HTTP read them in both regions, and the command line resumed bookmarks from the split. | Every reader got every entry. Comparing a key, or using it as a number, raised `TypeError`. |
| 1004 | A real restore, and then appends by `shard_for`. The count did not change, so the rest was only read. | Nothing found. |
| 348 | One key over HTTP: on another node, in another region, quoted, in capitals, cut short and doubled. | One entry. Each attempt got its stamp or an error. |
| 350 | In the simulator, a context passed through a service that only followed it. A named, keyed, tagged or atomic append came next. | The tear was noticed each time. The script is kept. |
| 1601 | On real processes: another token, a token made again under its old name, another region, a split, a restore and a takeover. | The truth or an error each time. |
| 1601 | In the simulator: overrules of each lane, and a region added after one. | **Three bugs:** [1840](bug-1840-a-named-writer-appended-again-after-an-overrule.md), [1841](bug-1841-a-named-writer-could-not-open-after-an-overrule.md) and [1843](bug-1843-an-added-region-took-a-lost-name-for-a-new-one.md). |
| 1602 | The recipe of 0.4.0 for 3,000 invoices, a third of them atomic. The writer was killed 12 times, early on, and each node once. | Each invoice is there once. |
| 1605 | Joined, quoted, empty and repeated headers, dates, and repeated parameters. | The right headers, or a refusal with its cause. |
| 1607 | Only read. | Nothing found. |
| 1610 | Eight kinds of file. | **[BUG-1842](bug-1842-append-kept-a-doubled-carriage-return.md).** |
| 1611 to 1615 | Three real nodes with TLS, under appends, with unread stderr. A twin started before the real node. The entry limit was raised node by node. All were killed, and came back at each other's addresses with a lower limit. Then a restored cluster took the addresses. | The twin exited. All 11,635 appends succeeded, and are there once. The old client then got a refusal with its cause. BUG-1616 was not tried. |

Four things are as designed, but may surprise.

- A writer that does not own its name can append without asking `was_committed`. The owner is then told that the number was not committed. The promises now say so.
- `read --key K --last 1` may print another key's entry, since a key stands for its shards.
- UTF-16 is noticed only at the start of stdin.
- A file whose lines end in a lone CR is one line.

## Programs that follow the documents of 0.4.0

- Its 89 Python tests, which run its documents' snippets, were run unchanged on today's package and program. 84 pass. Three expect the refusal of names that are now valid. Two compare or hash `shard_for`, and get the error that the changelog describes.
- Its examples have not changed, and build in this tree. The ledger does what its guide says, but its test with faults failed: see [BUG-1844](bug-1844-the-ledgers-test-ran-a-stale-program.md). The marketplace was not run.
- Nine of its other fenced snippets differ from today's, and the rest are the ones that today's tests run. Only `admin retire` can now fail, and it has its step. So has the Rust recipe of a named writer, which no longer compiles.
- Steps were missing for new fields and variants in Rust, for storing what `shard_for` gives, and for programs that looked for Sennit's own headers. No break was without a gain.

## Changed tests

| Change | Verdict |
|---|---|
| `lose_a_groups_plan_in` stopped compacting | Weaker, and restored. The inferred cause was right. With compaction, 4 of 25 salts failed: an object that is named 105 to 113 began with a bundle that had the deleted records, and both regions repaired 46 to 109. In two of the four the loss was reported, but central could delete the group. The script now also deletes each object with such a bundle, and all 25 pass. |
| The imitation of 0.3 was deleted | It took the tests of moved keys with it. Two scripts in `topic_keys.rs` now list a topic as 0.3.0 left it. Both fail with planted bug 223. |
| `commands_that_run_at_once…` counted one address a node | Slightly weaker. It counts the HTTP addresses again. |
| The epoch lane's rollback, keys without a token, named writers, `locate`, `--raw`, boot ids | As strict, from their diffs. The audit's writer now ends an opening at any `WriterError`, so it would not report a needless one. |
| Bad names, `orders/4`, the random workload | They follow from changes of the product. Their diffs were not read. |
