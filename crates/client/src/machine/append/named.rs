//! Opening a named writer: fencing its earlier incarnations, and learning what they committed.

use std::collections::BTreeMap;

use sennit_wire::{Lane, Layout, Request, Response, Shard, Shards, WriterId, WriterState};

use super::key;
use crate::WriterError;
use crate::machine::calls::{CallId, Target};
use crate::machine::{OpContext, Operation, SessionState};

/// Rivals that each take the other for themselves would otherwise begin again for ever.
const MAX_FRESH_STARTS: u32 = 2;

/// A named writer that every lane has fenced in. See [`Writer`](crate::Writer).
#[derive(Clone, Debug)]
pub struct NamedWriter {
    id: WriterId,
    layout: Layout,
    session: SessionState,
    /// One for each lane, as of the opening.
    writer_states: Vec<WriterState>,
}

impl NamedWriter {
    pub fn id(&self) -> WriterId {
        self.id
    }

    /// The session that its acknowledgements add to.
    pub fn session(&self) -> &SessionState {
        &self.session
    }

    /// One more than the highest number that earlier incarnations committed.
    pub fn next_number(&self) -> u64 {
        let highest = |writer_state: &WriterState| {
            let atomic = writer_state.atomics.last().copied().unwrap_or_default();
            atomic.max(writer_state.forgotten_through).max(writer_state.batched_through)
        };
        self.writer_states.iter().map(highest).max().unwrap_or_default().saturating_add(1)
    }

    /// Whether an earlier incarnation committed the append that it gave this number and these
    /// shards. None for an atomic append so old that its lane no longer lists it.
    pub fn was_committed(&self, number: u64, shards: &[Shard]) -> Option<bool> {
        let writer_state = |lane: Lane| &self.writer_states[usize::from(lane.0)];
        match shards {
            [] => Some(false),
            [shard] => Some(number <= writer_state(self.layout.lane_of(*shard)).batched_through),
            _ => {
                let mut shards = Shards::from_slice(shards);
                shards.sort_unstable();
                let writer_state = writer_state(self.layout.coordinator(self.id, None, None, &shards));
                let listed = writer_state.atomics.binary_search(&number).is_ok();
                (listed || number > writer_state.forgotten_through).then_some(listed)
            }
        }
    }
}

/// Gets a new incarnation from the name's home lane, and then fences every lane with it.
pub struct OpenWriter {
    /// The incarnation is zero until the home lane has answered.
    id: WriterId,
    asked: BTreeMap<Lane, CallId>,
    writer_states: BTreeMap<Lane, WriterState>,
    /// A repeat of the first request can make a newer incarnation, so we may be our own rival.
    asked_twice: bool,
    fresh_starts: u32,
}

impl OpenWriter {
    pub fn new(name: &str) -> Self {
        let id = WriterId { key: key::hash(name.as_bytes()).0, incarnation: 0 };
        Self {
            id,
            asked: BTreeMap::new(),
            writer_states: BTreeMap::new(),
            asked_twice: false,
            fresh_starts: 0,
        }
    }

    fn fence(&mut self, ctx: &mut OpContext, incarnation: u64) {
        ctx.cancel_all();
        self.id.incarnation = incarnation;
        let (layout, writer) = (ctx.view.layout, self.id);
        let lanes =
            (0..layout.lanes).map(Lane).filter(|lane| incarnation > 0 || *lane == layout.home(writer.key));
        let mut ask = |lane| ctx.ask(Target::Head(lane), |id| Request::Fence { id, lane, writer });
        self.asked = lanes.map(|lane| (lane, ask(lane))).collect();
        self.writer_states.clear();
    }
}

impl Operation for OpenWriter {
    type Output = Result<NamedWriter, WriterError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        if let Some(outage) = ctx.view.outage {
            return Some(Err(WriterError::Outage(outage)));
        }
        if self.asked.is_empty() {
            self.fence(ctx, 0);
        }
        for (lane, call) in self.asked.clone() {
            let was_repeated = ctx.calls.was_repeated(call);
            let writer_state = match ctx.calls.take(call) {
                Some(Response::Fenced { writer_state, .. }) => *writer_state,
                Some(Response::Refused { refusal, .. }) => return Some(Err(WriterError::Refused(refusal))),
                _ => continue,
            };
            if self.id.incarnation == 0 {
                self.asked_twice |= was_repeated;
                self.fence(ctx, writer_state.incarnation);
                return None;
            } else if writer_state.incarnation == self.id.incarnation {
                self.asked.remove(&lane);
                self.writer_states.insert(lane, writer_state);
            } else if self.asked_twice && self.fresh_starts < MAX_FRESH_STARTS {
                (self.asked_twice, self.fresh_starts) = (false, self.fresh_starts + 1);
                self.fence(ctx, 0);
                return None;
            } else {
                return Some(Err(WriterError::LostRace));
            }
        }
        self.asked.is_empty().then(|| {
            let writer_states = std::mem::take(&mut self.writer_states).into_values().collect();
            let session = SessionState::new(ctx.view.cluster.id);
            Ok(NamedWriter { id: self.id, layout: ctx.view.layout, session, writer_states })
        })
    }

    fn timeout_error(&mut self, _: &mut OpContext) -> Self::Output {
        Err(WriterError::Unavailable(self.asked.keys().next().copied().unwrap_or_default()))
    }
}
