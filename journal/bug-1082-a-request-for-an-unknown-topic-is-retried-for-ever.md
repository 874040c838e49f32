# BUG-1082: an append or a trim for a topic that does not exist was told to retry for ever

2027-01-03. Severity: low. Status: fixed.

**How it showed.** A program that speaks the protocol itself appended to a shard that no topic has, or trimmed a topic that does not exist. It was told to retry each time, and never why. Nothing was stored.
The SDKs refuse such an append before it is sent.

**Cause.** A lane's copy of the catalogue may be behind, so a head never concluded that a topic does not exist ([192](192-lanes-know-which-topics-exist.md)).

**Fix.** A head that still lacks the shard after 100 ms asks the epoch lane of every region that is not retired. Each denies it only with a commit. If all of them do, an append is refused with `UnknownShard`
when it has waited its second. A denial counts only for an append that came before the question was sent.

Its own region's word would not do, since the SDK of 0.3.0 appends with another region's `Topic`, and waits for that topic to arrive.
Journal 192 feared that a duplicate could be appended once the topic is created. But the refusal is logged like any other, so D1 and D3 cover it.

**Tests.** `an_append_to_a_shard_that_no_topic_has_is_refused` was the open bug's test.
`a_head_refuses_a_topic_that_no_region_has_and_waits_for_one_that_is_on_its_way` and `a_denial_from_before_a_topic_was_created_refuses_no_later_append` are new. Mutants 1282 and 1661.
`nothing_is_appended_to_a_shard_that_no_topic_has` ended with a good append under the number of its bad ones. That number is now refused for good, so it uses the next.

**Cost.** Two messages at version 5. Each question costs every region's epoch lane a record, and a head has at most 16 open.

**Review.** The fix refused trims too. An independent review found that this was a wrong answer ([BUG-1550](bug-1550-a-refused-trim-had-trimmed-other-lanes.md)), and undid it.
Appends held. In 300 throwaway seeds, 9,000 raced their topic's creation in one of three regions, under crashes, pauses and splits, a tenth of them at version 4. None of the 1,703 that were refused was in the log, or was sent after the creation had been acknowledged.
Two tests are new: a refused batch, atomic append and keyed append stay refused at a new head that has the topic, and a flood of 5,000 absent topics costs the epoch lane at most 100 records. Regions that are added, restored or retired were only read about.

**A second try** (d679a6ec) had the SDK look each topic up in its own region, and refuse the trim if one was missing. Seeds 358, 420 and 527 failed: the topic existed, and was on its way from another region. It was undone, with its test.

**The third try.** A head refuses a trim on the same word of every region as an append. The SDK first trims nothing of each topic that it does not know, so a refusal comes before any lane has trimmed
(`a_trim_of_a_topic_that_does_not_exist_is_refused`, mutant 1750). While a region is out of reach, nobody can know, and both are told to retry.
