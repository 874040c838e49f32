//! One stream, as far as it has been handed to its subscribers. They are all at the same record.

use sennit_wire::{
    Anchor, Cutoffs, Epoch, FanOut, OpenReservation, Record, Selection, Stream, StreamState, watermark,
};

use crate::context::NodeContext;
use crate::messages::ConnectionId;

/// A remote stream with more than this that is not admitted is a backlog.
const MAX_UNADMITTED_RECORDS: u64 = 512;

pub(super) struct Source {
    pub stream: Stream,
    pub wanted: FanOut<ConnectionId>,
    pub subscribers: usize,
    pub through: StreamState,
    pub open_reservations: Vec<OpenReservation>,
    pub signature: Option<u64>,
}

/// The next record is not in memory, or is a backlog's, or has trimmed entries. Only a read can deal with that.
pub(super) struct Irregular;

impl Source {
    /// It begins where a read that has caught up would be: at the tip, or at the end of what is admitted.
    pub fn at_end(ctx: &NodeContext, stream: Stream) -> Option<Self> {
        let committed = ctx.committed(stream);
        let (mut through, mut open) = (committed.tip(), ctx.store.open_reservations_at_tip(stream)?);
        while let Some(admitted) = committed.admitted()
            && let Some(before) =
                through.position.index.checked_sub(1).and_then(|index| committed.recent(index))
            && before.stream_state().closed >= admitted
        {
            if before.is_bundle() || committed.tip().position.index - before.index() > MAX_UNADMITTED_RECORDS
            {
                return None;
            }
            (through, open) = (before.stream_state(), &before.header().open_reservations);
        }
        let (wanted, through, open_reservations) = (FanOut::default(), *through, open.to_vec());
        let mut source = Self { stream, wanted, subscribers: 0, through, open_reservations, signature: None };
        source.sign(ctx);
        Some(source)
    }

    /// Moves on to the next record, if there is one. A remote stream goes only as far as `admitted`.
    pub fn take_next(&mut self, ctx: &NodeContext, admitted: Epoch) -> Result<Option<Record>, Irregular> {
        let (committed, position) = (ctx.committed(self.stream), self.through.position);
        let is_remote = self.stream.origin != ctx.setup.origin;
        if is_remote && self.through.closed >= admitted {
            return Ok(None);
        } else if committed.tip().position == position {
            return if is_remote && committed.lacks_admitted() { Err(Irregular) } else { Ok(None) };
        }
        let record = committed.recent(position.index + 1).ok_or(Irregular)?;
        let follows = record.index() == position.index + 1 && record.header().previous == position.generation;
        if !follows || record.is_bundle() || self.is_trimmed(ctx.store.cutoffs(self.stream), record) {
            return Err(Irregular);
        }
        self.through = *record.stream_state();
        self.open_reservations.clone_from(&record.header().open_reservations);
        Ok(Some(record.clone()))
    }

    /// Whether a cutoff may be above an entry of the next record.
    fn is_trimmed(&self, cutoffs: &Cutoffs, record: &Record) -> bool {
        let after = watermark(self.through.clock, self.open_reservations.iter().copied());
        let mut topics = sennit_wire::chunks(&record.bytes()[record.topics_at()..]).flatten();
        cutoffs.is_any_above(&Selection::All, after)
            || cutoffs.version > 0 && topics.any(|chunk| cutoffs.of(chunk.shard) > after)
    }

    /// Those on the shards that a subscriber wants.
    pub fn open_reservations_of(&self, subscriber: ConnectionId) -> impl Iterator<Item = OpenReservation> {
        self.open_reservations.iter().copied().filter(move |it| self.wanted.wants(subscriber, it.shard))
    }

    pub fn sign(&mut self, ctx: &NodeContext) {
        if self.stream.origin == ctx.setup.origin {
            self.signature =
                ctx.sign_commit(Anchor { lane: self.stream.lane, position: self.through.position });
        }
    }
}
