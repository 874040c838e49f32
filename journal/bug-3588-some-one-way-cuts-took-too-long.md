# BUG-3588: some one-way cuts took too long to get round

2027-01-09. Severity: medium. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** Just after a link inside a region is cut in one direction, an HTTP request to the sending end can fail. In a split, local appends can then wait 3 s, and remote entries 2.5 s after the heal.

**How to avoid it.** Repeat the request, with an idempotency key.

**How it showed.** `cuts/every_link_in_turn.py` ran eight debug nodes, their proxies and the load on three cores of a busy machine. Nothing was lost or repeated, and every dead client's last entry was read within 0.7 s.

| Cuts | Within every time | A gateway's request failed | A local append and its read took over 2 s | The first remote entry took over 1 s |
|---|--:|--:|--:|--:|
| 10, both ways | 10 | 0 | 0 | 0 |
| 20, one way | 13 | 3 | 2 | 4 |

A second run of twelve of those cuts, with six of the seven that had failed, met every time.

**Cause.** None is traced. From reading, a client takes any bytes for a sign of life. So one whose requests are lost keeps its connection for as long as routes or updates still come, which can outlast a gateway's timeout.

**Remedy.** Not tried. A client could count only answers. It cannot count only pongs, since a node that is holding a client back reads none of its pings.

**Test.** That script, which shows it only in some runs.
