# Emulated links are TCP proxies

2027-01-01. Status: in use. [81](81-limits-on-one-machine.md) adds bandwidth. Code: `testing/lab/src/links/mod.rs`.
The command is below.

`sennit dev` must put 150 ms between regions and cut cables, on a laptop, without root, and nodes must know nothing
of it.

| Option | Why not |
|---|---|
| `tc netem` in network namespaces | The real thing, but it needs root or user namespaces, and Linux. |
| Delay inside the node | The code under test would not be the code in production. |
| A proxy for each pair of nodes | 896 ports for eight regions of four nodes. |
| **A proxy for each calling region and called node** | Chosen: 224 ports, and 112 more for nodes added later. The system picks them, and each node's `[dial]` table names them. |

A plain proxy is kinder than a cable: close it, and both ends know at once; reopen it, and they carry on. That hides
the fault that matters, a connection that sits in TCP's backoff for two minutes after the heal. So a cut closes
nothing, a connection that was cut for a second stays silent after the heal, one opened during a cut never works, and
opening one costs a round trip.

Each connection may have 8 MiB in flight each way, which bounds the memory. Sixteen connections at 150 ms carried
1.66 GB/s together, which is what those windows allow. That took 14 CPU-seconds for 8.4 GB, senders and receivers
included, on a 32-core machine. A one-byte round trip beside them took 152 to 153 ms, and 170 ms while they started.

```
cargo test -p sennit-lab --release --test links -- --ignored --nocapture
```

There is no packet loss and no congestion window here. Those need real machines.

## No node outlives its owner

`PR_SET_PDEATHSIG` needs `unsafe`, exists only on Linux, and fires when the *thread* that started the child ends. A
node that watches a pipe cannot act while it is paused. So the nodes join the process group of a one-line shell script,
which waits for the owner's end of a pipe to close and then kills the group.
