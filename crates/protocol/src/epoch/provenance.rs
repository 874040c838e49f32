//! Checking that a remote epoch's links refer to the same histories that this region holds.
//!
//! A link is only a number. If its origin was restored from a backup, two histories use that
//! number, and the linking region may have the other one. So the epoch lane logs each admission
//! with its [`Sources`], and a region admits another's epoch only if those lie in its own copies.
//!
//! A history can fork only where a new controller was formed. So a source of the same incarnation
//! as our copy's newest record needs no further check, and that is nearly always so.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Epoch, Index, Links, Origin, PerOrigin, Position, Seek, Stream};

use super::cut::Remote;
use crate::control::Incarnation;
use crate::host::{Asker, Host};

/// For each origin that an admission links to, where the admitting region's copy of that origin's
/// epoch lane ended.
pub(crate) type Sources = PerOrigin<Position>;

pub(super) fn sources(host: &Host, links: &Links) -> Sources {
    let mut sources = Sources::default();
    links.iter().for_each(|(origin, _)| sources[origin] = host.copy_end(host.layout.epoch_lane(), origin));
    sources
}

#[derive(Debug, Default)]
pub(super) struct Provenance {
    /// For earlier incarnations of each origin: how far our copy is known to have their records.
    confirmed: BTreeMap<(Origin, Incarnation), Index>,
    lookup: Option<(Ticket, Claim)>,
    /// The regions that have admitted another history of some origin.
    disagreeing: BTreeSet<Origin>,
}

/// That `region` holds the record at `position` in the epoch lane of `origin`.
#[derive(Clone, Copy, Debug)]
struct Claim {
    region: Origin,
    origin: Origin,
    position: Position,
}

impl Provenance {
    /// The newest epoch of the remote region that has no doubtful source before it. It begins to
    /// look into the first doubt.
    pub fn limit(&mut self, host: &mut Host, remote: &Remote) -> Epoch {
        loop {
            let doubts =
                remote.sources().flat_map(|(epoch, sources)| sources.iter().map(move |it| (*epoch, it)));
            let Some((epoch, (origin, first))) =
                { doubts }.find(|(_, (origin, position))| !self.is_confirmed(host, *origin, *position))
            else {
                return Epoch(u64::MAX);
            };
            // To confirm an incarnation's last source confirms all those before it.
            let alike = remote.sources().map(|(_, sources)| sources[origin]);
            let position =
                alike.filter(|it| incarnation(*it) == incarnation(first)).fold(first, Position::max);
            self.investigate(host, Claim { region: remote.origin(), origin, position });
            if !self.is_confirmed(host, origin, first) {
                return Epoch(epoch.0 - 1);
            }
        }
    }

    fn is_confirmed(&self, host: &Host, origin: Origin, position: Position) -> bool {
        incarnation(position) == incarnation(host.copy_end(host.layout.epoch_lane(), origin))
            || self
                .confirmed
                .get(&(origin, incarnation(position)))
                .is_some_and(|index| position.index <= *index)
    }

    fn investigate(&mut self, host: &mut Host, claim: Claim) {
        let Claim { region, origin, position } = claim;
        let stream = Stream { lane: host.layout.epoch_lane(), origin };
        let ours = host.store.tip(stream).position;
        if self.lookup.is_some() || self.disagreeing.contains(&region) {
            // The answer is on its way, or has been given.
        } else if position.index <= ours.index {
            let (seek, want) =
                (Seek { from: position.index, ..Seek::default() }, Want::Records { until: position.index });
            match host
                .find(Query { stream, seek, want, max_bytes: 0, last_epoch: None }, Asker::Opener(origin))
            {
                Ok(answer) => self.conclude(host, claim, answer),
                Err(ticket) => self.lookup = Some((ticket, claim)),
            }
        } else if position.generation < ours.generation {
            self.disagree(host, claim);
        } else if origin == host.origin {
            // Either this head has been deposed, or the region has lost a controller's work.
            host.remote_copies.record(stream.lane, region, position);
        }
    }

    pub fn handle_answer(&mut self, host: &mut Host, ticket: Ticket, answer: &Answer) {
        if let Some((_, claim)) = self.lookup.take_if(|(awaited, _)| *awaited == ticket) {
            self.conclude(host, claim, answer.clone());
        }
    }

    fn conclude(&mut self, host: &mut Host, claim: Claim, answer: Answer) {
        let Claim { origin, position, .. } = claim;
        let generation = match answer {
            Answer::Records(records) => records.first().and_then(|it| it.generation_at(position.index)),
            // Every region had admitted it before it was trimmed.
            Answer::Trimmed => Some(position.generation),
            Answer::Page(_) | Answer::Missing => {
                let stream = Stream { lane: host.layout.epoch_lane(), origin };
                return host.ranges.request(host.now, stream, position.index..=position.index);
            }
        };
        match generation {
            Some(generation) if generation == position.generation => {
                reached!("an admission's source was found in an earlier incarnation");
                let index = self.confirmed.entry((origin, incarnation(position))).or_default();
                *index = position.index.max(*index);
            }
            Some(_) => self.disagree(host, claim),
            None => {}
        }
    }

    fn disagree(&mut self, host: &mut Host, Claim { region, origin, position }: Claim) {
        reached!("a region had admitted another history");
        tracing::error!(%region, %origin, "a region has admitted another history of an origin than we hold");
        self.disagreeing.insert(region);
        if origin == host.origin {
            host.remote_copies.record(host.layout.epoch_lane(), region, position);
        } else {
            host.neighbours.record_disagreement(region, origin);
        }
    }
}

fn incarnation(position: Position) -> Incarnation {
    Incarnation::of(position.generation)
}
