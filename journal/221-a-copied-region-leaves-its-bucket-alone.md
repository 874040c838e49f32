# A region that was copied or moved leaves its bucket alone

2027-01-08. Status: adopted. Code: `crates/protocol/src/control/bootstrap.rs`, `state/hard_state.rs`. The bug is [BUG-331](bug-331-a-region-destroyed-a-backup-newer-than-its-disks.md).

## The problem

A fresh copy of a stopped region took over its bucket, and the copy's retention could delete entries that only the bucket had. We had argued that it looks just like the region after a power cut.
That assumed that a node sees only its disk's bytes. A copy that exists beside the region is in other folders, or at other addresses.

## What a node remembers

| | Why, or why not |
|---|---|
| **Its address in the cluster file** | A block-level clone keeps everything else. |
| **Its data folder's inode and birth time** | A copy on a network of its own keeps the addresses. A rename changes neither. |
| The identity file's | Start-up writes that file again when it is damaged, and at an upgrade. |
| A host name or device number | Containers change them at each start, so a power cut would need an operator. |

## Who decides

The controller does, as it is formed, by a majority of the nodes that remember a location. One node that moves is a replaced machine. A copy of a single folder, started alone, is one of one.
A node saves its new location only with a map of a running controller. Otherwise a second restart would hide the move.

The map lists the buckets' URLs, and not just a flag. With a flag, a region with no bucket would be barred from its first one, and naming another bucket would need a second order, which could overtake the new settings.
With URLs, both just work. The price is that another spelling of the same URL counts as the operator's word.

## What is left

A block-level clone at the same addresses, while the region is silent, is the region by every sign there is. So is a copy of folders that 0.5 has never run on. Both are in [the promises' limits](../docs/PROMISES.md#object-storage).
The knock stays for the clone of a running region.

Moving a whole region at once needs one `mark-bucket`. Appends pay nothing.
