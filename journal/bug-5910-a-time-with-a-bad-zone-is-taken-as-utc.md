# BUG-5910: a time with a malformed zone is taken as UTC

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** An independent test of the SDKs suspected it. On 0.7.0, a start of `2027-01-10T17:08:00Z+2` was taken as UTC, and `17:08Z+02:00` by its offset.

**Cause.** The library that parses times passes over what follows a `Z`.

**Fix.** A time has `Z`, an offset such as `+02:00` within a day, or no zone. Anything else is refused. Every interface parses a start with this function.

**Test.** `a_time_may_have_an_offset_or_be_an_age` in the client's `read/open.rs`.
