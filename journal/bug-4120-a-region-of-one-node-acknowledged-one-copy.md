# BUG-4120: a region of one node acknowledged one copy, with `min_replicas` at 2

2027-01-10. Severity: high. Status: fixed.

**How it showed.** A small fourth region was added with one node and the default config. It took appends, and `status` called it healthy. Promise 1 says that an acknowledged append is on at least `min_replicas` disks.

**The cause.** The controller lowered the minimum to the size of the region, which only C3 in the protocol admitted. A region of two nodes with `min_replicas = 3` had the same fault.

**The fix.** A node refuses to start in a region that is smaller than its `min_replicas`, and names the line that accepts it. `sennit dev` already wrote that line. `init`, `restore` and `add-node` say so when they leave a region with one node.

**What was considered.**

- *A check of the cluster file alone* was the first design. It is wrong both ways. After `add-node`, the file lists a node that has never run, while the first still acknowledges alone. And a region that has grown may have an old file that lists one node.
  So a founded region counts the nodes in its stored map, and only an unfounded one counts those in the file.
- *A new setting* would say what `min_replicas = 1` says already.
- *A refusal in `init`* would stop an operator who adds the other nodes next, and would not reach regions that exist.
- *A region that shrinks* needed no change. Forgotten nodes stay in the map, so its lanes take no appends until a node is added or the setting is lowered, and `status` says that.

The controller keeps its lower minimum, because the simulator gives regions of different sizes one tuning.

**The tests.** `a_region_with_fewer_nodes_than_min_replicas_does_not_start` and `a_region_of_one_node_keeps_its_choice_of_one_copy_until_another_has_joined` both failed before the fix. The second goes on to grow the region and raise the setting.
The recordings of Kafka's brokers from 0.5.0 and 0.6.0 have regions of one node with no such line, so `testing/stored` takes the upgrade step for them.
