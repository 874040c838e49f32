//! Records whose chunks the head has compressed.

use sennit_storage::*;
use sennit_wire::*;

use crate::rig::*;

const ENTRY_BYTES: usize = 5000;

fn compressed(index: Index) -> Record {
    let (header, mut chunks) = (header(REMOTE, index), ChunksBuilder::compressing());
    let StreamState { position, clock, .. } = header.stream_state;
    for shard in [0, 2, 4] {
        chunks.add(Shard::from(shard), clock, None, payload(position, shard, ENTRY_BYTES));
    }
    Record::build(header, b"changes", &mut chunks)
}

fn filled(options: Options) -> Rig {
    let mut rig = Rig::new(options);
    for index in 1..=400 {
        rig.store.add(compressed(index));
        if index % 20 == 0 {
            rig.settle();
        }
    }
    rig
}

/// Returns the stored size of the pages.
fn replay_in_bounded_pages(rig: &mut Rig, selection: Selection, shards: usize) -> usize {
    const LIMIT: usize = 40_000;
    let (mut next, mut entries, mut stored_bytes) = (1, 0, 0);
    while next <= 400 {
        let page = rig.page(REMOTE, from(next), selection.clone(), LIMIT as u32);
        let saved_bytes: usize = page.fragments.iter().map(|fragment| saved_bytes_of(fragment)).sum();
        assert_eq!(page.plain_bytes(), page.bytes() + saved_bytes);
        assert!(page.plain_bytes() < LIMIT + 65_000, "{} bytes", page.plain_bytes());
        for chunk in page.fragments.iter().flat_map(|fragment| chunks(fragment)).map(Result::unwrap) {
            for entry in chunk.entries().map(Result::unwrap) {
                let position = header(REMOTE, entry.stamp.epoch().0).stream_state.position;
                assert!(entry.data[..] == payload(position, chunk.shard.0 as u32, ENTRY_BYTES));
                entries += 1;
            }
        }
        (next, stored_bytes) = (page.next_after(next), stored_bytes + page.bytes());
    }
    assert_eq!(entries, 400 * shards);
    stored_bytes
}

#[test]
fn pages_stay_compressed_and_are_limited_by_their_plain_size() {
    for cache_bytes in [0, 1 << 20] {
        let mut rig = filled(Options { cache_bytes, ..small() });
        let apart = Selection::Only(vec![Shard(0), Shard(4)]);
        for (selection, shards) in [(Selection::All, 3), (only(2), 1), (apart, 2)] {
            assert!(replay_in_bounded_pages(&mut rig, selection, shards) < 400 * shards * 100);
        }
    }
}

#[test]
fn a_pack_has_the_entries_of_compressed_chunks() {
    let mut rig = filled(compacting());
    rig.roll();
    (0..100).for_each(|_| rig.pass(10_000));
    assert!(!rig.files(".pack").is_empty());
    assert!(replay_in_bounded_pages(&mut rig, Selection::All, 3) > 400 * ENTRY_BYTES);
    replay_in_bounded_pages(&mut rig, only(2), 1);
}
