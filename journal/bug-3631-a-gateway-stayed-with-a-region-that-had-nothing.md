# BUG-3631: a gateway stayed with a region that had nothing new

2027-01-09. Severity: medium. Status: **fixed**.

**How it showed.** An independent test of regions joined four of them only in a line, and cut one node of the second from the third. No entry of the fourth reached the first two while that lasted.

**Cause.** Only direct pings told a node what others had. So it saw no sign that the first region, which it reached, was behind the third, which only a relay reached.

**Fix.** A node that is out of reach of two regions or more also pings through its relays. The answers give it offers, and say nothing of the direct path.

**Cost.** Such a node sends five more small messages a second for each node that only a relay reaches.

**Test.** `entries_cross_a_line_of_four_regions_though_a_node_has_lost_its_links_to_the_next`.
