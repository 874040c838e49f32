# BUG-5901: one session's waiting appends change places

2027-01-10. Severity: high. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** Appends of one session that wait at the same time, for room or for a raise, are stored in any order.

**How to avoid it.** Await each `submit` before beginning the next.

**How it showed.** An independent test of the Rust SDK and the Python package showed it on real processes. The script's first lines give the promise and the cause.

**Test.** [`sdk/asyncio_appends_in_flight_change_places.py`](../testing/reproductions/sdk/asyncio_appends_in_flight_change_places.py), listed as `open`.
