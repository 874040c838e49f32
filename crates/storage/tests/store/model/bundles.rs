//! The same world with bundles in it: copied, packed and filled in, over whatever is there already.

use std::ops::RangeInclusive;

use sennit_storage::*;
use sennit_wire::*;

use super::truth::Truth;
use super::{Promise, World};
use crate::rig::REMOTE;

impl World {
    /// Some records around `index`, as a peer would bundle them.
    fn bundles_around(&mut self, which: usize, index: Index) -> Vec<Record> {
        let truth = &self.truths[which];
        let first = index.saturating_sub(self.random.u64(..20)).max(1);
        let last = truth.last().min(index + self.random.u64(..20));
        if first <= last { bundle(truth.slice(first..=last)) } else { Vec::new() }
    }

    pub fn step_with_bundles(&mut self) {
        let which = self.random.usize(..3);
        let stream = self.truths[which].stream;
        let tip = self.store.tip(stream).position.index;
        match self.random.u8(..20) {
            0 if stream == REMOTE => {
                self.truths[which].grow_to(tip + self.random.u64(..20), &mut self.random);
                self.add_bundles(which, tip + 1);
            }
            0 | 1 => {
                let bundles = self.bundles_around(which, tip).into_iter().filter(Record::is_bundle);
                bundles.filter(|_| stream != REMOTE).for_each(|bundle| self.store.repack(bundle));
            }
            2 | 3 => {
                let gaps: Vec<_> = self.store.gaps(stream).collect();
                if let Some(gap) = self.random.choice(gaps) {
                    let index = self.random.u64(gap);
                    self.add_bundles(which, index);
                }
            }
            4 => {
                let query = self.truths[which].invent_query(&mut self.random);
                self.put(Query { want: Want::Bundles, ..query });
            }
            _ => self.step(),
        }
    }

    fn add_bundles(&mut self, which: usize, index: Index) {
        for record in self.bundles_around(which, index) {
            let stream = record.header().stream;
            self.forget_releases(&record);
            self.store.add(record.clone());
            if record.index() <= self.store.tip(stream).position.index {
                for index in record.header().indexes() {
                    self.promise(Promise::Record(stream, self.truths[which].stream_state(index).position));
                }
            }
        }
    }

    /// An answer may begin before its seek, and after a crash end beyond the tip, but only inside a
    /// bundle. A page never has an entry from before the index that was sought.
    pub fn check_bundled_answer(&self, truth: &Truth, query: &Query, answer: &Answer) {
        let first =
            truth.records.partition_point(|it| !query.seek.is_reached_by(it.stream_state())) as Index + 1;
        let (tip, trimmed) = (self.store.tip(query.stream).position.index, self.trim_index(query.stream));
        match (answer, &query.want) {
            (Answer::Records(records), Want::Records { .. } | Want::Bundles) => {
                let until = if let Want::Records { until } = query.want { until } else { Index::MAX };
                assert!(!records.is_empty() || first > tip.min(until));
                assert!(records.first().is_none_or(|record| record.header().indexes().contains(&first)));
                assert!(records.is_sorted_by(|one, next| one.index() + 1 == next.first_index()));
                for record in records {
                    match truth.slice(record.header().indexes()) {
                        [single] => assert_eq!(single, record),
                        several => assert_eq!(Record::join(several), *record),
                    }
                }
            }
            (Answer::Page(page), Want::Chunks(selection)) => {
                let through = page.through.position.index;
                let is_last_epoch = query.last_epoch.is_some_and(|last| page.through.closed >= last);
                assert_eq!(
                    (page.through, page.at_end),
                    (truth.stream_state(through), through >= tip || is_last_epoch)
                );
                assert!(page.at_end || query.seek.is_reached_by(&page.through), "a page must make progress");
                let holds =
                    truth.get(through).into_iter().flat_map(|record| &record.header().open_reservations);
                assert!(
                    page.open_reservations.iter().eq(holds.filter(|hold| selection.contains(hold.shard)))
                );
                assert_eq!(page.trimmed_deps, (first <= trimmed).then(|| truth.stream_state(trimmed).deps));

                let is_real = |(shard, ..): &Entry| *shard != Shard::ADMISSIONS;
                let among = |range| entries(truth.slice(range).iter().flat_map(Record::chunks), selection);
                assert!(!among(first..=trimmed).iter().any(is_real), "a silent skip");
                let found = page.fragments.iter().flat_map(|fragment| chunks(fragment)).map(Result::unwrap);
                let (found, allowed) = (entries(found, selection), among(query.seek.from.max(1)..=through));
                let due = among(first.max(trimmed + 1)..=through);
                assert!(due.iter().all(|entry| found.contains(entry)), "a silent skip by {query:?}");
                assert!(found.iter().all(|entry| !is_real(entry) || allowed.contains(entry)), "a repeat");
                assert!(found.is_sorted_by(|one, next| one < next), "an entry came twice");
            }
            _ => panic!("{answer:?} does not answer {query:?}"),
        }
    }
}

type Entry = (Shard, Stamp, Vec<u8>);

fn entries<'a>(chunks: impl Iterator<Item = ShardChunk<'a>>, selection: &Selection) -> Vec<Entry> {
    let of = |chunk: ShardChunk<'a>| {
        chunk.entries().map(Result::unwrap).map(move |it| (chunk.shard, it.stamp, it.data.to_vec()))
    };
    let mut entries: Vec<_> = chunks.filter(|chunk| selection.contains(chunk.shard)).flat_map(of).collect();
    entries.sort();
    entries
}

impl Truth {
    fn slice(&self, range: RangeInclusive<Index>) -> &[Record] {
        self.records.get(*range.start() as usize - 1..*range.end() as usize).unwrap_or_default()
    }
}
