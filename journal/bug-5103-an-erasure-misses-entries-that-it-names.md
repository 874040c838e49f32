# BUG-5103: an erasure misses entries that it names

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of erasure gave orders in one region about what another had done in a split. Each finished, and left entries that it named.

| It missed | Cause | Fix |
|---|---|---|
| The shards of a raise | The topic was turned into shards before the bookmark had arrived. | The bookmark comes first, and the shards are listed again after each wait. A trim had the same fault, and now follows its bookmark first too. |
| What another region's `--from end` bookmark had passed | Following a bookmark does not wait for where its reader began, and the head lowered that bound in silence. | The client waits until its region's copies reach the bound, and every entry in them before it is admitted. |
| A topic that another region had made again | An order has ids, and only those that this region knows. | If the name's last topic is deleted, the client logs a mark, waits for every region to answer it, and looks again. Otherwise no region can have made another (K3). |

**What was rejected.** Waiting for the bound's epoch to be admitted: an idle region's never is. Having a region extend an order to the later topics that it knows: orders are logged again for new regions, which would then erase a living topic.
Creating the name's next topic and erasing that too: each repeat would use up one of the name's 1,024.

**With other events.** With a region down, these two kinds of order are refused, and change nothing. They could not have finished. A retired region is not waited for. An order for a living topic, or by a bookmark of this region, works in a split as before.
A full disk takes the mark, as it takes an order, but a region that is too full to copy it cannot answer. After growth, the wait goes by the lanes that the bookmark's region had. Restores, overrules and quotas play no part, since the stored order is as it was.

**Cost.** Erasing a deleted topic takes a round trip to every region. The mark is an empty order, which 0.7.0 passes over.

**Test.** `an_erasure_waits_for_all_that_its_bookmark_has_passed`, `an_idle_regions_end_is_no_reason_to_wait` and `a_name_that_a_region_may_have_made_again_in_a_split_is_erased_only_once_that_answers` in [`erasure.rs`](../testing/sim/tests/sim/erasure.rs).
Also [`keeping/an_erasure_misses_a_topic_that_a_split_hides.py`](../testing/reproductions/keeping/an_erasure_misses_a_topic_that_a_split_hides.py), [`keeping/an_erasure_by_bookmark_misses_the_shards_of_a_raise.py`](../testing/reproductions/keeping/an_erasure_by_bookmark_misses_the_shards_of_a_raise.py), [`keeping/an_erasure_by_another_regions_end_takes_nothing.py`](../testing/reproductions/keeping/an_erasure_by_another_regions_end_takes_nothing.py).
