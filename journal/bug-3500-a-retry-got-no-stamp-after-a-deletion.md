# BUG-3500: a stored atomic append's retry got "unknown" once one of its topics was deleted

2027-01-09. Severity: low. Status: fixed.

**How it showed.** An independent test saw it once. The entry was still in its other topics, and no retry could learn that.

**Cause.** The client refused an append to a deleted topic before any lane could look for a repeat.

**Fix.** A keyed append is [sent as only a repeat](bug-3059-a-lowered-limit-refused-stored-entries.md). A caller that must first look the deleted topic up by name, as HTTP's do, is still told that there is no such topic, and not that nothing was appended.

**Cost.** A keyed append to a deleted topic takes a round trip to fail.

**Test.** `a_stored_atomic_appends_retry_gets_its_stamp_after_one_of_its_topics_is_deleted`.
