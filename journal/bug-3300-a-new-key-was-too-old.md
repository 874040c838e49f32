# BUG-3300: a new key was "too old" while a node was drained

2027-01-09. Severity: high. Status: fixed.

**How it showed.** An independent test of retries drained one node of four. Five of 300 new keys were then too old on every try. So was a new client's plain append, once its lane had forgotten any writer.

**Cause.** A client took the first pong for the region's time. A node's clock stands still while it has no lanes or is cut off, and is zero just after a restart.

**Fix.** A pong says whether its node serves a lane under a controller. A new client waits for such a pong, unless every node has answered or is down.

**Cost.** A pong gains a field. If no node is current and one is silent, `connect` takes a second longer. A key that is made while the client reaches no serving node still has an old date, which is safe.

**Test.** `a_new_clients_append_is_not_too_old_though_a_drained_node_answers_first`, and mutant 3300.
