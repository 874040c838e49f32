# A loss that was never shipped blocks shipping

2027-01-02. Severity: high. Status: **open**.

**How it shows.** In a long split, a region evicts records that another has yet to get. If the bucket then loses them, the other region gets nothing more from that origin, even once the loss is accepted. `status` shows the lag.
The origin's own appends, reads, uploads and restores go on. A region that is added later is stuck in the same way, unless retention has passed the loss. Records that every disk has damaged [do the same](75-when-a-record-is-lost.md).

**The cause.** A region admits whole epochs in causal order, and a copy cannot have a gap in what it has yet to admit.

**The test.** `open_bug_shipping_goes_on_past_an_accepted_loss`.

**What to try.** Have the other region's lane commit the same accepted loss, and let its copies leap over it. In the epoch lane the lost records may define topics, so those must be logged again.
