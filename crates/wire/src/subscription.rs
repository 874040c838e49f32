//! A subscription: all that one client follows at one node, as in Kafka's incremental fetch sessions (KIP-227).
//!
//! The client says which shards it has begun or ceased to want. The node sends each new chunk once, in an [`Update`] that
//! also has the region's admissions. A stream with nothing new for the client takes a few bytes if it is local, and none if
//! it is remote. Both directions are numbered, and a gap in either ends the subscription.
//!
//! It only ever saves work. It carries nothing but new, ordinary records from memory, and the node ends a stream at the
//! first sign of anything else. Each reader then goes on with a [`Read`](crate::Read) of its own.

use crate::{
    Epoch, EpochVector, Fragment, Index, Lane, OpenReservation, Selection, Stamp, Stream, StreamState, Wire,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Subscribe {
    /// A higher one replaces the connection's subscription.
    pub id: u64,
    /// It counts the subscription's requests from 1.
    pub serial: u64,
    pub changes: Vec<(Stream, SubscriptionChange)>,
    /// How many [plain bytes](Update::plain_bytes) of fragments the client has received in this subscription.
    pub received_bytes: u64,
    /// A shard is dropped if its chunk would take the node more than this beyond those.
    pub window_bytes: u32,
    /// For this long, updates are wanted even without entries. Unless it is zero and nothing changes, one is sure to follow.
    pub watch_ms: u16,
}

impl Subscribe {
    pub const MAX_WINDOW_BYTES: u32 = 8 << 20;
    pub const MAX_WATCH_MS: u16 = 640;
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum SubscriptionChange {
    /// These shards' chunks are sent from some record on, which the next update names.
    Add(Selection),
    Remove(Selection),
    /// Forgets the stream.
    End,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Update {
    pub id: u64,
    /// It counts the subscription's updates from 1.
    pub number: u64,
    /// The serial of the last request that the node has applied.
    pub applied: u64,
    /// The streams that the node has forgotten since the last update. Any of them in `streams` were added again.
    pub ended: Vec<Stream>,
    /// What the node has ceased to send, since a chunk did not fit the window. This update may lack some of its chunks.
    pub overrun: Vec<(Stream, Selection)>,
    /// The streams that have entries, new shards, or a new generation or fence. So that the client has seen all that the
    /// [quiet](Self::quiet) ones have, one of these has a clock as high as any of theirs.
    pub streams: Vec<StreamUpdate>,
    /// The other local streams that have grown.
    pub quiet: Vec<QuietLane>,
    /// Every wanted entry of these remote epochs has been sent, except in the streams that are `behind`.
    pub sent_through: EpochVector,
    pub behind: Vec<Stream>,
    pub admissions: Option<Admissions>,
    /// Some of the entries so far wait for a lane's watermark, so another update will follow unasked.
    pub is_followed: bool,
    /// How long the node now leaves between updates. Pressing it any sooner is of no use.
    pub spacing_us: u32,
    /// The node has many subscribers, and asks them to spread over their lanes' replicas.
    pub is_crowded: bool,
}

impl Update {
    pub fn bytes(&self) -> usize {
        self.streams.iter().flat_map(|stream| &stream.fragments).map(|fragment| fragment.len()).sum()
    }

    /// Its size once its chunks are expanded.
    pub fn plain_bytes(&self) -> usize {
        let saved_bytes = self.streams.iter().map(|stream| stream.saved_bytes).fold(0, u64::saturating_add);
        crate::compression::plain_bytes(self.bytes(), saved_bytes)
    }

    pub fn fragments_mut(&mut self) -> impl Iterator<Item = &mut Fragment> {
        self.streams.iter_mut().flat_map(|stream| &mut stream.fragments)
    }
}

/// The wanted chunks of the records after the stream's last update, through this one. The fields are as in a [`Page`](crate::Page).
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct StreamUpdate {
    pub stream: Stream,
    pub through: StreamState,
    pub open_reservations: Vec<OpenReservation>,
    pub signature: Option<u64>,
    pub fragments: Vec<Fragment>,
    pub saved_bytes: u64,
}

/// A local stream has reached this record, with no chunk or open reservation on the wanted shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct QuietLane {
    pub lane: Lane,
    pub index: Index,
    pub clock: Stamp,
}

/// Every admission that a region made in some consecutive epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Admissions {
    /// The epoch before the first of them, and what had been admitted by then.
    pub after: (Epoch, EpochVector),
    pub through: Epoch,
    /// Ascending.
    pub list: Vec<(Epoch, EpochVector)>,
}

impl Admissions {
    /// None, from a local record on.
    pub fn starting_at(record: &StreamState) -> Self {
        Self { after: (record.clock.epoch(), record.deps), through: record.clock.epoch(), list: Vec::new() }
    }

    /// All that has been admitted.
    pub fn deps(&self) -> &EpochVector {
        &self.list.last().unwrap_or(&self.after).1
    }

    pub fn later_than(&self, epoch: Epoch) -> &[(Epoch, EpochVector)] {
        &self.list[self.list.partition_point(|(admitting, _)| *admitting <= epoch)..]
    }

    /// The part after `epoch`, or only the last `most` admissions of that.
    pub fn tail(&self, epoch: Epoch, most: usize) -> Self {
        let (earlier, list) = self.list.split_at(self.list.len() - self.later_than(epoch).len().min(most));
        Self { after: *earlier.last().unwrap_or(&self.after), through: self.through, list: list.to_vec() }
    }

    /// Goes on to the end of `other`. If there is a gap between them, it forgets what came before that.
    pub fn extend(&mut self, other: Self) {
        if other.after.0 > self.through {
            *self = other;
        } else if other.through > self.through {
            self.list.extend_from_slice(other.later_than(self.through));
            self.through = other.through;
        }
    }

    /// Keeps at least the last `count`, and at most twice as many.
    pub fn keep_last(&mut self, count: usize) {
        if self.list.len() > 2 * count {
            *self = self.tail(Epoch(0), count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Origin;

    fn admission(epoch: u64) -> (Epoch, EpochVector) {
        let mut deps = EpochVector::default();
        deps[Origin(1)] = Epoch(100 + epoch);
        (Epoch(epoch), deps)
    }

    #[test]
    fn admissions_are_joined_only_where_none_can_be_missing() {
        let all =
            Admissions { after: admission(1), through: Epoch(9), list: [2, 4, 6, 8].map(admission).into() };
        let early = Admissions { through: Epoch(5), list: [2, 4].map(admission).into(), ..all.clone() };
        let extended = |most| {
            let mut known = early.clone();
            known.extend(all.tail(early.through, most));
            known
        };
        assert_eq!(extended(2), all);
        assert_eq!(
            extended(1),
            Admissions { after: admission(6), through: Epoch(9), list: vec![admission(8)] }
        );
    }
}
