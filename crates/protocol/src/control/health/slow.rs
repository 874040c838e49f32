//! Finding a node that slows down every append it touches, and finding out when it has recovered.
//!
//! Signal:   for half a second, its commits keep taking far longer than the other nodes' do.
//! Unless:   it is much busier than the nodes that are on time, most nodes are late, or appends queue without it.
//!           That is overload. But a node that has just done as much work on time is not overloaded.
//! Then:     if it is very late, or its own disk is late, it is set aside and loses all of its
//!           lanes, which costs no copying. As in LogDevice, at most a quarter are.
//! Return:   when it has passed probes for a while. Users' appends are never the test.
//! See:      journal/99 and 134.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use sennit_storage::Lsn;
use sennit_wire::{Lane, NodeId, Time};

use super::view::ClusterView;
use crate::context::NodeContext;
use crate::control::send;
use crate::messages::{ControlMessage, MemberDelay, Probe, ReplicaStatus};
use crate::state::Placement;
use crate::timeouts::{
    DELAY_FLOOR_WINDOW, DELAY_SAMPLE_PERIOD, ON_TIME_WORK_WINDOW, SLOW_NODE_PROBE_INTERVAL,
    SLOW_NODE_PROBE_TIMEOUT, SLOW_NODE_SLACK,
};

/// A node is late if it takes this many times as long as the quicker ones, and this much more.
const LATE_FACTOR: u32 = 2;

/// It is very late at this many times that delay.
const VERY_LATE_FACTOR: u32 = 3;

/// Lateness is put down to load if the node has this many times the work of those that are on time.
const OVERLOAD_FACTOR: f64 = 1.25;
/// Less work than this overloads no machine.
const LIGHT_BYTES_PER_S: u64 = 1 << 20;

/// It goes both ways, and is large enough to show a slow link.
const PROBE_BYTES: usize = 128 << 10;

fn late_after(usual: Duration) -> Duration {
    LATE_FACTOR * usual + SLOW_NODE_SLACK
}

/// How much a node has sent and received over the same time that its floors cover. The balancer's figures are
/// smoothed, so by those a burst would look like a sickness.
#[derive(Default)]
pub(crate) struct RecentWork(VecDeque<(Time, u64)>);

impl RecentWork {
    pub fn bytes_per_s(&mut self, now: Time, lanes: &[ReplicaStatus]) -> u64 {
        let total = lanes.iter().map(|lane| lane.received_bytes + lane.sent_bytes).sum();
        while self.0.pop_front_if(|(at, _)| now - *at > DELAY_FLOOR_WINDOW).is_some() {}
        self.0.push_back((now, total));
        let (since, before) = self.0[0];
        (total.saturating_sub(before) as f64 / (now - since).max(DELAY_SAMPLE_PERIOD).as_secs_f64()) as u64
    }
}

/// The work that each node reported in the [`ON_TIME_WORK_WINDOW`] before it was last seen to be on time. None stands for
/// a moment when its appends queued. It was then at its limit, where more clients make it late with no more work done.
#[derive(Default)]
pub(crate) struct OnTimeWork(BTreeMap<NodeId, VecDeque<(Time, Option<u64>)>>);

impl OnTimeWork {
    fn record(&mut self, now: Time, node: NodeId, bytes_per_s: Option<u64>) {
        let reports = self.0.entry(node).or_default();
        while reports.pop_front_if(|(at, _)| now - *at > ON_TIME_WORK_WINDOW).is_some() {}
        if reports.back().is_none_or(|(at, _)| now - *at >= DELAY_SAMPLE_PERIOD) {
            reports.push_back((now, bytes_per_s));
        }
    }

    /// The median work of a node that has only just become late. The newest reports do not count, since the floors
    /// had yet to show what that work did.
    fn before_it_was_late(&self, now: Time, node: NodeId) -> Option<u64> {
        let reports = self.0.get(&node)?;
        let (last, _) = *reports.back().filter(|(at, _)| now - *at <= ON_TIME_WORK_WINDOW)?;
        let proven = reports.iter().filter(|(at, _)| last - *at >= DELAY_FLOOR_WINDOW);
        let mut work: Vec<_> = proven.filter_map(|(_, bytes_per_s)| *bytes_per_s).collect();
        work.sort_unstable();
        work.get(work.len() / 2).copied()
    }
}

/// The floor of a head's delays for one member, which may be itself.
struct Delay {
    head: NodeId,
    member: NodeId,
    took: Duration,
    latest: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DelayRole {
    Head(NodeId),
    Member(NodeId),
}

pub(crate) struct SlowNode {
    pub node: NodeId,
    /// It is too slow for less work to be the cure.
    pub is_sick: bool,
}

/// The nodes whose lateness is not explained by their load. Those already `set_aside` are left out.
pub(crate) fn slow_nodes(
    view: &ClusterView,
    set_aside: &BTreeSet<NodeId>,
    on_time_work: &mut OnTimeWork,
) -> Vec<SlowNode> {
    let counts = |node: &NodeId| view.alive.contains_key(node) && !set_aside.contains(node);
    let delays = reported_delays(view, set_aside);
    let Some(limit) = late_limit(&delays) else { return Vec::new() };
    let late = late_nodes(&delays, limit);
    let work = |node: &NodeId| view.heartbeat(*node).map_or(0, |it| it.work_bytes_per_s);
    let is_crowded = |node: &NodeId| {
        view.heartbeat(*node).is_some_and(|it| it.health.lanes.iter().any(|lane| lane.is_crowded))
    };
    for node in view.alive.keys().filter(|node| counts(node) && !late.contains(node)) {
        on_time_work.record(view.ctx.now, *node, (!is_crowded(node)).then(|| work(node)));
    }
    let very_late = late_nodes(&delays, VERY_LATE_FACTOR * limit);
    // However busy it is, load that has not risen does not explain a delay that has leapt.
    let has_slowed_down = |node: &NodeId| {
        very_late.contains(node)
            && on_time_work.before_it_was_late(view.ctx.now, *node).is_some_and(|it| work(node) <= it)
    };
    let mut on_time: Vec<_> =
        view.alive.keys().filter(|node| counts(node) && !late.contains(node)).map(work).collect();
    on_time.sort_unstable();
    let has_late_disk = |node| delays.iter().any(|it| [it.head, it.member] == [node; 2] && it.took > limit);
    let is_slow = |node: &NodeId| {
        // A hot lane's followers show that a disk can take its load. They do not show that its head's links can.
        let proven = on_time.get(if has_late_disk(*node) {
            on_time.len().saturating_sub(1)
        } else {
            on_time.len() / 2
        });
        late.len() < on_time.len()
            && !view.is_writing_state(*node)
            && !is_overloaded_without(view, *node)
            && (has_slowed_down(node)
                || proven.is_some_and(|it| {
                    work(node) as f64 <= OVERLOAD_FACTOR * LIGHT_BYTES_PER_S.max(*it) as f64
                }))
    };
    let describe = |node| SlowNode { node, is_sick: has_late_disk(node) || very_late.contains(&node) };
    late.iter().copied().filter(is_slow).map(describe).collect()
}

/// Whether half of the other nodes hold lanes in which appends queue, and in which this node has no part. Some node is
/// always the first to fill in an overloaded region, and the others have no room for its work.
pub(crate) fn is_overloaded_without(view: &ClusterView, node: NodeId) -> bool {
    let is_crowded = |(lane, placement): &(Lane, &Placement)| {
        view.status(*lane, placement, placement.head().node).is_some_and(|status| status.is_crowded)
    };
    let others = view.ctx.map.placements().filter(|(_, placement)| !placement.has_node(node));
    let full: BTreeSet<_> = others.filter(is_crowded).flat_map(|(_, placement)| placement.nodes()).collect();
    2 * full.len() >= view.alive.len()
}

/// Whether the whole region's commits are so slow that a member which keeps its lane waiting for `delay` is not late.
pub(crate) fn is_usual(view: &ClusterView, set_aside: &BTreeSet<NodeId>, delay: Duration) -> bool {
    late_limit(&reported_delays(view, set_aside)).is_some_and(|limit| delay <= limit)
}

fn reported_delays(view: &ClusterView, set_aside: &BTreeSet<NodeId>) -> Vec<Delay> {
    let counts = |node: &NodeId| view.alive.contains_key(node) && !set_aside.contains(node);
    let mut delays = Vec::new();
    for &head in view.alive.keys().filter(|node| counts(node)) {
        let floors = view.heartbeat(head).into_iter().flat_map(|it| &it.health.delays_us);
        let delay = |&MemberDelay { member, floor_us, latest_us }| {
            let [took, latest] = [floor_us, latest_us].map(Duration::from_micros);
            Delay { head, member, took, latest }
        };
        delays.extend(floors.filter(|it| counts(&it.member)).map(delay));
    }
    delays
}

fn late_limit(delays: &[Delay]) -> Option<Duration> {
    // A node's own disk has no link before it, so that delay would make all others seem long.
    let others = delays.iter().filter(|it| it.head != it.member);
    // When all slow down at once, some floor is the first to rise. By then the latest delays all have.
    let mut times: Vec<_> = others.map(|it| it.took.max(it.latest)).collect();
    times.sort_unstable();
    times.get(times.len() / 4).copied().map(late_after)
}

/// The fewest nodes that account for the long delays. The two roles are judged apart, since a node may
/// be slow to send and quick to sync, or the reverse.
fn late_nodes(delays: &[Delay], limit: Duration) -> BTreeSet<NodeId> {
    let roles = |it: &Delay| {
        let head = (it.head != it.member).then_some(DelayRole::Head(it.head));
        (head.into_iter().chain([DelayRole::Member(it.member)]).collect::<Vec<_>>(), it.took > limit)
    };
    let (mut pairs, mut late) = (delays.iter().map(roles).collect::<Vec<_>>(), BTreeSet::new());
    while let Some(role @ (DelayRole::Head(node) | DelayRole::Member(node))) = latest(&pairs) {
        late.insert(node);
        pairs.retain(|(roles, _)| !roles.contains(&role));
    }
    late
}

/// Whoever is late with the largest share of its partners, if that is with its only one, or with two
/// and at least half.
fn latest(pairs: &[(Vec<DelayRole>, bool)]) -> Option<DelayRole> {
    let mut tallies: BTreeMap<DelayRole, (u32, u32)> = BTreeMap::new();
    for (roles, is_late) in pairs {
        for role in roles {
            let (late, all) = tallies.entry(*role).or_default();
            (*late, *all) = (*late + u32::from(*is_late), *all + 1);
        }
    }
    let suspects = tallies.into_iter().filter(|(_, (late, all))| *late >= 2.min(*all) && 2 * late >= *all);
    suspects.max_by_key(|(_, (late, all))| (100 * late / all, *late)).map(|(role, _)| role)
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
            map.placement(ctx.layout.epoch_lane()).into_iter().flat_map(|placement| placement.nodes());
        let mut members: Vec<_> = members.collect();
        members.sort_by_key(|node| map.set_aside.contains(node));
        if map.set_aside.is_empty() || members.first() != Some(&ctx.me.node) {
            return (self.round, self.passing) = Default::default();
        }
        let is_over = |round: &mut ProbeRound| {
            let is_answered = round.results.values().all(Option::is_some);
            ctx.now - round.began
                >= if is_answered {
                    SLOW_NODE_PROBE_INTERVAL
                } else {
                    ctx.tuning.scaled(SLOW_NODE_PROBE_TIMEOUT)
                }
        };
        let mut last = None;
        if let Some(round) = self.round.take_if(is_over) {
            let turn = (ctx.now - round.began).min(SLOW_NODE_PROBE_TIMEOUT) * map.set_aside.len() as u32;
            let passing = self.passing.entry(round.suspect).or_default();
            *passing = if round.has_passed(ctx.me.node) {
                *passing + turn
            } else {
                passing.saturating_sub(2 * turn)
            };
            last = Some(round.suspect);
        }
        self.passing.retain(|node, _| map.set_aside.contains(node));
        // They take turns, or their probes would queue behind each other.
        let next = map.set_aside.iter().find(|node| Some(**node) > last).or(map.set_aside.first());
        if let Some(&suspect) = next.filter(|_| self.round.is_none()) {
            let control =
                members.into_iter().rfind(|node| !map.set_aside.contains(node)).unwrap_or(ctx.me.node);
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
            .retain(|(_, _, came, _)| ctx.now - *came < ctx.tuning.scaled(SLOW_NODE_PROBE_TIMEOUT));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::CommitDelays;

    fn late(pairs: &[(u16, u16, u64)]) -> Vec<u16> {
        let delay = |&(head, member, took_ms)| Delay {
            head: NodeId(head),
            member: NodeId(member),
            took: Duration::from_millis(took_ms),
            latest: Duration::from_millis(took_ms),
        };
        let delays: Vec<_> = pairs.iter().map(delay).collect();
        late_nodes(&delays, late_limit(&delays).unwrap()).into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn a_late_node_does_not_give_its_partners_a_bad_name() {
        let calm = [(1, 2, 3), (2, 3, 4), (3, 1, 3)];
        let slow_to_send = [(1, 4, 3), (4, 2, 90), (4, 5, 90)];
        let slow_to_sync = [(1, 4, 80), (2, 4, 80), (4, 2, 3)];
        for pairs in [slow_to_send, slow_to_sync] {
            assert_eq!(late(&[calm, pairs].concat()), [4]);
        }
    }

    #[test]
    fn one_busy_lane_is_enough_to_find_a_slow_disk() {
        assert_eq!(late(&[(1, 1, 30), (1, 2, 2), (1, 3, 2)]), [1]);
        assert_eq!(late(&[(1, 1, 1), (1, 2, 31), (1, 3, 2)]), [2]);
    }

    #[test]
    fn no_node_is_late_when_all_are_slow() {
        assert_eq!(late(&[(1, 2, 300), (2, 3, 400), (3, 1, 500)]), [0; 0]);
    }

    /// The floor after each fsync, given when it ended and how long it took.
    fn floors_ms<const N: usize>(fsyncs: [(u64, u64); N]) -> [Option<u64>; N] {
        let mut delays = CommitDelays::default();
        fsyncs.map(|(now_ms, took_ms)| {
            let now = Time(0) + Duration::from_millis(now_ms);
            (0..16).for_each(|_| delays.record(now, NodeId(1), Duration::from_millis(took_ms)));
            delays.report(now).first().map(|it| it.floor_us / 1000)
        })
    }

    #[test]
    fn one_slow_fsync_raises_no_floor() {
        let fsyncs = [(0, 1), (100, 1), (200, 1), (900, 300), (1000, 1), (1100, 1), (1500, 200), (1900, 200)];
        assert_eq!(floors_ms(fsyncs), [None, None, Some(1), Some(1), Some(1), Some(1), Some(1), Some(200)]);
    }

    #[test]
    fn nor_do_two_in_a_busy_lane() {
        let fsyncs = [(0, 1), (50, 1), (100, 1), (150, 1), (200, 1), (300, 100), (400, 100)];
        assert_eq!(floors_ms(fsyncs)[6], Some(1));
    }
}
