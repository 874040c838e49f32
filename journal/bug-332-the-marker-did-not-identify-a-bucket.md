# The marker did not identify a bucket

2027-01-02. Severity: critical (lost data). Status: **fixed**.

**How it showed.** Two restores to one prefix both succeeded, and the rehearsal's retention deleted the real history. Nodes that mounted an old copy of the bucket evicted to it, with `status` healthy.

**The cause.** A restore looked only for manifests, which a cluster writes once it starts. A copy has the same marker as its original.

**The fix.**

- A restore writes its id into the new folder, and refuses one that has another's, or a marker without its own ([O10](../docs/PROTOCOL.md#object-storage)). Two clusters that share a prefix anyway meet O8.
- A manifest's name says how many objects each stream had. A bucket that lacks a stream's latest object, and has no manifest that names it, is an old copy (O9). The region changes nothing there, and evicts nothing.
  A bucket that has only lost the object still has the manifest, and is repaired as before.
- In a folder, the region records the marker's inode and `ctime`. A marker at the same location in which both differ is a copy, even if it lacks nothing, and counts as absent.
- `admin mark-bucket` takes either kind of copy into use, by writing a new marker.

**The tests.** `a_second_restore_to_one_prefix_is_refused`, `a_copy_of_the_folder_is_taken_for_the_bucket_only_on_an_operators_word`, `nothing_is_evicted_to_an_old_copy_of_the_bucket`,
`a_region_is_not_healthy_while_a_follower_sees_an_old_copy_of_the_bucket`, and mutant 532. Seeds roll buckets back.

**The cost.** Moving a folder to a new file server under the same path needs `mark-bucket`. So does the loss of an object in the seconds between its commit and the next manifest. One node on an old copy stops the region's uploads.
A failed restore must be run again with the same `--dir`, or with a new prefix. There are two new kinds of file in a bucket, which 0.3.0 ignores. Each job on a folder reads one more file.

**A later fix.** A block-level snapshot or an S3 replica that lacks nothing answers as the original does. A lane whose members all saw one evicted to it, though the region's other nodes saw the original.
A new object is in only one of the two. So before a head commits an object, it now asks every node that is up to look for it (O15). If one misses it, nothing is committed, and `status` names that node.
The test is `nothing_is_evicted_to_an_exact_copy_of_the_bucket_while_some_node_sees_the_original`, with mutant 1258. It costs one small GET for each node and object, and two messages at version 5.
Uploads stop while most nodes cannot reach the bucket, and one node whose bucket hangs delays each object by 2 s.

**What 0.4.0 left.** The region uses such a copy if every node that answers sees it. No fix is possible while nodes evict: the nodes know a bucket only by its answers, and all of them get the answers that the original would give,
to reads and to writes. Any node that sees the original afterwards says so. Until an upgrade is finalized the other nodes are not asked, since version 4 has no such message.
A folder of 0.3.0 has no record of its inode until this version has written a manifest there.

**Review.** An independent review ran the reproductions again, and they passed. A copy from before an upgrade got through, which is [BUG-491](bug-491-a-copy-from-before-an-upgrade-was-taken-for-the-bucket.md).
The simulator's operator gave `mark-bucket` again and again, which could have hidden a lost order. It now gives it once. `open_bug_nothing_is_evicted_to_a_copy_of_the_bucket_that_lacks_nothing` shows what is left.

A second review ran the reproductions again, and checked the argument above. It holds for a copy that every node sees from the same moment on. While some node still sees the original, only a check by several nodes
before each eviction could tell them apart in time. That check is the later fix above.

A third review saw mutant 1258 fail. At both versions, uploads and eviction went on with a node dead, paused, slow, wiped or new, and with a follower that lacked the bucket. A head that lacks it uploads nothing, and `status` names it.
The tests on S3, the runbook and the recipes under load all passed.

## Closed in 0.5

Storage that every node finds at the bucket's address, and that has everything, is the bucket. That is in [the promises' limits](../docs/PROMISES.md#object-storage). Entries go missing only if someone then puts an older one in its place,
and that is refused: `what_was_evicted_to_a_copy_is_never_skipped_and_can_be_put_back` replaces the open test.
