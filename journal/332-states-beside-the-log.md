# A checkpoint's large states are written beside the log

2027-01-08. Status: adopted. Code: `crates/storage/src/store/state_files.rs`. The bug is [BUG-361](bug-361-a-full-lane-state-stalls-the-region.md).

A checkpoint is one write of the log, and had every lane's state in it. With 278 MiB of states, appends waited 0.9 s.

| Option | For and against |
|---|---|
| Write the pages first, and put only those that changed meanwhile in the checkpoint | Every checkpoint would be whole at once. But each append by a quiet writer rewrites two pages, so under load nearly all change within the second. Not built. |
| **Write the checkpoint first, with only the states' places, and the file afterwards** | Chosen. Start-up already goes back from a damaged checkpoint to the one before, and an unfinished file is the same case. |

The file is written and synced a MiB at a time. Until it is whole, the store keeps the earlier checkpoints, and begins no other.
States stay in the log if they are under a 256th of a segment, if space is short, and in the first checkpoint after a start. The simulator's segments are small, so its seeds use these files all the time.

With a state of 5 MiB, a record that follows a checkpoint is durable after under 64 KiB of writes, where it waited for all 5 MiB.

[420](420-a-new-member-fetches-first.md) does the same for a member that joins a lane.
