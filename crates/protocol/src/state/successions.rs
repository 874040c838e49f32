//! The ancestry of a remote stream: where each of its origin's controller epochs gave way to the next.
//!
//! A node that was away may have copied further than its lane's members had, and its origin may since have lost those
//! records and written others. The node would leap over the end of its copy, and so never compare that with anything.
//! So a lane logs the successions that its region admits, and each node saves those that its own copy passes.
//!
//! Controller epochs rise along any one log. Where two logs part, at least one passes to a controller epoch that the other
//! does not have at that index. So if both sides know their successions, the two lists cannot be merged in order, whichever
//! has the higher numbers. A succession that was missed can hide a difference, but cannot invent one.
//!
//! See journal/174.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{
    Epoch, EpochVector, Index, Origin, PerOrigin, Position, Record, Stream, StreamState, Wire,
};

use super::cluster_map::ControllerEpoch;

/// How many admitted ones a lane remembers, of all origins together.
const MAX_ADMITTED: usize = 64;

/// How many unadmitted ones a node remembers, of each stream.
const MAX_SEEN: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Succession {
    pub origin: Origin,
    /// The earlier controller epoch's last record.
    pub last: Position,
    pub next: ControllerEpoch,
}

/// That a controller epoch wrote the record at an index.
type Authorship = (Index, ControllerEpoch);

fn authorship(position: Position) -> Authorship {
    (position.index, ControllerEpoch::of(position.generation))
}

impl Succession {
    fn both_sides(self) -> [Authorship; 2] {
        [authorship(self.last), (self.last.index + 1, self.next)]
    }
}

/// The part of a lane's replicated state that says which history of each origin the region has admitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Successions(pub VecDeque<Succession>);

impl Successions {
    pub fn push(&mut self, succession: Succession) {
        self.0.push_back(succession);
        if self.0.len() > MAX_ADMITTED {
            self.0.pop_front();
        }
    }

    pub fn newest(&self) -> Option<Succession> {
        self.0.back().copied()
    }

    pub fn of(&self, origin: Origin) -> impl Iterator<Item = Succession> {
        self.0.iter().copied().filter(move |it| it.origin == origin)
    }
}

/// A succession that a node's own copy has passed.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct SeenSuccession {
    pub succession: Succession,
    /// The newest epoch that the copy had closed before it.
    pub closed: Epoch,
    /// No leap or bundle hid the place. Otherwise the earlier controller epoch may have gone further.
    pub is_exact: bool,
}

/// Those that a node's lanes may have yet to log, oldest first.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct SeenSuccessions(BTreeMap<Stream, VecDeque<SeenSuccession>>);

impl SeenSuccessions {
    pub fn of(&self, stream: Stream) -> impl Iterator<Item = &SeenSuccession> {
        self.0.get(&stream).into_iter().flatten()
    }

    /// `record` is about to be added to a copy that ends at `tip`. Returns whether it begins a controller epoch.
    pub fn handle_record(&mut self, tip: &StreamState, record: &Record, admitted: Epoch) -> bool {
        let (stream, last) = (record.header().stream, tip.position);
        let next = ControllerEpoch::of(record.position().generation);
        if next <= ControllerEpoch::of(last.generation) || last.index == 0 {
            return false;
        }
        let is_exact = record.first_index() == last.index + 1
            && record.generation_at(last.index + 1).map(ControllerEpoch::of) == Some(next);
        let seen = self.0.entry(stream).or_default();
        seen.retain(|it| it.closed >= admitted);
        seen.drain(..seen.len().saturating_sub(MAX_SEEN - 1));
        let succession = Succession { origin: stream.origin, last, next };
        seen.push_back(SeenSuccession { succession, closed: tip.closed, is_exact });
        true
    }

    /// A power cut may have kept a succession, and lost the record that made it.
    pub fn truncate(&mut self, end_of: impl Fn(Stream) -> Index) {
        for (stream, seen) in &mut self.0 {
            seen.retain(|it| it.succession.last.index < end_of(*stream));
        }
    }
}

/// A replica's account of the remote histories that its region has admitted.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct AdmittedHistories {
    pub successions: Successions,
    pub deps: EpochVector,
    /// For each origin of which the replica has all that `deps` admit: no later controller epoch wrote any of that.
    pub newest: PerOrigin<ControllerEpoch>,
}

impl AdmittedHistories {
    /// Whether a copy is of another history, if it ends at `end` and has passed the successions in `logged` and `seen`.
    pub fn contradict(
        &self,
        stream: Stream,
        end: Position,
        logged: &Successions,
        seen: &SeenSuccessions,
    ) -> bool {
        let origin = stream.origin;
        let seen = || seen.of(stream).filter(|it| it.is_exact);
        let all = self.successions.of(origin).chain(logged.of(origin)).chain(seen().map(|it| it.succession));
        let mut known = Vec::from_iter(all.flat_map(Succession::both_sides).chain([authorship(end)]));
        known.sort_unstable();
        known.dedup();
        let is_too_new = |it: &SeenSuccession| {
            it.closed < self.deps[origin]
                && self.newest.iter().any(|(of, newest)| of == origin && newest < it.succession.next)
        };
        known.windows(2).any(|pair| pair[0].0 == pair[1].0 || pair[0].1 > pair[1].1) || seen().any(is_too_new)
    }
}
