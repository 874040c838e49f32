# BUG-3700: a fenced coordinator refused commits for a second

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** CI failed `test_a_coordinator_that_wakes_gives_no_stale_offset`. After a short pause of the coordinator, librdkafka's commit raised `NOT_COORDINATOR` on a healthy cluster.
With up to 50 rounds of that test on each of six clusters that shared four cores, five failed.

**Cause.** The woken broker was chosen again before its own tick had seen that it lost the shard. So it kept its old coordinator, which its successor had fenced. Every request failed on that fence, and only the upkeep, once a second, resigned.
All brokers named this one meanwhile, and librdkafka tries a commit three times in 300 ms.

**A wrong guess** was that brokers disagreed about the coordinator. They do, but it lasted only tens of milliseconds, and caused none of the five failures.

**Fix.** A broker replaces a fenced coordinator at the next request. It also retries any group's request for half a second before it answers `NOT_COORDINATOR`. That covers the request that finds the fence, a disagreement, and a lease that a new head has ended.
All six clusters then passed.

**Cost.** A client that asks a former coordinator is sent on half a second later.

**Test.** `test_a_coordinator_whose_successor_has_come_and_gone_takes_its_groups_back`. No test fails without the retries alone.
