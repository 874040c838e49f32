# BUG-1550: a refused trim had trimmed its other lanes

2027-01-03. Severity: high (a wrong answer). Status: fixed. It was never released.

**How it showed.** In an independent review of [BUG-1082](bug-1082-a-request-for-an-unknown-topic-is-retried-for-ever.md)'s fix, a trim of four shards and of a topic that did not exist was refused with `UnknownShard`. Three of the four were trimmed.
Promise 10 says that a trim which is refused as a mistake changes nothing.

**Cause.** The SDK sends each lane its part at once. That fix let one lane refuse its part after the others had carried out theirs.

**Fix.** That half of the fix is undone. The lane tells a trim to retry, as in 0.3.0, so the SDK ends with `Unavailable`, which says that some lanes may have trimmed.

**Test.** `a_trim_that_names_an_absent_topic_is_not_refused_after_other_lanes_have_trimmed`. Mutant 1750.

**Cost.** BUG-1082 is open again for trims.

**Review.** An independent review added to a trim an absent topic, a shard beyond a topic's count, a numbered shard that does not exist, and a reserved one, at versions 4 and 5. Every trim that was refused had trimmed nothing. Mutant 1750 is caught.
