# 351: A review of the rewrites since 38cc8214, and of the fault tests that changed with them

2027-01-08. A review, by someone who wrote none of that code. It was by reading, except where a test is named.

## Changed and deleted fault tests

The list came from the diff, and from comparing the names of all tests. The checker, and the simulator's checks and excuses, did not change.

| Change | Verdict |
|---|---|
| `a_nodes_feeds_never_hold_more_than_its_budget` was deleted with its function. | **Not restated, and its promise no longer holds:** BUG-2181. |
| `a_backlog_on_former_members_crosses_once` lost its mark. | **Weaker.** Nothing showed that only former members had the backlog. It now asserts that, and a lower bound on the bytes. |
| Seed 75028585 left traced.txt. | It passes, but nothing ran it. It is now in regressions.txt. |
| `a_feed_on_a_thin_link_leaves_the_budget_to_one_that_can_use_it` was deleted. | **Not restated.** Shares now follow backlogs alone. Each session has 64 MiB of its own, so it costs time only above 400 MB/s. |
| The simulator keeps bulk messages in order. | **Weaker in calm runs,** and true of real links. Network faults still reorder them, so safety is still tested. |
| While a script filters or watches, a message for many lanes or feeds is split. | Needed to select by lane. So those scripts never send the real message; seeds and other scripts do. |
| `a_new_member_sends_the_records_that_it_has_just_fetched` became a limit of 2 s. | A harder fault, and a new limit. It would not see one needless detour. |
| Two tests of commit delays, and three of `late` nodes, went with that meter. | Restated in `stillness`, `large_entries`, `no_node_is_set_aside_when_all_are_slow` and the `set_aside_until_it_is_cured` scripts. |
| Set-ups: `region_that_copies_nothing`, `a_node_repairs_beyond_a_gap`, `strand_a_copy`, `a_restore_keeps_the_offsets`, `a_run_with_an_atomic_entry_inside_it` | As strict. Each reaches the same state, and keeps its assertions. |
| Filters and counts that now include `Update`, `Clocks` or `Grant` | As strict, or stricter |
| `a_lost_object_hides_no_replacement` | Stricter in its second form, which demands the exact records. |
| The audit waits 57 s before a restore, not 30. | The same slack, over a promise that was loosened. |
| Kafka: larger records in `test_partitions_take_turns`, and offsets in `test_old_commits_are_trimmed` | As strict |
| `moving_lanes_delays_remote_entries_by_one_round_trip` and two tests of the pacer became BUG-2041's and BUG-2042's. | Regressions, with their limits unchanged. The pacer's stop at their first case, so the other three no longer run. |
| Half of a new `pacing` test became BUG-2040's. | A miss, recorded with its limit unchanged. |
| `costs` waits 3 s before its load, not 0.5, since it failed. | **Weaker.** The first timing is back, as BUG-2182's test. |
| `a_record_has_the_same_entries` was edited to suit a new encoding. | **Wrong:** it hid a break of stored data. Both were reverted. This review's first pass missed it. |
| `the_model_meets_its_latency_targets_with_no_failover` became BUG-2000's. | A regression, with its limits unchanged. Its checks of failovers and of the history no longer run. |
| A new test of trims that name an unknown topic went with its change. | Right. BUG-1082 is open again. |
| The assertion D5 went. | It no longer describes the design. |

## Promises that were loosened

- A restore can lose the last 40 s, where it was 10 to 13 s.
- Promise 9 now excuses a reader that is slower than a backlog, on local entries too. That was so before, but was not excused.
- Promise 12 ends when a topic is deleted, which is a new call.

## The rewrites

| Part | Why it holds, or what was found |
|---|---|
| Admissions in parts | Only the bound is lowered. The cut is still `max_consistent_cut`'s, and the bound doubles until it brings an entry. |
| Subscriptions | Updates are numbered, a gap or an overrun ends the stream, and a cursor joins only within one generation. Each `Add` needs a read's grant. Memory is bounded. |
| Shared questions about a clock | An answer serves only those who asked before it was sent. |
| The barrier | It is Q1's argument: the route names every member, and a sealed member does not answer for its lane. |
| One message, and held fsyncs | Only the write is put off. Acks still follow `durable`, and R4 and R5 are still asserted. |
| Handling a request as of its arrival | That time is never before the last round's. So a guard's lease is judged no earlier than any record that precedes its entry, which is all that G7 needs. T9's wait begins at the commit. |
| Shipping | The checks of history and of regions' identities are unchanged. BUG-2181. The sender, backfills and the choice of paths were not read. |
| A large group's leader | A change of owners is news, so no digest passes over it. A member that gains a shard, or takes a new id after an unknown commit, loads the places first. |
| Shared state machines | BUG-2180 |

**Left open.** A subscription's work is not charged to its token's allowance, as a read's is. It is one step for each chunk and connection, so a token with thousands of connections can take the protocol's thread from others' appends. That was not measured.
