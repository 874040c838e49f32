//! Checking that all lanes' copies of a remote epoch are of one history.
//!
//! Lanes copy independently, and from any region. So after a restore, one lane could take an origin's
//! old history and another its new one. A history forks only where a controller was formed, and each
//! controller gives every lane a generation. So an epoch is of one history if there is an incarnation
//! that every lane's copy has records of, and by whose end every copy had closed the epoch.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{Epoch, Lane, Links, Origin, Position, Record, Stream, Summary, Wire};

use super::Progress;
use crate::control::Incarnation;
use crate::host::Host;

/// How many unadmitted incarnations of a stream are remembered.
const MAX_STRETCHES: usize = 16;

/// How many admitted ones a lane remembers, of all origins together.
const MAX_SUCCESSIONS: usize = 64;

/// The part of a copy that one incarnation of its origin's controller wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(super) struct Stretch {
    origin: Origin,
    incarnation: Incarnation,
    /// The newest epoch that it is known to have closed.
    closed: Epoch,
    /// It is known to close no later epoch.
    is_final: bool,
}

/// The place in a remote stream where one incarnation gave way to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) struct Succession {
    origin: Origin,
    /// The earlier incarnation's last record.
    last: Position,
    next: Incarnation,
}

/// The part of a lane's replicated state that says which history of each origin the region has admitted.
///
/// A node that was away may have copied further than the members had, and those records may since have been lost
/// and written again. It would leap over the end of its copy, and so never compare that with anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Successions(VecDeque<Succession>);

impl Successions {
    pub fn push(&mut self, succession: Succession) {
        self.0.push_back(succession);
        if self.0.len() > MAX_SUCCESSIONS {
            self.0.pop_front();
        }
    }

    pub fn newest(&self) -> Option<Succession> {
        self.0.back().copied()
    }

    /// Whether a copy that ends here is of another history.
    pub fn contradict(&self, origin: Origin, end: Position) -> bool {
        let incarnation = Incarnation::of(end.generation);
        self.0.iter().filter(|it| it.origin == origin).any(|it| match end.index > it.last.index {
            true => incarnation < it.next,
            false => incarnation > Incarnation::of(it.last.generation),
        })
    }

    /// Those that this node has seen, that `links` admit, and that have yet to be logged.
    pub fn unlogged(&self, host: &Host, lane: Lane, links: &Links) -> Vec<Succession> {
        let is_new = |new: &Succession| self.0.iter().all(|it| it.origin != new.origin || it.next < new.next);
        let streams =
            host.remote_origins().filter_map(|origin| host.boundaries.0.get(&Stream { lane, origin }));
        let admitted = streams.flatten().filter(|(it, _)| it.is_final && it.closed < links[it.origin]);
        admitted.map(|(_, succession)| *succession).filter(is_new).collect()
    }
}

/// The stretches that this process has seen its copies leave behind.
#[derive(Default)]
pub(crate) struct Boundaries(BTreeMap<Stream, VecDeque<(Stretch, Succession)>>);

impl Boundaries {
    /// `record` is about to be added to a copy that ends at `tip`.
    pub fn handle_record(&mut self, stream: Stream, tip: &Summary, record: &Record) {
        let (incarnation, next) =
            (Incarnation::of(tip.position.generation), Incarnation::of(record.position().generation));
        if incarnation < next && tip.position.index > 0 {
            // A bundle can hide where an incarnation ends.
            let is_final = record.generation_at(tip.position.index + 1).map(Incarnation::of) == Some(next)
                && record.first_index() == tip.position.index + 1;
            let stretches = self.0.entry(stream).or_default();
            let stretch = Stretch { origin: stream.origin, incarnation, closed: tip.closed, is_final };
            stretches.push_back((stretch, Succession { origin: stream.origin, last: tip.position, next }));
            if stretches.len() > MAX_STRETCHES {
                stretches.pop_front();
            }
        }
    }

    pub(super) fn stretches(host: &Host, lane: Lane) -> Vec<Stretch> {
        let mut stretches = Vec::new();
        for origin in host.remote_origins() {
            let (stream, admitted) = (Stream { lane, origin }, host.tip(lane).links[origin]);
            let earlier = host.boundaries.0.get(&stream).into_iter().flatten().map(|(stretch, _)| stretch);
            stretches.extend(earlier.filter(|it| it.closed >= admitted));
            // What has been copied bounds the last stretch.
            let incarnation = Incarnation::of(host.copy_end(lane, origin).generation);
            stretches.push(Stretch { origin, incarnation, closed: Epoch(u64::MAX), is_final: false });
        }
        stretches
    }
}

/// The newest epoch of `origin` through which the lanes' copies are of one history.
///
/// A head that has restarted no longer knows where an incarnation ended. If the origin died just after
/// an ordinary power cut, the other lanes never catch up with it. So such a lane is trusted as far as
/// `vouched`, which another region has admitted. Otherwise that region's entries would wait for ever.
pub(super) fn agreed(lanes: &[Progress], origin: Origin, vouched: Epoch) -> Epoch {
    let closed_in = |lane: &Progress, incarnation: Incarnation| {
        let stretches = || lane.stretches.iter().filter(|it| it.origin == origin);
        match stretches().find(|it| it.incarnation == incarnation) {
            Some(it) if it.is_final => it.closed,
            Some(it) => it.closed.max(vouched),
            None if stretches().any(|it| it.incarnation > incarnation) => vouched,
            None => Epoch(0),
        }
    };
    let all = lanes.iter().flat_map(|lane| &lane.stretches).filter(|it| it.origin == origin);
    let mut incarnations: Vec<_> = all.map(|it| it.incarnation).collect();
    incarnations.sort_unstable();
    incarnations.dedup();
    let closed_by_all = |incarnation| lanes.iter().map(|lane| closed_in(lane, incarnation)).min();
    incarnations.into_iter().filter_map(closed_by_all).max().unwrap_or_default()
}
