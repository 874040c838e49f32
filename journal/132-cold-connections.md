# A connection between regions starts with a large receive window

| | |
|---|---|
| Date | 2027-01-01 |
| Status | In use. It adds to [90](90-striped-streams.md). |
| Code | `enlarge_window` and `shorten_queue` in `crates/transport/src/socket.rs` |
| Repeat | Three sites 150 ms apart under load; kill a server, start it again 4 s later, and watch `remote_delivery` in `seconds` |

## The problem

Each move of a lane put remote delivery 2 to 3 s behind, though the move itself took milliseconds. The lane's records then cross between a pair of
nodes that had been idle. Tracing showed such a stream delivering 0.45 MB/s for three seconds, with its sender out of credit. `ss` showed the connections limited
by their receive windows for up to 2.3 s. Linux begins with 128 KiB, and grows that with use. Version 0.2's runs had hidden this with a sysctl.

A bare connection, idle for 15 s and then flat out over 150 ms, in MB/s for each quarter of a second:

| Receiver | 1st | 2nd | 3rd | 4th |
|---|--:|--:|--:|--:|
| Defaults | 0.6 | 1.2 | 3.2 | 9.9 |
| `SO_RCVBUF` of 2 MiB, after `accept` | 1.0 | 5.3 | 14.4 | 11.1 |
| **`SO_RCVLOWAT` raised to 2 MiB and lowered again, after `accept`** | 1.0 | 5.3 | 13.9 | 15.1 |
| The same on the listener | 5.3 | 12.5 | 18.5 | 19.2 |

`SO_RCVBUF` is capped at 208 KiB on most systems, and turns growth off. The listener is fastest, but would give megabytes of kernel memory to callers that have
not yet authenticated. So only a peer's bulk stream gets the window.

## Options

Twelve four-core VMs at 240,000 appends a second, for 20 s, with one server killed and restarted. Their hosts were busy, and lanes moved for that too.

| Option | Remote delivery p99 in each run (s) |
|---|---|
| As it was | 1.9 |
| Streams never widen | 2.9, 2.8 |
| An added connection takes one chunk at a time | 3.4, 2.4 |
| **That, and large windows** | 0.9, 1.1 |

One chunk at a time showed no gain by itself, and was not measured without the large windows afterwards. It is kept for networks with small packets, where the
sender's slow start is the limit instead. These VMs' packets were 60,000 bytes, so that is reasoning and not measurement.

## Wrong guesses

- **That BBR had settled on a low rate.** CUBIC was no better, and a bare BBR connection recovers in about a second.
- **That widening onto cold connections was the cause.** Without widening it was no better.
