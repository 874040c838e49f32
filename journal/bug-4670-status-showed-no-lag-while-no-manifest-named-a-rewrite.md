# BUG-4670: status showed no lag while no manifest named a rewrite

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** In seed 1979, `status` was healthy with no lag, and central's bucket then lost half of its objects. Central repaired none, though its disk had most of the records.

**Cause.** One of them was a [rewrite](691-rewriting-objects.md), whose check had ended 28 ms before, and which no manifest named yet. A bucket that lacks a stream's latest object and any manifest that names it is taken for an old copy (O9), so the region waited for `mark-bucket`.
Every object has that window, and for every other one `status` shows a lag until it has closed. A rewrite showed none. It was so with one region too, but this seed had no rewrites until trims freed the buckets of several.

**Fix.** A head reports a lag from when it begins to check a rewrite until a manifest names it. That lag stays at 1 ms, since the backup lacks nothing. Uploads and manifests are timed as before.

**Test.** `a_rewrite_that_is_lost_while_no_lag_shows_does_not_stop_uploads`. The seed's checks are unchanged.

**Limit.** A rewrite that is lost inside the window still stops uploads until `mark-bucket`, as any object does, and `status` says so. The objects that it supersedes are still there, so the region could go on by itself, but that needs a change to O9.
