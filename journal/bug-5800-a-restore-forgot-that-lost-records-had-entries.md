# BUG-5800: a restore forgot that lost records had entries

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** A review suspected it from reading, and the simulator then showed the wrong header. No wrong answer to a reader was shown.

**Cause.** If an accepted loss reached beyond a restore's cut, the records after it were written again from the header before it. So the stream's `newest_entry` left out the lost entries, and retention judges trims by that field.

**Fix.** Passing over lost records raises it, as far as the cut. Nothing else is affected, and it costs nothing.

**Test.** `a_restored_stream_counts_the_entries_of_an_accepted_loss_as_its_newest`, and mutant 5800.
