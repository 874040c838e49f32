# BUG-2500: a deposed head's answer hid a raise, and a guard missed an entry

2027-01-08. Severity: high. Status: fixed. It was in no release.

**How it showed.** A review doubted that a client always keeps the newer of two answers about a topic. In a script, a guarded append then succeeded after its key had changed.

**Cause.** A lookup asks the epoch lane's head for its clock, and then for the topic. It asks again if the second answer is older than that clock. But the client had already remembered that answer, as being no older than the
newest fence that it had heard of. Until the next answer, it placed keys by the old count and named the new fence, so no lane refused them. A guard looked at its key's old shard, and a plain append could break its key's order.

**Fix.** A client does not remember an answer from before the head's clock.

**A wrong guess.** The review suggested ordering answers by the raised count too. That helps only a client that already has the newer answer. It is also needless: each raise opens a fence, so two answers that truly follow the same newest fence have the same raises.

**Test.** `a_guard_misses_no_entry_though_a_deposed_head_answers_a_lookup_after_a_raise`, and mutant 2500. The script replays an earlier answer, and deposes no head.
