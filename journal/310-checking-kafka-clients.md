# Checking Kafka's clients, and checking the tests against Kafka

2027-01-08. Status: in use. Code: `testing/kafka/test_history.py`, `testing/kafka/apache.py`.

**The problem.** The broker promises that a record follows all that its region had acknowledged or delivered. No test had been seen to fail without the barrier.

The checker needed no change. Each region is one session, which has all of its readers. Each partition of a producer is a session that takes the region's context before a send, and gives its own back after the acknowledgement.
Kafka's clients see no stamps, so the recorder checks offsets itself: they are dense, and all clients of a region are told the same one. A run has about 12,000 records and 78,000 deliveries, and takes 25 s.

The planted bug is a mild one. The barrier still runs, but its request does not wait for it.

| How lanes' clocks were made to differ | With the bug |
|---|---|
| Batches of 100,000 empty records on another topic, each worth 6 ms of ticks | Passed twice. Probably such a batch takes longer than that to commit. |
| **Epochs of 500 ms in one region, whose nodes are paused for 80 ms in turn** | Failed twice, on promise 4 |

Eight more planted bugs were tried in two batches, and each one's test failed. A ninth survived, and was not kept: it ignored the origins that a head had not counted for a run's offset, and the history seems never to reach that case.

Groups' expiry and daily snapshots are tested by resuming a cluster under libfaketime on days 2, 29, 31 and 58. Neither check found a bug.

## Against Kafka 4.4

`check apache` runs each test that needs no command of Sennit's. Nine fail on Kafka, and `apache.py` gives each reason. None called for a change. One difference was missing from the guide:
Kafka's retention goes by the producers' timestamps, so the tests turn it off there.

MirrorMaker sends a partition's last offset sync only when its worker flushes offsets, each minute by default. That setting takes effect only with the target's prefix.
