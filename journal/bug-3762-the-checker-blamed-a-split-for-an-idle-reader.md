# BUG-3762: the checker blamed a split for a reader that was not being asked

2027-01-09. Severity: low. Status: fixed.

**How it showed.** Seeds 95000894 and 95002222 failed on 08716b1b. In each, a read to the end had no answer for 0.7 or 1.5 s in a split.

**Cause.** The simulator's crowd leaves some readers unpolled for up to 2 s, and did not record that. The two were left for 0.69 and 1.45 s, and each ended as soon as it was polled.
Both seeds have a weak node, which was a false lead.

**Fix.** The history has `read_paused`. The waits before and after a pause add up. A follower that is paused, however briefly, is no witness of a late heal, which makes that check a little weaker.

**Test.** `a_reader_waits_only_while_it_is_asked`, and both seeds.
