# BUG-3586: no link opened over a path with a round trip of over a second

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** In an independent test, no entry ever crossed between the regions of `sennit dev --rtt 1300ms`.

**Cause.** Opening a connection takes two round trips before its first answer, and every attempt was given up after 2 s.

**Fix.** Once an attempt to another region has timed out, one at a time is given 6 s. The rest keep 2 s, or a cut would leave no room for the fresh attempts that find its heal.

**Cost.** Such a link takes 2 s longer to open than it need. A callee's 5 s for the handshake still limits the round trip to about 2.5 s.

**Test.** `entries_cross_a_link_whose_connections_take_over_two_seconds_to_open`.
