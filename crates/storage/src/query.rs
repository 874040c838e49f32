//! Questions about one stream's committed records, and their answers.

use std::ops::Range;

use sennit_wire::{
    Damage, Epoch, Fragments, Index, OpenReservation, Page, Record, Seek, Selection, Stream, StreamState,
};

/// No answer grows past this by more than one record, whatever was asked for.
const MAX_ANSWER_BYTES: u32 = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub stream: Stream,
    pub seek: Seek,
    pub want: Want,
    /// The answer ends with the record that takes it to this size, or sooner. Zero asks for one. A page counts its
    /// [plain size](Page::plain_bytes).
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
        match &self.want {
            Want::Records { .. } | Want::Bundles => {
                let (mut taken, mut size) = (Vec::new(), 0);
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
                let (mut fragments, mut last) = (Fragments::default(), None);
                for record in records {
                    let rest = (record.first_index() < self.seek.from).then(|| {
                        reached!("a page began inside a bundle");
                        record.entries_from(self.seek.from)
                    });
                    let wanted = rest.as_ref().unwrap_or(record);
                    select(wanted, selection, &mut fragments);
                    last = Some(record.header());
                    if fragments.plain_bytes() >= self.limit_bytes()
                        || self.ends_at(record.stream_state().closed)
                    {
                        break;
                    }
                }
                let Some(last) = last else { return Answer::Missing };
                let mut page = page_through(&last.stream_state, &last.open_reservations, selection);
                (page.fragments, page.saved_bytes) = fragments.take();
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

/// Adds a record's selected chunks, joining neighbours.
fn select(record: &Record, selection: &Selection, fragments: &mut Fragments) {
    let Selection::Only(shards) = selection else {
        let numbered = record.numbered_chunks();
        return fragments.add_whole(record.bytes().slice(numbered.clone()), record.saved_bytes_in(&numbered));
    };
    let mut add = |stretch: Range<usize>| {
        let saved_bytes = record.saved_bytes_in(&stretch);
        fragments.add(record.bytes(), stretch, saved_bytes);
    };
    let mut stretch = 0..0;
    for chunk in record.find_chunks(shards) {
        if chunk.start == stretch.end {
            stretch.end = chunk.end;
        } else {
            add(std::mem::replace(&mut stretch, chunk));
        }
    }
    add(stretch);
}
