# Diagnostic lines and gauges change no seed and no format

2027-01-01. Status: in use. Code: `crates/protocol/src/diagnostics.rs`, `server/stalls.rs` and `shipping/source_log.rs`.
Repeat with `cargo test -p sennit-sim --test diagnostics`.

**The problem.** The controller logged "placing a lane" without a reason. A copy that changed its source or stopped logged nothing, and nothing said which lane held up
admission. Few queues had a gauge. [Operations](../docs/OPERATIONS.md#why-a-lane-moved-or-stalled) lists what there is now. These choices were reasoned, and the losers were not built.

## Stalls are polled

A stall is the absence of an event, so there is no line of code at which to log it. Each part could have kept a timer and a flag. Instead the server asks each part once a second
why it is waiting, and one table decides what to log. That puts no state in a head or a replica, where the model checker would have to tell it apart, and costs an append nothing.
The price is that a stall of under a second is never logged, and one of under two may not be.

A split stops all of a node's copies of a region at once, so they share a line. A receiver that cannot be served tries a new source about every second, so each has one line in 10 s,
which gives the latest source. To drop the lines in between would have lost the last change, which is the one that matters.

## A reason is worked out from the two maps

The planner could have returned a reason with each decision. But several causes can meet in one plan, and the reason would have passed through every branch of the code that failover
depends on. So it compares the old placement with the new, and says of each member that has gone what the leader then knows of it.

## The simulator must not hear them

The simulator aims faults at the moments when a server logs, by a hash of the message. A new line would so have changed what every seed does, and the seeds that once found bugs
would have tested something else. The new lines have a `tracing` target of their own, which it leaves out. Lines that existed keep their words, and only gained fields.

## Gauges are not in the report

Other gauges are read from the report that `sennit status` gets. That is a wire format, so each new queue would have needed a protocol version. The node asks its own server
for a list of names and sizes instead, when it makes a report. A gauge is therefore a sample, and misses a queue that came and went between two scrapes.
