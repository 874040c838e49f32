# The process at a node's address is the node

| | |
|---|---|
| Date | 2027-01-08 |
| Status | In use |
| Code | `crates/node/src/shared/processes.rs`, `crates/protocol/src/control/placement/churn.rs` |
| Repeat | `cargo test --workspace --test node -- twins` |

## The problem

Two processes with one node's files sent heartbeats in turn. Each ended the other in the controller's eyes: 4,500 placings in 20 s (BUG-1611).
Nothing was lost, since members are boot ids, but the node was of no use and `status` did not say so.

## The options

Only the last was built. The others were rejected on paper.

| Option | Against it |
|---|---|
| The failure detector ignores a new boot id while the old one is alive | Only heartbeats carry boot ids, so a twin's inventories and addresses would still be believed. |
| The first process with a link keeps the name, as in Kafka's broker registration | A twin that starts while the real node restarts locks it out, though nobody can reach the twin. |
| An id in the data folder | A cloned disk has it too, and an empty disk must be allowed. |
| **Ask the node's address which boot id is there** | One more handshake, and only while another process of that node still has a link. |

Links are one-way, and answers go to the address. So the process there is the only one that can be of use. If none answers within 1 s, the newcomer is accepted:
that is a node which lost its power and came back elsewhere. The simulator has no sockets, so it keeps assuming one process for each node.

## Details that mattered

- A dead process's calls can wait in a listen queue until its successor runs. So a twin is reported only once it is refused again, half a second later. It exits after 3 s, so that this has happened.
- A process exits only in its first 20 s, and only on the word of its own region. One peer with a wrong address must not be able to stop a node that has long been serving.
- A node that has no link from the real process sees no rival, and accepts the twin until that exits.

## Churn

A lane that moves 13 times a second is still whole at most moments, and `status` looked again until it saw one. Taking two samples would slow every `status`.
So each node remembers when it heard of each lane's last 20 generations. Twenty within a minute is churn, until 5 s pass without one.
In the simulator three crashes a second apart stay below that, and fifteen do not. Nothing acts on the signal.
