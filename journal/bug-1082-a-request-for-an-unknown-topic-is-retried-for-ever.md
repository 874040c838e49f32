# BUG-1082: an append or a trim for a topic that does not exist is told to retry for ever

2027-01-02. Severity: low. Status: **open**. No fix has been tried.

**How it shows.** A program that speaks the protocol itself appends to a shard that no topic has, or trims a topic that does not exist. It is told to retry each time, and never why. Nothing is stored. The SDKs refuse such an append before it is sent.

**Cause.** A lane's copy of the catalogue may be behind, so a head never concludes that a topic does not exist. [192](192-lanes-know-which-topics-exist.md) says why a refusal would not be safe as things are.

**Test.** `open_bug_an_append_to_a_shard_that_no_topic_has_is_refused`.

**What to try.** An answer that names the unknown topic but, unlike a refusal, does not promise that the append will never land.
