# BUG-4681: a broker kept a topic's old configs

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** In one run of ten, a broker took a batch over a `max.message.bytes` that had just been set.

**A wrong guess.** That was taken for a race, and the test was made to wait 5 s. It still failed in 7 runs of 80.

**Cause.** A client remembers a settled topic for ever, and nothing tells it of new configs. The test mostly passed because its topic was too new to be settled.

**Fix.** While producers write to a topic, each broker looks it up again once a second, in the background. To ask in each request would make appends wait for the epoch lane.

**Test.** `test_every_broker_enforces_a_new_limit_on_batches_but_still_knows_a_retry` now uses a settled topic, and allows 5 s.

**Limit.** Only a batch begins a lookup, and it does not wait for that. So a broker that has had no batch for the topic judges its next by the old configs, however much later that comes.
Eight seconds after a limit was lowered, two brokers of three took a larger batch ([900](900-an-independent-test-before-0.7.0.md)). The test's own probes begin the lookups, so it does not show this.
