# BUG-1820: a damaged entry made offsets repeat, or stopped the lane's other replicas

2027-01-08. Severity: high. Status: **fixed**.

**How it showed.** One replica restarted with a shard's last entry damaged, and later led the lane. Its next append to that shard made both followers panic, with "N1: the total of shard 0 did not rise".
If every replica had the damage, two entries got the same offset.

**The cause.** Start-up applied a salvaged record without its chunks, and a lane's totals follow from its chunks' headers. No release has either mechanism.

**The fix.** A salvaged record keeps those headers. A chunk has one checksum for its header and its entries, so the head also logs a checksum of the headers alone, `OutlineSum`. A record is salvaged only if that matches.
The tests are in `testing/sim/tests/sim/salvage.rs`, with mutants 1820 and 1821. See journal/260.
