# 656: Writing the log from the records

2027-01-10. Status: in use. Code: `crates/storage/src/placement.rs`, `job/write.rs` and `disk/file.rs`.

**The problem.** A direct write needs aligned memory, so the log's thread copied every byte into an aligned buffer. In a profile of 0.6.0 at 2 million appends a second,
that copy took 1.08 of the nine servers' 17.8 cores. The kernel's own write took 1.81, on tmpfs.

**The roofline.** On a device the processor need not touch a record at all: what remains is pinning its pages and one system call. On tmpfs one copy remains, the kernel's.

## The design

An item of padding goes before each record of 64 KiB or more, so that its offset in the file agrees with its address, modulo 4 KiB. The record's whole pages are then one slice of a `pwritev`.
Its two ends, the headers and all small items still go through the buffer. So the device sees whole pages going to whole blocks, as it always did.

- **Nothing depends on the agreement.** The job checks each address itself, and copies a record that does not agree.
- **Recovery passes over padding.** Its header is salted like any other, so a recycled file's old padding is not believed. Its body is written as zeros, so no old bytes stay there.
- **A checkpoint is never padded,** since start-up takes it for complete only if its items lie end to end.
- **Padding counts** as used space and as unsynced bytes, and not towards `retain_bytes`.
- **Older formats have no padding, and read as before.** A folder is labelled 8 before anything is written to it, so 0.6.0 refuses one that might have some.
- **Only a real node places by address.** By default a store does not pad. Simulations can pad one record in seven by its checksum, which is repeatable.

## Options

| Option | Result |
|---|---|
| Pad the file to suit the address, modulo 4 KiB | **Chosen.** It needs nothing from the allocator, the transport or the device. |
| The same modulo 512 bytes, as the prototype did | A quarter of the padding, and no CPU to speak of (below). It needs each device's alignment from `statx`, which kernels before 6.1 lack. And NVMe splits a write wherever its memory breaks inside a page, which would cover parts of 4 KiB sectors. That is reasoned, not measured: there was no NVMe here. |
| Align records in memory, and at fixed places in the file | Not built. Files would be repeatable. But every frame, builder and decompressor would have to align, and one that did not would lose the gain in silence. |
| Give up `O_DIRECT` | Not built. It only moves the copy into the kernel. |

## Numbers

The main job at 1.5 million a second, with three lanes on tmpfs. Three runs of each, in turn, on a quiet 32-core machine. This change is alone.

| | Server cores | Append p99, ms |
|---|---|---|
| Before | 10.44, 10.38, 10.80 | 12.4, 12.5, 13.4 |
| After | 10.10, 9.71, 10.26 (**5% less**) | 12.3, 12.1, 13.4 |

At 3 million a second, with the day's other changes, the disk threads' own copying is 0.12 cores, and the kernel's is 1.39.

On ext4 at 300,000 a second, all of the day's changes together took 5.34 cores against 5.41, with p99 12.5 against 12.2, in one run each. Few records there can have reached 64 KiB, so that says little of this change.
A small C program says more. It overwrote a file with batches of six records, and synced each. These are medians of five, in ms for each GB, on a busy Zen 5 machine.

| | Copied | In place, 512 bytes | In place, 4 KiB | Bytes written at 4 KiB, against copied |
|---|--:|--:|--:|--:|
| ext4, 250 KB records: CPU | 108 | 51 | **54** | +0.8% |
| and elapsed | 458 | 404 | 396 | |
| ext4, 66 KB records: CPU | 179 | 158 | 170 | +3% |
| and elapsed | 839 | 825 | 861 | |
| tmpfs, 250 KB, just written: CPU | 190 | 194 | 191 | +0.8% |
| tmpfs, 250 KB, cold: CPU | 196 | 196 | **240** | +0.8% |
| tmpfs, 66 KB, cold: CPU | 215 | 256 | **251** | +3% |

Single figures there vary by a fifth. So on a device the CPU halves for large records, and 64 KiB is about where the gain ends. **The price is padding:** 3% more bytes on average at 64 KiB, and under 1% from 200 KiB.
A disk that is at its limit of bandwidth loses that much.

## Wrong guesses

- **That the small program would show the gain on tmpfs.** It showed none, and a loss for cold records, while the main job on another machine gained 5%. The difference was not traced.
- **That any `pwritev` would do.** The first version used rustix's, which is a raw system call. The audit's power cuts record writes through a preloaded library, which would have missed every batch with a large record.
  A reviewer saw that by reading. With the old library, one cut left lanes with no whole replica. With the new one, five cuts of a whole region lost none of 1,276 acknowledged entries of 70 to 230 KB.
- **That a test of restarting covered the scan.** A planted bug that took padding for damage survived it, because its last segment happened to be empty.
- **That the prototype's writes had lost on the real disk.** The virtual disk itself slows to a third once its files pass about 8 GB, for any writer. Below that, with this change and the day's others, it took 500,000 a second with p99 12.

## Left

On tmpfs the kernel's copy is now nearly all of the cost. Two log threads on one file spin on its lock for 0.12 cores at 3 million a second.
