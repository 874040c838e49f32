//! Opening a named writer: fencing its earlier incarnations, and learning what they committed.

use std::collections::BTreeMap;

use sennit_wire::{Lane, Layout, Request, Response, Shard, Shards, Standing, WriterId};

use super::key;
use crate::WriterError;
use crate::machine::calls::{CallId, Target};
use crate::machine::{Desk, Errand, Session};

/// Rivals that each take the other for themselves would otherwise begin again for ever.
const MAX_FRESH_STARTS: u32 = 2;

/// A named writer that every lane has fenced in. See [`Writer`](crate::Writer).
#[derive(Clone, Debug)]
pub struct NamedWriter {
    id: WriterId,
    layout: Layout,
    session: Session,
    /// One for each lane, as of the opening.
    standings: Vec<Standing>,
}

impl NamedWriter {
    pub fn id(&self) -> WriterId {
        self.id
    }

    /// The session that its acknowledgements add to.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// One more than the highest number that earlier incarnations committed.
    pub fn next_number(&self) -> u64 {
        let highest = |standing: &Standing| {
            let atomic = standing.atomics.last().copied().unwrap_or_default();
            atomic.max(standing.forgotten_through).max(standing.batched_through)
        };
        self.standings.iter().map(highest).max().unwrap_or_default().saturating_add(1)
    }

    /// Whether an earlier incarnation committed the append that it gave this number and these
    /// shards. None for an atomic append so old that its lane no longer lists it.
    pub fn was_committed(&self, number: u64, shards: &[Shard]) -> Option<bool> {
        let standing = |lane: Lane| &self.standings[usize::from(lane.0)];
        match shards {
            [] => Some(false),
            [shard] => Some(number <= standing(self.layout.lane_of(*shard)).batched_through),
            _ => {
                let mut shards = Shards::from_slice(shards);
                shards.sort_unstable();
                let standing = standing(self.layout.decider(self.id, None, None, &shards));
                let listed = standing.atomics.binary_search(&number).is_ok();
                (listed || number > standing.forgotten_through).then_some(listed)
            }
        }
    }
}

/// Gets a new incarnation from the name's home lane, and then fences every lane with it.
pub struct OpenWriter {
    /// The incarnation is zero until the home lane has answered.
    id: WriterId,
    asked: BTreeMap<Lane, CallId>,
    standings: BTreeMap<Lane, Standing>,
    /// A repeat of the first request can make a newer incarnation, so we may be our own rival.
    asked_twice: bool,
    fresh_starts: u32,
}

impl OpenWriter {
    pub fn new(name: &str) -> Self {
        let id = WriterId { key: key::hash(name.as_bytes()).0, incarnation: 0 };
        Self { id, asked: BTreeMap::new(), standings: BTreeMap::new(), asked_twice: false, fresh_starts: 0 }
    }

    fn fence(&mut self, desk: &mut Desk, incarnation: u64) {
        desk.cancel_all();
        self.id.incarnation = incarnation;
        let (layout, writer) = (desk.view.layout, self.id);
        let lanes =
            (0..layout.lanes).map(Lane).filter(|lane| incarnation > 0 || *lane == layout.home(writer.key));
        let mut ask = |lane| desk.ask(Target::Head(lane), |id| Request::Fence { id, lane, writer });
        self.asked = lanes.map(|lane| (lane, ask(lane))).collect();
        self.standings.clear();
    }
}

impl Errand for OpenWriter {
    type Output = Result<NamedWriter, WriterError>;

    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output> {
        if let Some(outage) = desk.view.outage {
            return Some(Err(WriterError::Outage(outage)));
        }
        if self.asked.is_empty() {
            self.fence(desk, 0);
        }
        for (lane, call) in self.asked.clone() {
            let was_repeated = desk.calls.was_repeated(call);
            let standing = match desk.calls.take(call) {
                Some(Response::Fenced { standing, .. }) => *standing,
                Some(Response::Refused { refusal, .. }) => return Some(Err(WriterError::Refused(refusal))),
                _ => continue,
            };
            if self.id.incarnation == 0 {
                self.asked_twice |= was_repeated;
                self.fence(desk, standing.incarnation);
                return None;
            } else if standing.incarnation == self.id.incarnation {
                self.asked.remove(&lane);
                self.standings.insert(lane, standing);
            } else if self.asked_twice && self.fresh_starts < MAX_FRESH_STARTS {
                (self.asked_twice, self.fresh_starts) = (false, self.fresh_starts + 1);
                self.fence(desk, 0);
                return None;
            } else {
                return Some(Err(WriterError::LostRace));
            }
        }
        self.asked.is_empty().then(|| {
            let standings = std::mem::take(&mut self.standings).into_values().collect();
            let session = Session::new(desk.view.cluster.id);
            Ok(NamedWriter { id: self.id, layout: desk.view.layout, session, standings })
        })
    }

    fn give_up(&mut self, _: &mut Desk) -> Self::Output {
        Err(WriterError::Unavailable(self.asked.keys().next().copied().unwrap_or_default()))
    }
}
