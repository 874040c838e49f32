# BUG-3056: a failover lost records of kafkajs's successful sends

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of brokers, a node hung for 2 s and died. Sends that succeeded lacked 8 to 13 records.

**Cause.** When kafkajs retries a send, it skips the brokers that have answered. The records of a partition that had moved to one of those were never sent.

**Fix.** Any broker serves any partition. So a client that uses version 6 of `Metadata` or an older one, as kafkajs does, is given one leader for everything. A send then has one request, and a retry skips nothing. The client id chooses that leader, so that all brokers name the same.

**The cost.** Most of such a client's records take one more hop, and all such clients with one id share a broker.

**Test.** `test_kafkajs_is_given_one_leader_for_all_partitions`.
