# BUG-4551: each page of some shards listed all the rest of its extent

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** In one run of `catch-up-long`, the backlog was admitted 2.5 s after the heal, and read at 3.1 s. Local entries waited 766 ms behind it, though the reader's thread was half idle. This is the likely reason.
A replay of 100 shards in 400, written at 100,000 a second, got under a million entries a second. The disk's threads took over 1 µs for each, about half of it in listing and sorting postings.

**Cause.** For each page, a read from disk listed the wanted shards' chunks in all the rest of the extent, which has up to 2,048 records. A page holds about 50 of such records, and a cursor has one page under way at a time.
So a tail that falls out of the cache becomes slower. Readers of whole lanes take another path.

**Fix.** The list ends with the record that fills the page. The pages are the same as before.

**What is left.** A table on disk is still decoded from its start for each page, since each shard's postings are a chain of differences.

**Test.** `it_keeps_the_whole_rows_that_fill_a_page_and_holds_few_others` in `crates/storage/src/span/first_postings.rs`, and `pages_of_many_shards_are_full_and_leave_nothing_out_of_a_long_extent`.
