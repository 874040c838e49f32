//! The marks of a history, arranged to answer "what was going on then?"

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::ledger::{Ledger, NEVER, NONE};
use crate::{Event, Region, Time};

/// A time during which the same links were cut, and at least one.
pub(super) struct Phase {
    pub during: Range<Time>,
    pub cuts: Vec<[Region; 2]>,
    /// When the first link of this split was cut.
    pub split_since: Time,
    pub ends_in_heal: bool,
}

#[derive(Default)]
pub(super) struct Timeline {
    pub phases: Vec<Phase>,
    /// The phases, joined from the first cut to the heal.
    pub splits: Vec<Range<Time>>,
    pub settled: Vec<Time>,
    pub destroyed: Vec<Region>,
    /// From each fault until the region is said to have recovered.
    troubles: Vec<(Region, Range<Time>)>,
    deaths: FxHashMap<u32, Time>,
    pauses: FxHashMap<u32, Vec<Range<Time>>>,
    /// For each writer, when each new highest incarnation was open.
    openings: FxHashMap<(Region, u64), Vec<(Time, u64)>>,
}

impl Timeline {
    pub fn new(ledger: &Ledger) -> Self {
        let mut marks: Vec<_> = ledger.marks.iter().collect();
        marks.sort_by_key(|(at, _)| *at);
        let mut timeline = Self::default();
        // For each node in trouble, its place in `troubles`.
        let mut faults = FxHashMap::default();
        let number = |client: &u64| ledger.clients.find(*client);
        for &(at, ref mark) in marks {
            match mark {
                Event::Split { between } => timeline.cut(at, *between),
                Event::Healed => timeline.heal(at),
                Event::Settled => timeline.settled.push(at),
                Event::RegionDestroyed { region } => {
                    timeline.destroyed.push(*region);
                    timeline.troubles.push((*region, at..NEVER));
                }
                Event::NodeFault { region, node, .. } if !faults.contains_key(&(region, node)) => {
                    faults.insert((region, node), timeline.troubles.len());
                    timeline.troubles.push((*region, at..NEVER));
                }
                Event::NodeRecovered { region, node } => {
                    if let Some(trouble) = faults.remove(&(region, node)) {
                        timeline.troubles[trouble].1.end = at;
                    }
                }
                Event::ClientDied { client } => {
                    if let Some(client) = number(client) {
                        timeline.deaths.entry(client).or_insert(at);
                    }
                }
                Event::ClientPaused { client } => {
                    if let Some(client) = number(client) {
                        timeline.pauses.entry(client).or_default().push(at..NEVER);
                    }
                }
                Event::ClientResumed { client } => {
                    let pauses = number(client).and_then(|client| timeline.pauses.get_mut(&client));
                    pauses.into_iter().flatten().for_each(|pause| pause.end = pause.end.min(at));
                }
                Event::WriterOpened { region, writer } => {
                    let openings = timeline.openings.entry((*region, writer.name)).or_default();
                    if openings.last().is_none_or(|(_, newest)| writer.incarnation > *newest) {
                        openings.push((at, writer.incarnation));
                    }
                }
                _ => {}
            }
        }
        timeline
    }

    fn cut(&mut self, at: Time, between: [Region; 2]) {
        let (mut cuts, split_since) = match self.phases.last_mut().filter(|phase| phase.during.end == NEVER) {
            Some(phase) => {
                phase.during.end = at;
                (phase.cuts.clone(), phase.split_since)
            }
            None => {
                self.splits.push(at..NEVER);
                (Vec::new(), at)
            }
        };
        cuts.push(between);
        self.phases.push(Phase { during: at..NEVER, cuts, split_since, ends_in_heal: false });
    }

    fn heal(&mut self, at: Time) {
        if let (Some(phase), Some(split)) = (self.phases.last_mut(), self.splits.last_mut())
            && split.end == NEVER
        {
            (phase.during.end, phase.ends_in_heal, split.end) = (at, true, at);
        }
    }

    pub fn is_split(&self, at: Time) -> bool {
        self.splits
            .get(self.splits.partition_point(|split| split.end <= at))
            .is_some_and(|split| split.start <= at)
    }

    /// Whether no node of the region had a fault to get over.
    pub fn is_calm(&self, region: Region, during: &Range<Time>) -> bool {
        !self.troubles.iter().any(|(troubled, trouble)| *troubled == region && overlap(trouble, during))
    }

    /// Whether the client was alive and awake throughout.
    pub fn is_present(&self, client: u32, during: &Range<Time>) -> bool {
        let mut pauses = self.pauses.get(&client).into_iter().flatten();
        client != NONE && self.death(client) > during.end && !pauses.any(|pause| overlap(pause, during))
    }

    pub fn death(&self, client: u32) -> Time {
        self.deaths.get(&client).copied().unwrap_or(NEVER)
    }

    /// When a later incarnation of the entry's writer was first open.
    pub fn fenced(&self, ledger: &Ledger, entry: u32) -> Time {
        let Some(writer) = ledger.writers.get(&entry) else { return NEVER };
        let Some(openings) = self.openings.get(&(ledger.entry(entry).origin, writer.name)) else {
            return NEVER;
        };
        let later = openings.partition_point(|(_, incarnation)| *incarnation <= writer.incarnation);
        openings.get(later).map_or(NEVER, |(at, _)| *at)
    }
}

fn overlap(left: &Range<Time>, right: &Range<Time>) -> bool {
    left.start <= right.end && right.start <= left.end
}
