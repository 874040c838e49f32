# BUG-4790: the chaos run took a mark of order for a false lag

2027-01-10. Severity: low. Status: **fixed**. The check was wrong, and `status` is unchanged.

**How it showed.** `chaos.toml` ran at a load average of about 200. After its load had ended, `status` showed 681 ms and 0 entries from east to both other regions. The check said that no missing entry was older than 0 ns.

**Cause.** East admitted the last entries of central and far after its own. So it [marked its order](bug-3093-a-restore-reordered-a-reading-region.md), which counts as lag on purpose, since the others' backups lack that order until they admit the mark.
East's log shows it. Its data lanes' last entries are in epoch 1232. Record 1225 of its epoch lane has no chunks, and raises `newest_entry` from 1220 to 1239. It is dated about a second before the final reads began.
The check knew only what readers are given, so it took any mark for a lie. On a quiet machine a mark crosses well within the tolerance of 500 ms. A topic or a claim to a name would have done the same.

**Wrong guesses.** An atomic append that resolved late, and reports from different times. No data lane had anything after epoch 1232.

**Fix.** Each round of the check also notes the tip of every region's epoch lane. If one has something in an epoch that the other region had not admitted before the round, the lag may go back to the last look that showed no such thing.
In every other case the upper bound is what it was. So are the lower bound, the tolerance, the checks of health, and the demand that all lag ends.

| Option | Why not |
|---|---|
| Leave marks out of lag | It hides what a backup lacks. A report cannot tell a mark from a topic, and the check would still be wrong about those |
| Excuse any lag that has 0 entries | Entries that are copied and not admitted show 0 too |
| Work out from the readers when a mark is due | It repeats the server's rule, and misses topics and names |

**Tests.** `a_mark_of_order_is_lag_though_readers_lack_nothing` makes the same state in the simulator, whose own check accepts it. The tests in `testing/lab/src/bench/bookkeeping.rs` hold the new bound. Mutant 4790.
With real processes, a chaos run of 40 s with 2 appends a second, one lane and a round trip of 1.4 s gave 4 such violations before the change, and none after it.
With a second added to the epoch lane's lag in `status`, the new check failed that run on all 6 pairs of regions.

**Limit.** The epochs of bookkeeping come from nodes' reports, though not from the ages in them. A tip that was falsely reported would pass here. The simulator compares lag with the true log.
