# Offsets come from a running total in each chunk

**The problem.** Kafka's clients do arithmetic on offsets. A trial gateway that packed stamps into offsets showed a lag of 30 as 498,216,202,676, and `kcat -o -10` gave one record.
A group's lag had the same need: it was found by reading, and 50,000 was printed as 8,389.

| Option | Why not, or why |
|---|---|
| Offsets packed from stamps | Tried, as above. |
| An index from offsets to stamps | Not built. It is a second structure that trims, packs, the bucket and restores would each have to keep. |
| Numbering entries as a region admits them | Not built. Remote records are stored as they came, and admission looks at no entry. |
| **A running total in each chunk's header** | One varint for each chunk. An offset is the sum of one count for each origin. |

**Quiet shards.** A shard's last chunk may be in the bucket, or trimmed. So the lane's state has every total. Local ones follow from its records. A head reads the headers of remote chunks, and logs
the changed totals each second. A region that joins late takes them from another region.

**From an offset to a place** is a search over one lane's records, which gallops back from the end, then over admissions, and then over stamps.

**Entries of 0.4.0.** Counting them would mean reading all history, the bucket included, at the upgrade. So they have no offsets, and a shard that still has any refuses a read from an offset.
Skipping them would have been silent. Such entries can arrive after counted ones, from a region that is upgraded later. We tried that by hand: the real 0.4.0 stored an entry in a split, both regions were upgraded, and the
link healed. Offsets that had been given stayed the same, and the shard began to refuse reads from them.

**What went wrong.**

- A checkpoint at format 5 drops the totals, while chunks already have them. Two scripts of an unfinalized upgrade broke N1 that way. A store must write format 6 from its first record.
- Three scripts that delete objects stopped losing anything. The extra records moved a boundary, and the records came back by repair, it seems from a bundle that straddled into the next object. Those scripts no longer compact.

The cost on the main job was not measured. Beside the varint, each replica updates a hash table once for each local chunk.
