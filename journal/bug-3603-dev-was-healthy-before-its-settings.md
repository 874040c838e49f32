# BUG-3603: `dev` was healthy before it had its settings

2027-01-09. Severity: low. Status: fixed.

**How it showed.** A script that ran `status --wait` beside `dev --bucket` could go on before the region had its bucket.

**Cause.** A region must serve before its settings can be logged, and its nodes cannot know that any will follow.

**Fix.** `dev` already keeps a file for each region until both steps are done. `status` counts that file as a problem. A `status` that has only a URL, in another folder, cannot see it.

**Test.** `status_is_unhealthy_while_dev_is_founding_a_region`, which failed without the fix.
