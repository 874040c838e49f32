# BUG-5201: two regions created one group

2027-01-10. Severity: critical (duplicated results). Status: **fixed**.

**How it showed.** An independent test of the SDK started a worker on each side of a split, and each of 100 orders got two invoices. So they did with every link up, when one region was frozen for 6 s and then the other.
Promise 14 excepted it. BUG-3114, 4760, 4765 and 4766 had each mended one case.

**Cause.** A new group's first member took a region that seemed cut off for a second to have no group. No timer can tell that.

**Fix.** A native group is settled only once every region that is not retired has answered, or by `group move --force`. An offer is no answer, which ends the case of a late offer that BUG-4766 left.
That holds for each claim that descends from a creation. Before, a rival or a takeover narrowed the wait to the regions that had asked.

The join still returns. When a region is found out of reach, or the client's timeout has passed, the member *contests* the creation, which keeps every start (BUG-3861). It then stands by, and names the region.
A contest stays in the creation's term, and so loses to a settlement that is on its way. That ends BUG-3924 and 3925. A member that reads only to the end fails with `Unheard`.

**Rejected.** A join that blocks until the heal tells an HTTP caller nothing. One that fails would stop programs that do not retry it, and each retry would begin the round trip again, which a long lag never lets end.

**Kafka's groups** keep `within_reach` and its timers. They may repeat records anyway, and many programs make a new group at each start. So `HearFromRegions` did not shrink.

| With | A new group |
|---|---|
| A region that is down, cut off or has a lane down | Waits, until the heal, a retirement or force |
| A full disk at either end | Begins if the region can still admit the proposal from its reserve, and otherwise waits |
| A region that is added | Awaits it too. The added region's own first member waits for its backlog. |
| Raises, trims, erasures, growth, restores, overrules, quotas | As before. The wait is the round trip that moves already make. |

**Cost.** Promise 8 is weaker: a new group waits out a split. After the heal it begins in about 4 s, since a contest outwaits a lease. No format changes, and a healthy cluster pays nothing.

**Tests.** `a_group_that_two_regions_create_in_a_split_waits_for_the_heal_and_says_why`, the two after it, and `without_force_that_group_begins_at_the_heal_from_the_earlier_start`. Two planted bugs, and two scripts in `testing/reproductions/sdk`.
Tests that needed a group to work on one side of a split now force it there. `shipping/a_relayed_backlog_creates_a_group_anew.py` again counts a starved relay's repeats as the bug.
