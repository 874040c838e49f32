# BUG-3154: a late copy could be appended after `UnknownContext`

2027-01-09. Severity: low. Status: fixed.

**How it showed.** A review of the manual's limits counted it as a bug. It takes a forged or damaged bookmark, and a copy that arrives after its lane has forgotten the writer.

**Cause.** A lane knows a forgotten writer's late copies by their `after`. The SDK raised that to its guards' stamp, so a stamp from the future made the copy look new once that time had come.

**Fix.** `after` is only what the client has seen from nodes. The head stamps the entry above the guards' stamp too, and a refusal above `after`. So a late copy is "too old". A key's date still raises `after`, but no refusal under a key is called definite.

**Other ways.** Calling the outcome unknown would make a plain mistake look like an outage.

**Cost.** None.

**Tests.** `a_guards_stamp_does_not_make_its_append_seem_recent`, and `an_entry_follows_a_guard_that_its_client_had_not_seen`. No test has a lane forget the writer between the two copies.
