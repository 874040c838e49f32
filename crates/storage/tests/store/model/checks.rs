//! What the store must never do, whatever has happened to it.

use sennit_storage::*;
use sennit_wire::*;

use super::truth::Truth;
use super::{Promise, World};
use crate::rig::IDENTITY;

impl World {
    fn truth(&self, stream: Stream) -> &Truth {
        self.truths.iter().find(|truth| truth.stream == stream).unwrap()
    }

    pub fn trim_index(&self, stream: Stream) -> Index {
        self.store.trim(stream).through.position.index
    }

    pub fn check_recovery(&mut self, recovered: &Recovered) {
        for truth in &self.truths {
            let (stream, tip) = (truth.stream, self.store.tip(truth.stream));
            assert_eq!(*tip, truth.stream_state(tip.position.index));
            assert!(self.trim_index(stream) <= tip.position.index);
            if let Some((holds, record)) =
                self.store.open_reservations_at_tip(stream).zip(truth.get(tip.position.index))
            {
                assert_eq!(holds, record.header().open_reservations);
            }
            if stream.origin == IDENTITY.origin {
                let lane = &recovered.lanes[&stream.lane];
                let state = lane.state.clone().map_or(0, |state| Position::from_bytes(state).unwrap().index);
                assert_eq!(lane.records, truth.records[state as usize..tip.position.index as usize]);
                assert!((tip.position.index..=truth.last()).contains(&lane.commit_seen));
                self.store.tail(stream.lane).fold(tip.position, |before, record| {
                    assert_eq!(
                        (record.index(), record.header().previous),
                        (before.index + 1, before.generation)
                    );
                    record.position()
                });
            }
        }
        for (_, promise) in self.promises.iter().filter(|_| !self.damaged) {
            assert!(self.is_kept(*promise, recovered), "{promise:?} was durable, and is lost");
        }
        self.check_trims();
    }

    fn is_kept(&self, promise: Promise, recovered: &Recovered) -> bool {
        let tip = |stream| self.store.tip(stream).position.index;
        match promise {
            Promise::Record(stream, Position { index, .. }) if index <= tip(stream) => {
                self.store.gaps(stream).all(|gap| !gap.contains(&index))
            }
            Promise::Record(stream, position) => self
                .store
                .tail(stream.lane)
                .any(|record| (record.header().stream, record.position()) == (stream, position)),
            Promise::Tip(stream, index) => tip(stream) >= index,
            Promise::Trim(stream, index) => self.trim_index(stream) >= index,
            Promise::Released(stream, index) => self.store.held(stream).all(|held| !held.contains(&index)),
            Promise::Note(number) => {
                recovered.hard_state.clone().is_some_and(|note| u64::from_bytes(note).unwrap() >= number)
            }
        }
    }

    /// A trim goes no further than the store was told, drops nothing unshipped, and owns up to every entry that it does drop.
    pub fn check_trims(&mut self) {
        for truth in &self.truths {
            let trim = self.store.trim(truth.stream);
            if trim.through.position.index == 0 {
                continue;
            }
            assert_eq!(trim.through, truth.stream_state(trim.through.position.index));
            assert!(trim.index() <= truth.trim.index());
            assert!(trim.through.newest_entry <= self.shipped[truth.stream.origin]);
            let before_last = truth.stream_state(trim.index() - 1);
            assert!(!truth.closes_epochs || before_last.closed < self.shipped[truth.stream.origin]);
            let dropped =
                truth.records[..trim.through.position.index as usize].iter().flat_map(Record::chunks);
            for chunk in dropped.filter(|chunk| chunk.shard != Shard::ADMISSIONS) {
                assert!(trim.dropped_above(&Selection::Only(vec![chunk.shard]), chunk.newest.just_before()));
            }
        }
    }

    pub fn check_answer(&self, query: &Query, answer: &Answer, had_gaps: bool) {
        let (truth, tip) = (self.truth(query.stream), self.store.tip(query.stream));
        let first = truth.records.partition_point(|record| !query.seek.is_reached_by(record.stream_state()));
        let (wanted, first) = (&truth.records[first..], first as u64 + 1);
        let trimmed = self.trim_index(query.stream);
        match (answer, &query.want) {
            (Answer::Missing, _) => assert!(had_gaps || self.damaged, "{query:?} found nothing"),
            (Answer::Trimmed, _) => assert!(first <= trimmed),
            _ if self.has_bundles => self.check_bundled_answer(truth, query, answer),
            (Answer::Records(records), Want::Records { until }) => {
                assert!(wanted.starts_with(records));
                assert_eq!(records.is_empty(), first > tip.position.index.min(*until));
                assert!(records.last().is_none_or(|last| last.index() <= tip.position.index.min(*until)));
                assert!(query.max_bytes > 0 || records.len() <= 1);
            }
            (Answer::Page(page), Want::Chunks(selection)) => {
                let through = page.through.position.index;
                assert_eq!(page.through, truth.stream_state(through));
                assert!(through <= tip.position.index && page.at_end == (through == tip.position.index));
                assert!(page.at_end || query.seek.is_reached_by(&page.through), "a page must make progress");
                assert!(query.max_bytes > 0 || through <= first.max(trimmed + 1));
                let holds =
                    truth.get(through).into_iter().flat_map(|record| &record.header().open_reservations);
                assert!(
                    page.open_reservations.iter().eq(holds.filter(|hold| selection.contains(hold.shard)))
                );
                let deps = (first <= trimmed).then(|| truth.stream_state(trimmed).deps);
                assert_eq!(page.trimmed_deps, deps);

                let is_selected = |chunk: &ShardChunk| selection.contains(chunk.shard);
                let (lost, kept) =
                    wanted.split_at(wanted.partition_point(|record| record.index() <= trimmed));
                let lost = lost.iter().flat_map(Record::chunks).filter(is_selected);
                assert_eq!(lost.filter(|chunk| chunk.shard != Shard::ADMISSIONS).count(), 0, "a silent skip");
                let kept =
                    kept.iter().take_while(|record| record.index() <= through).flat_map(Record::chunks);
                let found = page.fragments.iter().flat_map(|fragment| chunks(fragment)).map(Result::unwrap);
                let found = found.filter(|chunk| *selection != Selection::All || is_selected(chunk));
                assert!(found.map(|chunk| chunk.bytes).eq(kept.filter(is_selected).map(|chunk| chunk.bytes)));
            }
            _ => panic!("{answer:?} does not answer {query:?}"),
        }
    }
}
