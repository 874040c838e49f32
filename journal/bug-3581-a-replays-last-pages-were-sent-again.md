# BUG-3581: a replay's last pages were sent again and again

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** Under `SENNIT_SIM_SALT=907`, `replays_take_what_appends_leave_of_a_link` counted 262 MB of pages for 240 MB of replays. Readers dropped the repeats, so no answer was wrong.

**Cause.** A replica forgot a read as soon as it had sent the last page. A whole window could still be on its way, and each renewal that it brought began the read again from that page.

**Fix.** If earlier pages are unconfirmed, the read stays until its lease ends, and has no room in its window.

**Cost.** Such a read keeps its place among the stream's waiting reads for up to one lease more.

**Test.** `the_last_pages_of_a_replay_are_sent_once`.
