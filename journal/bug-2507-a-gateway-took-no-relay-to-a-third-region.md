# BUG-2507: a gateway took no relay to a third region

2027-01-08. Severity: medium. Status: fixed.

**How it showed.** On 14e0445d, seed 1141 had east and central split, and one of east's nodes cut off from far too. East got nothing of central's for over 4 s, until the heal.

**Cause.** That node was a lane's gateway for central. It would pull from a third region only if that region answered its own pings, though a neighbour offered a relay.

**Fix.** A gateway that reaches neither the origin nor a third region by itself may pull from the third through a relay.

**What remains.** By reading, a node that has never heard from the third region does not know its replicas, and so cannot do this.

**Test.** `entries_go_round_a_split_though_one_node_cannot_reach_the_third_region`, and mutant 2507.
