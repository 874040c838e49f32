# BUG-5202: the repeat of a stored commit was called refused

2027-01-10. Severity: critical (wrong answer). Status: **fixed**.

**How it showed.** An independent test of HTTP cut a node off just after a commit had left it. The answer was `unknown`, and the repeat's was `refused`, though the result was in the log.
That is BUG-3025 again. Its script had been stopping before its verdict, and is mended.

**Cause.** BUG-4104's fix put a barrier before the commit. Its failure was reported as the commit's refusal, before the member was asked about the first attempt.

**Fix.** Only a batch's first commit can append, so only that waits for a context or a barrier. A repeat goes straight to the member.
In the SDK, a failed lookup of the result's topic could likewise answer for a commit that was still under way, after its caller had stopped waiting. It no longer does.

The fix adds no wait and stores nothing, so raises, trims, erasures, growth, restores, overrules, new regions and quotas meet the same code as before.

**Cost.** None. A repeat saves a round trip.

**Test.** `the_repeat_of_a_commit_is_not_called_refused_for_want_of_a_barrier`, a planted bug, and the scripts `sdk/a_repeat_of_a_stored_commit_is_called_refused.py` and `interfaces/a_stored_commit_is_called_refused.py`.
