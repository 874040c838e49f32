# BUG-1122: on a link of 4 Mbit/s, entries flowed 2 s after a heal

2027-01-02. Severity: low. Status: open.

**Kind.** Slow heals.

**What happens.** On a link of 4 Mbit/s with a backlog of 10 MB, the first remote entry can come 2 s after a heal, not 1.

**How to avoid it.** Use faster links.

**How it showed.** In [an audit](audits-before-0.5.md) of `542890a` on a quiet machine, central was cut off while far wrote 10 MB. Their link had 4 Mbit/s, and the other two had no limit.
A reader in central got its first entry from far 2.06 s after the heal, where 1 s is promised. It had them all within 3 s, and the other three directions were on time. Before the fix of BUG-461, two of the four were late.

**The cause** was not traced. The 10 MB were on shards that this reader does not follow, but in the same lanes. They need 20 s on that link, so we suppose that it waited until shipping went round through east.

**The test.** `open_bug_an_entry_behind_a_backlog_on_one_thin_link_comes_within_a_second_of_a_heal` takes about 1.7 s in the simulator. On real nodes, run `sennit dev --direct --link central,far,rtt=150ms,mbit=4`, cut central off, append 50,000 entries of 200 bytes in far, and heal.

**What is left.** Most of it. [Probing right after the first window](380-what-limits-a-catch-up.md) took 1.1 to 1.3 s. To be in time, every heal would have to probe before it knows of a backlog,
and on a thin link those probes would queue in front of the first entries.
