//! Questions about one stream's committed records, and their answers.

use std::ops::Range;

use sennit_wire::{
    Damage, Epoch, Index, OpenReservation, Page, Record, Seek, Selection, Stream, StreamState,
};

/// No answer grows past this by more than one record, whatever was asked for.
const MAX_ANSWER_BYTES: u32 = 16 << 20;

/// Smaller chunks are copied into one fragment. Framing would copy them anyway, and each fragment costs both ends.
const JOIN_BELOW_BYTES: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub stream: Stream,
    pub seek: Seek,
    pub want: Want,
    /// The answer ends with the record that takes it to this size, or sooner. Zero asks for one.
    pub max_bytes: u32,
    /// A page also ends with the first record that closes this epoch.
    pub last_epoch: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Want {
    Chunks(Selection),
    /// Whole records, up to and including this one.
    Records {
        until: Index,
    },
    /// Whole records, with small ones [bundled](sennit_wire::bundle()) if there are many.
    Bundles,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It reaches the seek. If nothing is at or past that yet, it is an empty page through the tip.
    Page(Box<Page>),
    /// Consecutive, from the seek or the bundle that it falls in. Empty if there are none yet.
    Records(Vec<Record>),
    /// For chunks, an entry on a selected real shard above the seek was dropped. For records, the
    /// seek falls among those dropped.
    Trimmed,
    /// The seek may fall in a gap, or the data proved damaged, or too many reads are in flight.
    Missing,
    /// The seek falls among records whose loss is accepted.
    Lost(Damage),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    Now(Answer),
    /// [`Store::handle_done`](crate::Store::handle_done) will return the answer with this ticket.
    Later(Ticket),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

impl Query {
    pub(crate) fn limit_bytes(&self) -> usize {
        self.max_bytes.min(MAX_ANSWER_BYTES) as usize
    }

    /// The last record that is wanted.
    pub(crate) fn until(&self) -> Index {
        if let Want::Records { until } = self.want { until } else { Index::MAX }
    }

    /// Whether a page goes no further than a record that has closed this epoch.
    pub(crate) fn ends_at(&self, closed: Epoch) -> bool {
        self.last_epoch.is_some_and(|last| closed >= last)
    }

    /// Answers from consecutive records that begin at the seek. There must be at least one.
    pub(crate) fn answer_from<'a>(&self, records: impl Iterator<Item = &'a Record>) -> Answer {
        let mut size = 0;
        match &self.want {
            Want::Records { .. } | Want::Bundles => {
                let mut taken = Vec::new();
                for record in records.take_while(|record| record.first_index() <= self.until()) {
                    taken.push(record.clone());
                    size += record.bytes().len();
                    if size >= self.limit_bytes() {
                        break;
                    }
                }
                Answer::Records(taken)
            }
            Want::Chunks(selection) => {
                let (mut fragments, mut joined, mut last) = (Vec::new(), Vec::new(), None);
                for record in records {
                    let rest = (record.first_index() < self.seek.from).then(|| {
                        reached!("a page began inside a bundle");
                        record.entries_from(self.seek.from)
                    });
                    let wanted = rest.as_ref().unwrap_or(record);
                    select(wanted, selection, |range| {
                        size += range.len();
                        match selection {
                            Selection::Only(_) if range.len() < JOIN_BELOW_BYTES => {
                                joined.extend_from_slice(&wanted.bytes()[range]);
                            }
                            _ => {
                                fragments
                                    .extend((!joined.is_empty()).then(|| std::mem::take(&mut joined).into()));
                                fragments.push(wanted.bytes().slice(range));
                            }
                        }
                    });
                    last = Some(record.header());
                    if size >= self.limit_bytes() || self.ends_at(record.stream_state().closed) {
                        break;
                    }
                }
                let Some(last) = last else { return Answer::Missing };
                let mut page = page_through(&last.stream_state, &last.open_reservations, selection);
                fragments.extend((!joined.is_empty()).then(|| joined.into()));
                page.fragments = fragments;
                Answer::Page(page)
            }
        }
    }
}

pub(crate) fn page_through(
    through: &StreamState,
    open_reservations: &[OpenReservation],
    selection: &Selection,
) -> Box<Page> {
    let open_reservations = open_reservations
        .iter()
        .copied()
        .filter(|reservation| selection.contains(reservation.shard))
        .collect();
    Box::new(Page { through: *through, open_reservations, ..Page::default() })
}

/// Finds the selected chunks in a record's bytes, joining neighbours.
fn select(record: &Record, selection: &Selection, mut each: impl FnMut(Range<usize>)) {
    let mut stretch = record.chunks_at()..record.chunks_at();
    match selection {
        // Numbered shards sort first, so the first chunk tells whether there are any.
        Selection::All if record.chunks().next().is_some_and(|chunk| chunk.shard.is_numbered()) => {
            stretch.end = record.topics_at();
        }
        Selection::All => {}
        Selection::Only(shards) => {
            for chunk in record.find_chunks(shards) {
                if chunk.start == stretch.end {
                    stretch.end = chunk.end;
                } else if !stretch.is_empty() {
                    each(std::mem::replace(&mut stretch, chunk));
                } else {
                    stretch = chunk;
                }
            }
        }
    }
    if !stretch.is_empty() {
        each(stretch);
    }
}
