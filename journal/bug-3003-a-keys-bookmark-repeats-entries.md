# BUG-3003: a key's bookmark repeats entries

2027-01-09. Severity: critical. Status: **open**.

**Kind.** Lost data and wrong answers.

**What happens.** A bookmark of a read by key repeats its atomic entries while a region is added, or while the topic is unsettled. In a region that has yet to hear of a raise, one from `end` goes back before its start. A key's snapshot from before its topic settled makes later saves fail.

**How to avoid it.** Resume reads by key only in settled topics, and drop entries whose stamps you have had.

**How it showed.** An independent test of the SDK showed all three.

**Cause, from reading.** `Scope::adopt` starts added shards at their beginning, and drops the places of shards that the key no longer seems to need.

**Remedy.** Not tried: start added shards at the key's place, and keep the others. The trap is that a plain shard's bookmark looks the same, and says nothing of other shards.

**Test.** Its scripts in [testing/reproductions](../testing/reproductions/list.txt), which are expected to fail.
