# BUG-306: the audit timed many HTTP reads as one wait

2027-01-02. Severity: test. Status: fixed. Code: `longest_wait` in `testing/audit/timing.py`.

**How it showed.** On very busy machines, three audits reported local reads of 7 to 10 s while a link was cut. That looked like a breach of promise 8.

**The cause.** Over HTTP the audit reads until a page says `at_end`, and half of its requests ask for only 20 entries. Each request has an end of its own, so a small page seldom reaches it under load, and the reader chases the writers.
The audit timed the whole chase as one wait. One read in 128 begins with seven small pages.

**The fix.** A small page that came full is a wait of its own, with the same limit. All the rest of the read is still one wait: empty pages, short ones, large ones and the last. A read that fails still counts as endless.
So the only time that is no longer added up is that of requests which got all they asked for, in time. The load, the limits and the timing of the SDK's reads are unchanged.

**The test.** `only_small_pages_are_timed_apart` in `self_tests.py`, which every audit runs first. It has a chase, and six ways to stall that must still show.

We judged one record both ways, from `upgrade` at a load average of 170. In its splits the slowest HTTP read took 3.24 s by the old measure and 1.53 s by the new. The SDK's slowest took 1.49 s.

**The cost.** None to Sennit.

**Review.** An independent review found one way in which the new measure was laxer than it had to be. A request for 1,000 entries that got exactly 20 passed for a full small page, so a node that slowly gave 20 at a time
would not have shown. The record now says which requests were small, and the self-test has that case.

**What is left.** The records of the three audits are gone, so we cannot show that this was their whole cause. A [starved proxy](bug-304-a-starved-proxy-ran-out-of-files.md) is the other suspect.

**Review.** An independent review found the new measure never shorter than the slowest request, and equal to the old one unless a small page came full before the last. It is looser in that one case:
several small pages that are each just inside the limit now pass. It did not run an audit.
