//! Reading one stream in pages. The client merges streams; a server only finds chunks.

use bytes::Bytes;

use crate::{
    EpochVector, Index, KeyFilter, Layout, NodeId, OpenReservation, Position, Shard, Stamp, Stream,
    StreamState, Wire, watermark,
};

/// Where in a stream to begin: at the first record that meets all three conditions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct Seek {
    /// Its index is at least this.
    pub from: Index,
    /// Its clock is above this. The reader has, or does not want, every entry at or below it.
    pub after: Stamp,
    /// It depends on at least this epoch of *some* origin named here, if any is named. This lets a
    /// reader of [`Shard::ADMISSIONS`] leap over those that admit nothing that it waits for.
    pub depending_on: EpochVector,
}

impl Seek {
    /// Whether the record that `stream_state` describes is at or past the beginning.
    pub fn is_reached_by(&self, stream_state: &StreamState) -> bool {
        let mut wanted = self.depending_on.iter().peekable();
        stream_state.position.index >= self.from
            && stream_state.clock > self.after
            && (wanted.peek().is_none() || wanted.any(|(origin, epoch)| stream_state.deps[origin] >= epoch))
    }
}

/// Which chunks to return.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub enum Selection {
    /// Every numbered shard of the lane. A page may carry admissions as well, to save cutting them out.
    All,
    /// These shards, ascending.
    Only(Vec<Shard>),
}

impl Selection {
    pub const NONE: Self = Self::Only(Vec::new());

    /// The most shards of topics that one selection may name.
    pub const MAX_TOPIC_SHARDS: usize = 1 << 14;

    /// Whether it is ascending, and no longer than a lane's numbered shards, its admissions and some topics.
    pub fn fits(&self, layout: Layout) -> bool {
        let Self::Only(shards) = self else { return true };
        let narrow = shards.partition_point(|shard| *shard <= Shard::ADMISSIONS);
        narrow <= layout.max_lane_shards() + 1
            && shards.len() - narrow <= Self::MAX_TOPIC_SHARDS
            && shards.is_sorted_by(|a, b| a < b)
    }

    /// The shards that it names one by one.
    pub fn listed(&self) -> &[Shard] {
        if let Self::Only(shards) = self { shards } else { &[] }
    }

    pub fn contains(&self, shard: Shard) -> bool {
        match self {
            Self::All => shard.is_numbered(),
            Self::Only(shards) => shards.binary_search(&shard).is_ok(),
        }
    }
}

/// Identifies a read. A newer read from the same cursor replaces an older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct ReadId {
    pub cursor: u64,
    pub serial: u64,
}

/// Asks any replica for committed chunks. The replica waits until it has some, or until the
/// selection's watermark reaches `need`, or for about two seconds, and then answers.
///
/// Of a remote stream it sends only what the region has admitted, or what `need` calls for.
///
/// With a window, further pages follow unasked for those two seconds. The same read again, with the
/// same `id`, *renews* it: its seek confirms the pages before, and its `need` and sizes take over.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Read {
    pub id: ReadId,
    pub stream: Stream,
    pub selection: Selection,
    /// The replica [narrows](KeyFilter::narrow) each page to these.
    pub keys: KeyFilter,
    pub seek: Seek,
    /// The furthest record of the stream that the reader has been sent, or zero.
    pub seen: Position,
    /// Zero asks for an answer at once, and [`Stamp::MAX`] for entries only.
    pub need: Stamp,
    /// The read is over with the first page whose watermark reaches this, and no page goes far beyond it. In a remote
    /// stream it must be admitted. [`Stamp::MAX`] is no end.
    pub until: Stamp,
    /// A page ends with the record that takes it to this size. Zero asks for one record or bundle.
    pub max_bytes: u32,
    /// Pages follow while less than this is unconfirmed. Zero asks for one page.
    pub window_bytes: u32,
    /// The reader has been at the stream's end. Otherwise what it needs from the disk is background work.
    pub is_tailing: bool,
}

impl Read {
    /// No more pages than this are unconfirmed, however small they are.
    pub const WINDOW_PAGES: usize = 32;
}

/// The selected chunks of consecutive records, from the seek up to and including `through`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Page {
    /// The seek's index for a read's first page, and after that where the page before left off.
    pub from: Index,
    /// The last record that was covered or sought past. It is behind the seek if the replica is.
    pub through: StreamState,
    /// The open reservations on selected shards after that record, oldest first.
    pub open_reservations: Vec<OpenReservation>,
    /// Each fragment is some whole chunks, end to end, in no promised order.
    pub fragments: Vec<Bytes>,
    /// How much they grow as their chunks are expanded.
    pub saved_bytes: u64,
    /// The plain size of what a [filter](Read::keys) has left out.
    pub omitted_bytes: u32,
    /// If the seek fell among trimmed records, the dependencies of the last of them.
    pub trimmed_deps: Option<EpochVector>,
    /// Whether the replica had nothing further that the region has admitted, and that the read wants.
    pub at_end: bool,
    /// The replica has several readers of these shards, and asks them to spread over the lane's replicas.
    pub is_crowded: bool,
    /// How long the replica held it back to share a write. Asking for the next any sooner is of no use.
    pub lingered_us: u32,
    /// For a local page with entries. With its last record, it makes a [`SignedCommit`](crate::SignedCommit).
    pub signature: Option<u64>,
}

impl Page {
    pub fn bytes(&self) -> usize {
        self.fragments.iter().map(Bytes::len).sum()
    }

    /// Its size once its chunks are expanded. Windows and limits count this, so that they bound a reader's memory.
    /// It includes what a filter has left out, so they bound the replica's work too.
    pub fn plain_bytes(&self) -> usize {
        crate::compression::plain_bytes(self.bytes(), self.saved_bytes) + self.omitted_bytes as usize
    }

    /// The stamp at or below which the selection gains no entries after this page.
    pub fn watermark(&self) -> Stamp {
        watermark(self.through.clock, self.open_reservations.iter().copied())
    }

    /// Where to go on, for a reader that was at `from`.
    pub fn next_after(&self, from: Index) -> Index {
        from.max(self.through.position.index.saturating_add(1))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum ReadAnswer {
    Page(Box<Page>),
    /// Retention dropped an entry on a selected real shard, stamped above `seek.after`. This is the
    /// last record dropped, with the stamp of the newest such entry in place of its clock.
    Trimmed(Box<StreamState>),
    /// This node does not have those records, or not yet. Ask another replica.
    Elsewhere,
    /// The token does not grant these shards, or the selection does not [fit](Selection::fits).
    Forbidden,
    /// The lane has lost the record at [`Read::seen`], and has gone on without it.
    RolledBack,
    /// The read needs records of which no region has an intact copy.
    Damaged {
        loss: Damage,
        /// Otherwise this region's operator must still accept the loss, or bring back a copy.
        is_final: bool,
    },
    /// This node does not have those records, and these nodes do.
    HeldBy(Vec<NodeId>),
    /// The next page is large, or follows large ones. It is on its way, so to ask again would only fill the link.
    Delayed,
    /// The read waits behind others for this node's disk.
    Queued,
    /// The read still waits, and others ahead of it have been served since its reader was last told.
    Nearer,
}

impl ReadAnswer {
    /// Whether it only says that the next page will be late. It may overtake pages.
    pub fn is_warning(&self) -> bool {
        matches!(self, Self::Delayed | Self::Queued | Self::Nearer)
    }
}

/// Consecutive records that every node which might hold them has said that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Damage {
    pub stream: Stream,
    pub first: Index,
    pub last: Index,
}
