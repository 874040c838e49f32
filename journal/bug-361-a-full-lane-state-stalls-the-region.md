# BUG-361: a region that had seen many writers failed over again and again

2027-01-02. Severity: high (outage). Status: **partly fixed**, for writers, receipts, names, their numbers, tags, shards and cutoffs. [Some costs](#what-is-left) still grow with the state.

**Kind.** Outages and stalls.

**What happens.** With tens of thousands of writers, or millions of shards, lanes' states have hundreds of MB. Appends wait for such a state to be copied if a lane has fewer than `min_replicas` members left, and to be written if a disk is nearly full.

**How to avoid it.** Reuse writers' names, and use fast disks and links.

## How it showed

With default settings and no fault, after 80,000 writers had come and gone, or with 300 busy named writers, nodes were taken for silent and appends waited for seconds.
With 7,600 names on one lane, its state was over `MAX_FRAME_BYTES`, and no replica could join it.

## The cause

Each checkpoint, catch-up and new head sorted, encoded, decoded or cloned a lane's whole state on the protocol thread. Each failover caused more of them. The state was sent as one message.

## The fix

The large tables stay encoded, in pages that are shared. A name's numbers are packed. A state of over 1 MiB is sent in parts, and so are a `CommitInfo` and a holder's trim. [Entry 200](200-a-lanes-tables-are-paged.md) has the design. No limit, window or timeout changed.

These are three real nodes, built at optimisation level 1, on five cores that were also compiling:

| | Before | After |
|---|---|---|
| 80,000 writers, then two minutes of load | 721 lanes taken from "silent" nodes, and waits of 6.5 s | none, and 0.16 s |
| 286 names with 4,096 atomic appends on each lane, then a restart | not run again | none, and 0.30 s |
| 7,600 such names on one lane, then a restart and a wipe | not run again | both rejoined |
| 4,000 such names on one lane, then a restart | not run again | no wait over 0.1 s |

We also filled the tables in folders of 0.3.0 directly, upgraded and finalized, restarted one node and wiped another. No node was taken for silent, and both rejoined:

| The state, with its size at version 4 | Longest wait |
|---|---|
| 16 lanes of 81,000 writers, and 300 names with 4,096 uneven numbers: 220 MiB | 0.15 s |
| 16 lanes of 81,000 writers with 16 receipts each, and 65,536 names with 4 numbers: 278 MiB | 0.90 s |
| One lane of 7,600 names with 4,096 uneven numbers: 267 MiB | 0.14 s |
| One lane of 9,000 names whose numbers hardly pack: 316 MiB | 1.07 s |

## The tests

`crates/protocol/src/tests/full_state.rs` fills each table, and bounds the bytes that a clone, an encoding or a decoding must make afresh.
`a_new_head_and_a_new_follower_get_a_large_state_in_small_messages` bounds the messages, and loses and repeats parts. All of these failed without the fix. Mutant 561 puts the bug back.
`lanes_that_fill_together_do_not_forget_in_one_step` covers the passes over a table. The simulator also passed 300 seeds with pages and parts of a few hundred bytes or less, which its ordinary seeds never reach.
`tables_with_a_row_for_each_shard_are_little_work` and `a_former_member_learns_of_many_shards_cutoffs_in_small_messages` do the same for shards (mutants 781 and 782).
`a_region_whose_states_outgrew_a_message_in_0_3_0_recovers_once_it_is_finalized` runs a real controller at version 4, with messages limited to 2 MiB. It passed before, too.
Each new container is also tested against the plain one that it replaced, down to its bytes at version 4.

## The cost

- A lane's state has a new form at version 5, and there are two new messages. Folders of 0.3.0 open, and an upgrade can be rolled back until it is finalized.
- An append from a writer that is not among its lane's last 4,096, or fewer if they have many receipts, rewrites two pages on each replica. That has not been measured.
- A shard's row takes 24 bytes in a checkpoint or a manifest, where it took about 19.
- A lane now cuts its table back to `remembered` writers when it has an eighth to a quarter more, and not always a quarter.

## What is left

1. **A lane that is short of `min_replicas` waits for its new member's state, and a nearly full disk puts states in its log.** Otherwise neither [a checkpoint](332-states-beside-the-log.md) nor [a new member](420-a-new-member-fetches-first.md) holds up an append.
   Writers and receipts come to 18 MB a lane at most. Uneven numbers can come to 270 MB a lane or more, if all 65,536 names have 4,096. We did not run that. Tests: `open_bug_a_checkpoint_does_not_grow_with_…`.
2. **A few paths still handle a row for each shard.** A full catalogue gives a lane 640,000 rows in each such table, and we did not run that on real nodes. A region that joins after a trim is sent that trim as one message, of up to 15 MB,
   and logs it as one record. A trim's or an upload's record has a row for each shard that it changed. A node that is told of a newer trim compares it with its own, page by page, and row by row where the pages differ. None of these has a test.
3. **Until an upgrade is finalized,** a state is converted row by row, and sent whole. With full tables of writers, a restart cost a wait of 0.6 s and no node was taken for silent. But with 7,600 names on one lane, or 300 on each of 16, the restarted node
   could not rejoin, and nodes were taken for silent, until `sennit admin finalize`. The region was then healthy within 3 and 35 s. Version 4 has no message that could do better, though a node could convert a state over several steps.
4. **Some passes are bounded only by a constant or a setting,** for each lane: forgetting writers (`remembered`), shedding receipts, a new head's index of tags (`remembered_tags`), the 65,536 keys that are not yet in a run, and encoding the receipts of busy writers that have thousands each ([BUG-521](bug-521-each-append-decoded-thousands-of-receipts.md)).

## Review

An independent review found two faults of the fix, both now mended: [repeated parts multiplied](bug-520-repeated-parts-multiplied.md), and [large rows were opened and closed for each append](bug-521-each-append-decoded-thousands-of-receipts.md).
It found no wrong answer. Three real nodes with `remembered = 256` were taken from 0.3.0 to this version, with a step back, then finalized, through 12 kills and 3 wipes.
Of 99,137 atomic appends none was lost or doubled, and all 96,351 answers of `was_committed` were right. With 80,000 writers, no lane was taken from a node, and the longest wait was 0.36 s.
Of 337 more seeds with tiny pages and parts, one failed, because [a long catch-up never ends](bug-522-a-long-catch-up-never-ends.md). That is now fixed.

**A second review.** An independent review ran 268 seeds on a one-off build with pages of one row, and with nearly every `CommitInfo` and `TrimScanned` in parts. None failed.
It added `a_holder_sends_a_trim_of_many_shards_in_small_messages`, and saw mutants 781 and 380 caught. On real processes, the region was not stalled by full tables of writers, by 300 named writers on every lane, or by 7,600 on one.
