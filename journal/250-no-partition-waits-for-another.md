# In a Kafka fetch, no partition waits for another

**The problem.** The first broker had met only kcat. A review and tests with five real clients found these. None was released.

| What happened | How we knew | Now |
|---|---|---|
| A fetch opened all its cursors before it served any. With a lane dead, it took 10 s and gave nothing. | A test that kills a lane's three replicas | Cursors open in tasks of their own. One that is still opening answers with no records, no error and a high watermark of -1. |
| An answer was filled in the request's order. | With room for one record, three partitions got 10, 1 and 1. | The one that has waited longest goes first: 4, 4 and 4. |
| A search for a time before a trim was out of range. | A test | It gives the oldest record, as Kafka does. |
| Five requests could wait on a connection, and librdkafka sends one for each partition. | Ten rounds to 300 partitions took 1.0 s. | 1,024 can. They took 0.3 s. (One run each, on a saturated machine.) |
| Unsent answers counted against no pool. | Reading | They have one of their own. In the requests' pool, paused consumers would have stalled producers. |
| Each partition's topic was looked up for each request, and each idle cursor asked for its end every second. | Reading | Cursors are kept by name, and only one that is sending asks. |
| librdkafka drops the message that names the right partitioner. | A test | The node logs it too. |

**Other options for opening.** A short timeout would never let a slow search, in a bucket, end. Polling the search only during fetches would advance it one round trip for each fetch, whenever another partition had records.

**Merged topics** took little, since the SDK numbers several shards' order. A consumer can stop between the records of one atomic entry, where no reader can start, so the cursor steps back and drops the extra ones.
A topic that is not settled may gain shards, so it cannot be merged yet.

**The barrier is hard to test.** Our first test, of acknowledged causes in a healthy cluster, passed without it. The second, with delivered causes, a split and a kill, failed in four of five runs without it, each time during a fault.

**A wrong test.** The first test of a dead lane killed three of seven nodes, two of them the controller's. It now picks, among nine nodes, a lane whose loss leaves the controller and the epoch lane working.

**Speed.** Kafka's own tools showed no cliff at 48 or 1,000 partitions, or with 500 KB records. One partition was about a third as fast as 48, so we suspected that runs were not pipelined. They are: 1, 5 and 50 requests in flight gave about 200, 500 and 2,400 a second.
Java allows five, so its rate is set by the latency of a barrier and an fsync. Without the barrier it was 1.4 to 1.5 times as fast. These are a test build's figures on a saturated machine, and only their ratios mean anything.

**Left.** A node serves Kafka's clients on one thread. Cursors are limited by number and not by bytes, so 4,096 that are all behind could hold some GiB.
