# BUG-3800: one token's connections held a gateway's thread for seconds

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** In [the sweep of the largest requests](550-every-request-at-its-largest.md), a token with no grants sent HTTP requests of 55 KB on 32 connections. Another token's append waited for as long as that lasted, up to 3.2 s.

**Cause.** The runtime gives each connection a turn, which lasts while it has requests to read. Each step of another's request waited for all 32.

**Fix.** `take_turns` counts each token's time on HTTP's thread. After 5 ms, all else that is ready runs first.

**Kafka.** Its listener had turns too. That was undone, since it let [a woken broker append old records](bug-3802-a-busy-woken-node-appended-old-requests.md). With 200 connections that fetch from 2,000 topics each, another token's appends took 0.4 to 1.9 s. With one, they took 30 ms at most.
It has turns again [now that the cause is known](781-fair-shares-by-cost.md), and they take 60 to 80 ms.

**Cost.** Two readings of the clock each time that a connection runs. It was not measured.

**Test.** `a_token_gets_no_more_turns_for_having_more_connections`. For Kafka, `access/one_tokens_kafka_connections_hold_up_another.py`.
