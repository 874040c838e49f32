# BUG-5504: one fetch of a merged topic exhausts a broker's memory

2027-01-10. Severity: high. Status: fixed.

**How it showed.** An independent test of the stated limits. One fetch named a merged topic 16,000 times, and killed a node of 2 GiB, with or without a grant. So did 1,200 ordinary consumers of a merged topic of 1,024 shards.

**Cause.** A partition counted as one cursor, however many shards it stood for. Repeats were not dropped, and only the nodes checked the grant, after every list of shards had been made.

**Fix.** A fetch's repeats are dropped as it is decoded. A merged topic's grant is checked as soon as it is looked up. Its reader then counts as a cursor for each 16 shards, for as long as it lives, so consumers that come to share a reader give theirs back.
Searches, for `ListOffsets`, a fetch's first offset and a commit, count their shards in a pool of their own, so that consumers can commit while readers fill the other. Both refuse, retryably, since a waiter would hold its list.
The first two cases now peak at 96 MiB, and the 1,200 consumers at 967.

**With other features.** A reader is not charged again for the shards that a raise adds. `OffsetFetch` is not charged: it drops repeats, and searches only for commits that were stored.

**Cost.** A broker opens 256 readers of 1,024 shards at once, and other consumers try again. A merged topic of over 65,536 shards is invalid.

**Tests.** `test_a_merged_topic_is_charged_by_its_shards_and_once_however_often_it_is_named`, and `limits/one_fetch_of_a_merged_topic_exhausts_a_brokers_memory.py`.
