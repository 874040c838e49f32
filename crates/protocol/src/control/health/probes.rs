//! Finding out when a node that was [set aside](super::ejection) has recovered. Users' appends are never the test.
//!
//! See journal/99.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit_storage::Lsn;
use sennit_wire::{NodeId, Time};

use crate::context::NodeContext;
use crate::control::send;
use crate::messages::{ControlMessage, Probe};
use crate::timeouts::{SLOW_DISK_SLACK, SLOW_NODE_PROBE_INTERVAL, SLOW_NODE_PROBE_TIMEOUT};

/// It goes both ways, and is large enough to show a slow link.
const PROBE_BYTES: usize = 128 << 10;

/// This is stricter than ejection, so that a node on the border does not come and go.
fn late_after(usual: Duration) -> Duration {
    2 * usual + SLOW_DISK_SLACK
}

/// Tries the nodes that are set aside with something like an append: some bytes each way, and an fsync.
/// The same probe goes to a node in good standing, for comparison.
#[derive(Default)]
pub(crate) struct Prober {
    round: Option<ProbeRound>,
    /// For how long each node has passed probes, less twice as long as it has failed them. So a node that passes over two
    /// thirds is taken back in the end. A healthy machine fails one now and then.
    passing: BTreeMap<NodeId, Duration>,
    /// The probes that this node is to answer once their writes are durable: from whom, and when they came.
    unanswered: VecDeque<(Lsn, NodeId, Time, Probe)>,
}

struct ProbeRound {
    id: u64,
    began: Time,
    suspect: NodeId,
    control: NodeId,
    /// For each node that was probed, how long its network and its disk took.
    results: BTreeMap<NodeId, Option<[Duration; 2]>>,
}

impl Prober {
    pub fn passing_ms(&self) -> Vec<(NodeId, u64)> {
        self.passing.iter().map(|(node, passing)| (*node, passing.as_millis() as u64)).collect()
    }

    /// The epoch lane's first member in good standing is the prober, and its last is the control.
    pub fn tick(&mut self, ctx: &mut NodeContext) {
        let map = ctx.map.clone();
        let members =
            map.placement(ctx.setup.layout.epoch_lane()).into_iter().flat_map(|placement| placement.nodes());
        let mut members: Vec<_> = members.collect();
        members.sort_by_key(|node| map.set_aside.contains(node));
        if map.set_aside.is_empty() || members.first() != Some(&ctx.setup.me.node) {
            return (self.round, self.passing) = Default::default();
        }
        let is_over = |round: &mut ProbeRound| {
            let is_answered = round.results.values().all(Option::is_some);
            ctx.now - round.began
                >= if is_answered {
                    SLOW_NODE_PROBE_INTERVAL
                } else {
                    ctx.setup.tuning.scaled(SLOW_NODE_PROBE_TIMEOUT)
                }
        };
        let mut last = None;
        if let Some(round) = self.round.take_if(is_over) {
            let turn = (ctx.now - round.began).min(SLOW_NODE_PROBE_TIMEOUT) * map.set_aside.len() as u32;
            let passing = self.passing.entry(round.suspect).or_default();
            *passing = if round.has_passed(ctx.setup.me.node) {
                *passing + turn
            } else {
                passing.saturating_sub(2 * turn)
            };
            last = Some(round.suspect);
        }
        self.passing.retain(|node, _| map.set_aside.contains(node));
        // They take turns, or their probes would queue behind each other.
        let next = map.set_aside.iter().find(|node| Some(**node) > last).or(map.set_aside.first());
        // A lane that is waiting for the node to join needs all of its link.
        let is_joining = |node| map.lanes.iter().any(|it| !it.is_active() && it.has_node(node));
        if let Some(&suspect) = next.filter(|node| self.round.is_none() && !is_joining(**node)) {
            let control =
                members.into_iter().rfind(|node| !map.set_aside.contains(node)).unwrap_or(ctx.setup.me.node);
            // Random, or compression would make it small.
            let (id, mut padding) = (ctx.random.u64(..), vec![0; PROBE_BYTES]);
            ctx.random.fill(&mut padding);
            let probe = Probe { id, padding: padding.into() };
            let results: BTreeMap<_, _> = [(suspect, None), (control, None)].into();
            results.keys().for_each(|node| send(ctx, *node, ControlMessage::Probe(probe.clone())));
            self.round = Some(ProbeRound { id, began: ctx.now, suspect, control, results });
        }
    }

    /// The caller has just given the store something to write.
    pub fn handle_probe(&mut self, ctx: &NodeContext, from: NodeId, probe: Probe) {
        self.unanswered
            .retain(|(_, _, came, _)| ctx.now - *came < ctx.setup.tuning.scaled(SLOW_NODE_PROBE_TIMEOUT));
        self.unanswered.push_back((ctx.store.written(), from, ctx.now, probe));
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        let durable = ctx.store.durable();
        while let Some((_, from, came, probe)) = self.unanswered.pop_front_if(|(lsn, ..)| *lsn <= durable) {
            send(ctx, from, ControlMessage::ProbeAck { probe, sync_us: (ctx.now - came).as_micros() as u64 });
        }
    }

    pub fn handle_ack(&mut self, now: Time, from: NodeId, probe: &Probe, sync: Duration) {
        if let Some(round) = self.round.as_mut().filter(|round| round.id == probe.id) {
            let network = (now - round.began).saturating_sub(sync);
            round.results.entry(from).and_modify(|result| _ = result.get_or_insert([network, sync]));
        }
    }
}

impl ProbeRound {
    /// A prober that is its own control has no link to compare with, and judges only the disk.
    fn has_passed(&self, prober: NodeId) -> bool {
        let results = self.results[&self.suspect].zip(self.results[&self.control]);
        results.is_some_and(|([network, sync], [usual_network, usual_sync])| {
            sync <= late_after(usual_sync) && (self.control == prober || network <= late_after(usual_network))
        })
    }
}
