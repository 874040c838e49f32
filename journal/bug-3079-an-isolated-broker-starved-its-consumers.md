# BUG-3079: an isolated broker starved its consumers

2027-01-09. Severity: high. Status: fixed.

**How it showed.** In an independent test of Kafka's clients, one node was cut off from the others but not from its clients. Its consumers got nothing for five minutes, and no error.

**Cause.** Its readers waited for ever, and it answered from what it remembered: no records, an old end, and itself as the leader.

**Fix.** An empty fetch, Metadata and FindCoordinator are answered only within a second of a round trip to the region's lanes. If that fails or takes 5 s, and it reaches no other node, the broker closes the connection, and the client asks another.

**Cost.** A barrier each second on a broker that has clients. While a lane and the epoch lane are both down, those answers take 5 s. At first they were refused then, which an independent test of the fix found.

**Test.** `test_an_isolated_broker_turns_its_clients_away`.
