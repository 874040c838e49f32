# BUG-1612: changing `max_entry_bytes` stopped appends, and running clients for good

2027-01-08. Severity: high (outage). Status: **fixed**.

**How it showed.** During the rolling restart, nodes with different limits refused each other. Afterwards they refused every client that had started before.

**The cause.** The handshake compared the whole layout, of which the limit is a field.

**The fix.** It compares only what can never change. Clients learn the limit from routes. See [241](241-every-setting-rolls-or-is-refused.md), which goes through the other settings.

**The tests.** `the_limit_on_entries_is_raised_and_lowered_by_a_rolling_restart`, and the scripts in `rolling_changes.rs`.
