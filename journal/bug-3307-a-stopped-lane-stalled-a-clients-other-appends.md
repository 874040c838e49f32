# BUG-3307: one append to a stopped lane stalled its client's appends to other lanes

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of the core stopped one lane, and sent it an append. After another topic was raised, every append of that client waited for 14 s.

**Cause.** After a fence, a client waited for all of its appends to end before it sent any more. Also, a writer's window counts from its oldest unanswered append.

**Fix.** Each lane pauses and is replayed by itself, and takes new entries meanwhile. Entries that cannot be placed yet are parked by topic, and the rest of their batch goes on. The table in `client/src/machine/append/placing.rs` says what still waits for what.
If a few unanswered atomic appends keep the window shut, the client goes on under another writer id, and finishes those under the old one.

**Tries that failed.** The first fix kept one replay for the whole client, and left a silent lane out after a second. Named writers and the raised topic still stalled everything.

**What still waits.** A named writer waits for its own stuck append, after a fence or 4,096 atomic appends. Its lanes must get its numbers in order, and that append's timeout would stop the writer anyway. A topic's appends wait for its own raise.

**Cost.** Each change of id takes a row in one lane's table of writers. An append to over 16 shards is coordinated by one of its first 16.

**Tests.** `a_fence_does_not_hold_a_clients_appends_behind_one_to_a_silent_lane`, `an_entry_that_waits_for_a_raise_holds_back_no_other_topics`, `atomic_appends_pass_one_that_is_unanswered`, and mutant 3307. `a_key_that_has_moved_stays_behind_its_entry_on_a_silent_lane` guards the order.
