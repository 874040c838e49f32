//! O16: the origin sends [gap records](sennit_wire::Gap) in place of an accepted loss that another region has yet to get.
//!
//! Nobody knows what the lost records held, so these are made from the records on either side, and err on the safe side:
//!
//! | What was lost | What stands for it |
//! |---|---|
//! | Entries | A gap in each shard that has had any entry since the record before |
//! | Admissions | One that comes as early as any could have, and depends on all that the next record does |
//! | Definitions of topics, and splits | The whole catalogue |

use sennit_storage::{Answer, Query, Store, Want};
use sennit_wire::{
    ChunksBuilder, Damage, Epoch, Gap, Header, Index, MAX_BUNDLED_RECORDS, OpenReservation, Position, Record,
    Seek, Shard, Stamp, StreamState, Wire, watermark,
};

use crate::context::NodeContext;
use crate::state::{ErasureEntry, LaneState, SplitEntry};

/// Bounds the work that one pull causes. The next goes on from there.
const MAX_GAP_RECORDS: usize = 16;

/// Reads the records on either side of a loss.
pub(crate) struct GapFiller {
    pub loss: Damage,
    /// The stream as of the record before, and its watermark then.
    before: Option<(StreamState, Stamp)>,
    next: Option<Record>,
}

impl GapFiller {
    pub fn new(store: &Store, loss: Damage) -> Self {
        // A trim does not say which reservations were open.
        let trim = Some(store.trim(loss.stream)).filter(|trim| trim.index() + 1 >= loss.first);
        Self { loss, before: trim.map(|trim| (trim.through, Stamp::ZERO)), next: None }
    }

    /// The record that it needs next, if any.
    pub fn wanted(&self) -> Option<Index> {
        match (&self.before, &self.next) {
            (None, _) => Some(self.loss.first - 1),
            (_, None) => Some(self.loss.last + 1),
            _ => None,
        }
    }

    pub fn query(&self) -> Option<Query> {
        let (stream, from) = (self.loss.stream, self.wanted()?);
        let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until: from });
        Some(Query { stream, seek, want, max_bytes: 0, last_epoch: None })
    }

    /// Returns whether that was the record. If not, it is requested from the other nodes, for the next attempt.
    pub fn take(&mut self, ctx: &mut NodeContext, answer: Answer) -> bool {
        let wanted = self.wanted();
        self.keep(answer);
        let lacking = self.wanted().filter(|it| Some(*it) == wanted);
        if let Some(index) = lacking {
            ctx.known.ranges.request(ctx.now, self.loss.stream, index..=index);
        }
        lacking.is_none()
    }

    /// A record that reaches into the loss shows that it is about to be repaired.
    fn keep(&mut self, answer: Answer) {
        let Answer::Records(records) = answer else { return };
        match (records.into_iter().next(), self.before) {
            (Some(record), None) if record.index() + 1 == self.loss.first => {
                let Header { stream_state, open_reservations, .. } = record.header();
                let after = watermark(stream_state.clock, open_reservations.iter().copied());
                self.before = Some((*stream_state, after));
            }
            (Some(record), Some(_)) => self.next = record.tail_from(self.loss.last + 1),
            _ => {}
        }
    }

    /// Gap records from `from` on, once it has all that it needs.
    pub fn fill(&self, ctx: &NodeContext, state: &LaneState, from: Index) -> Option<Vec<Record>> {
        let store = &ctx.store;
        let (Self { loss, .. }, (before, after), next) = (self, self.before?, self.next.as_ref()?);
        let (end, open_reservations) = state_before(next, &before);
        let generation_at = |index| match index {
            _ if index < loss.first => before.position.generation,
            _ if index == loss.last => next.header().previous,
            _ => state.generation_history.generation_at(index).unwrap_or(before.position.generation),
        };
        let header = |index| Header {
            stream: loss.stream,
            stream_state: StreamState {
                position: Position { generation: generation_at(index), index },
                // No epoch is admitted until its whole gap is there.
                closed: if index == loss.last { end.closed } else { before.closed },
                ..end
            },
            previous: generation_at(index - 1),
            open_reservations: open_reservations.clone(),
            ..Header::default()
        };
        let shards = if loss.last <= store.archived(loss.stream) {
            let shards = store.archive(loss.stream)?.newest_entries();
            Vec::from_iter(shards.filter(|(shard, newest)| !shard.is_reserved() && *newest > after))
        } else {
            // Nothing says which shards had entries in records that were never uploaded.
            let (layout, lane) = (ctx.setup.layout, loss.stream.lane);
            let of_topics = state.shard_counts.shards().filter(|shard| layout.has_held(lane, *shard));
            Vec::from_iter(layout.shards_of(lane).chain(of_topics).map(|shard| (shard, end.clock)))
        };
        let definitions = state.catalogue.topics.values().map(|it| it.definition.to_bytes());
        let is_epoch_lane = loss.stream.lane == ctx.setup.layout.epoch_lane();
        let splits = state.splits.iter().filter(|it| is_epoch_lane && it.origin == loss.stream.origin);
        let splits = splits.map(|split| SplitEntry(split).to_entry());
        let erasures = ErasureEntry::all_of(&state.erasures.ordered());
        let mut catalogue =
            Some(definitions.chain(state.name_owners.entries()).chain(splits).chain(erasures));
        let gap_record = |first: Index| {
            let (last, mut marks) =
                (loss.last.min(first + MAX_BUNDLED_RECORDS as u64 - 1), ChunksBuilder::default());
            for (shard, newest) in &shards {
                marks.add_gap(*shard, end.clock.min(*newest), end.latest_ms(), Gap { loss: *loss, after });
            }
            let opening =
                Stamp::new(Epoch(before.clock.epoch().0 + 1), 0, loss.stream.lane, loss.stream.origin);
            marks.add_lost_admissions(opening.min(end.clock), end.deps, *loss);
            for entry in catalogue.take().into_iter().flatten() {
                marks.add(Shard::CATALOGUE, end.clock, None, entry);
            }
            let empty =
                (first..last).map(|index| Record::build(header(index), &[], &mut ChunksBuilder::default()));
            let records = Vec::from_iter(empty.chain([Record::build(header(last), &[], &mut marks)]));
            if let [record] = &records[..] { record.clone() } else { Record::join(&records) }
        };
        let firsts = (from.max(loss.first)..=loss.last).step_by(MAX_BUNDLED_RECORDS);
        Some(firsts.take(MAX_GAP_RECORDS).map(gap_record).collect())
    }
}

/// A state that the stream could have had just before this record, with a clock above every earlier entry's stamp.
/// `earlier` is any state from before.
fn state_before(next: &Record, earlier: &StreamState) -> (StreamState, Vec<OpenReservation>) {
    let entries =
        || next.chunks().flat_map(|chunk| chunk.entries().flatten().map(move |it| (chunk.shard, it)));
    let end = *next.stream_state();
    let clock = next.clock_before().max(earlier.clock);
    let lowest = entries().map(|(_, it)| it.stamp).fold(clock, Stamp::min);
    let closed = end.closed.min(Epoch(lowest.epoch().0.saturating_sub(1))).max(earlier.closed);

    let ended = entries().filter(|(_, it)| it.stamp <= clock).map(|(shard, it)| {
        let reservation = it.atomic.map(|atomic| atomic.reservation).filter(|it| *it > Stamp::ZERO);
        OpenReservation { stamp: reservation.unwrap_or(Stamp::MAX).min(it.stamp.just_before()), shard }
    });
    let still_open = next.header().open_reservations.iter().copied().filter(|it| it.stamp < clock);
    let mut open = Vec::from_iter(ended.chain(still_open));
    open.sort_by_key(|it| (it.shard, it.stamp));
    open.dedup_by_key(|it| it.shard);
    open.sort();
    let newest_entry = end.newest_entry.min(clock.epoch());
    (StreamState { clock, closed, newest_entry, entries: earlier.entries, ..end }, open)
}
