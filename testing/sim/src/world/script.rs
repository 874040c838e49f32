//! Waiting for things, which is most of what a script does.

use std::time::Duration;

use sennit::{AppendError, KeyedError, Start, Until};
use sennit_checker::{Promise, Report};
use sennit_wire::{Lane, NodeId, Origin, Stamp};

use super::{AppendId, SessionId, World};
use crate::Shape;
use crate::check::health;
use crate::rng::ms;

/// Longer than the controller ever passes over a node that held up a lane.
const SCRIPT_TIMEOUT: Duration = ms(120_000);

impl World {
    /// Where most scripts begin.
    pub fn healthy(shape: Shape) -> Self {
        let mut world = Self::new(shape, 1);
        world.await_health();
        world
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.step(end) {}
    }

    /// Stops at the very step after which `condition` holds. Returns false if time runs out first.
    pub fn run_at_most(&mut self, duration: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + duration;
        while !condition(self) {
            if !self.step(end) {
                return false;
            }
        }
        true
    }

    /// Stops at the very step after which `condition` holds, and panics if it never does.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, condition: impl FnMut(&Self) -> bool) {
        assert!(self.run_at_most(SCRIPT_TIMEOUT, condition), "waited in vain for {what}");
    }

    /// Looks now and then until there is no obstacle, and panics with the one that never goes.
    #[track_caller]
    pub fn outwait(&mut self, mut obstacle: impl FnMut(&mut Self) -> Option<String>) {
        let end = self.now + SCRIPT_TIMEOUT;
        while let Some(obstacle) = obstacle(self) {
            assert!(self.now < end, "no progress: {obstacle}");
            self.run_for(ms(50));
        }
    }

    /// Has the cluster split into so many data lanes, and waits until it is healthy with them.
    #[track_caller]
    pub fn grow(&mut self, lanes: u16) {
        self.outwait(|world| {
            world.order(world.regions()[0], sennit_wire::AdminCommand::Grow { lanes });
            let status = world.status();
            let mut living = status.regions.iter().filter(|region| !region.retired);
            let has_grown = living.all(|region| region.lanes >= lanes && region.growing.is_none());
            (!has_grown || !status.healthy).then(|| status.to_string())
        });
    }

    /// Waits until every lane is whole and serving, and every region has all entries.
    #[track_caller]
    pub fn await_health(&mut self) {
        self.outwait(|world| health::obstacle(world));
    }

    #[track_caller]
    pub fn await_append(&mut self, append: AppendId) -> Result<Stamp, AppendError> {
        self.run_until("an append's answer", |world| world.result(append).is_some());
        self.result(append).expect("it has an answer")
    }

    /// Appends `count` entries one after another, with a pause that puts each in an epoch of its own.
    pub fn append_in_turn(&mut self, session: SessionId, shard: u32, count: usize) -> Vec<AppendId> {
        let one = |_| {
            let append = self.append(session, &[shard]);
            self.await_append(append).expect("the append is acknowledged");
            self.run_for(Duration::from_secs(1) / 30);
            append
        };
        (0..count).map(one).collect()
    }

    #[track_caller]
    pub fn await_keyed(&mut self, append: AppendId) -> Result<Stamp, KeyedError> {
        self.run_until("a keyed append's answer", |world| world.keyed_result(append).is_some());
        self.keyed_result(append).expect("it has an answer")
    }

    /// Only a region that was added or restored can have holes.
    pub(crate) fn may_have_holes(&self, region: Origin) -> bool {
        self.is_restored || region.0 >= self.first_regions
    }

    /// The start that must give all of the region's entries. It is `Oldest` wherever that may not fail.
    pub(crate) fn all_that_is_left(&self, region: Origin) -> Start {
        if self.may_have_holes(region) { Start::Remains } else { Start::Oldest }
    }

    /// What a new client of the region reads from the oldest entry to the end.
    #[track_caller]
    pub fn replay(&mut self, region: Origin, shards: &[u32]) -> Vec<AppendId> {
        let session = self.new_session(region);
        let reader = self.read(session, shards, self.all_that_is_left(region), Until::End);
        self.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert_eq!(self.reading(reader).ending, Some(Ok(())));
        self.reading(reader).delivered.clone()
    }

    /// The lane's replicas, the head first, by the newest map that a running node has.
    pub fn replicas(&self, region: Origin, lane: Lane) -> Vec<NodeId> {
        let reports = self.nodes_of(region).into_iter().filter_map(|node| Some(self.server(node)?.report()));
        let routes =
            reports.map(|report| report.routes).max_by_key(|routes| routes.version).unwrap_or_default();
        routes.lanes.get(usize::from(lane.0)).map_or_else(Vec::new, |route| route.replicas.clone())
    }

    /// The controller's leader, by its own account.
    pub fn leader(&self, region: Origin) -> Option<NodeId> {
        let leads =
            |node: &NodeId| self.server(*node).is_some_and(|it| it.report().controller.leader == Some(*node));
        self.nodes_of(region).into_iter().find(leads)
    }

    /// Checks that no disk lacks an entry which its region must keep.
    pub fn judge_disks(&self) {
        crate::check::cutoffs::judge_disks(self);
    }

    /// Tells the history, which has no entries' times, what each reader from a time was to pass over.
    fn record_starts(&mut self) {
        for reader in 0..self.reader_count() {
            for id in crate::check::starts::before_start(self, crate::ReaderId(reader)) {
                self.record(sennit_checker::Event::BeforeStart { reader: reader as u64, id: id.0 });
            }
        }
    }

    /// Judges all that the clients saw against the promises.
    #[track_caller]
    pub fn finish(mut self) -> Report {
        self.record_starts();
        self.judge_runs();
        let report = self.history.finish();
        assert!(report.is_clean(), "{report}");
        report
    }

    /// The same, but what broke promise 8 or 9 was only late, and is added to `delays`.
    pub(crate) fn finish_with_delays(mut self, delays: &mut Vec<String>) -> Report {
        self.record_starts();
        let report = self.history.finish();
        let late =
            report.violations.iter().filter(|it| matches!(it.promise, Promise::Splits | Promise::Healing));
        let late = Vec::from_iter(late.map(ToString::to_string));
        assert!(report.violation_count() == late.len() as u64, "{report}");
        delays.extend(late);
        report
    }
}
