//! Leaving a path that answers pings, but is slow or carries no records.
//!
//! Signal: a session has waited [`SLOW_PATH_DELAY`] for records that its source has. The node then times a padded probe
//!         through neighbours of both ends, and one from a third region.
//! Action: it takes the first way that proves [`GAIN`] times as fast, until a probe of the direct path is as prompt. If the
//!         fault is a region's own link, every probe queues for it too, so nothing changes and no record crosses twice.
//! Gauge:  each new path and source is logged.
//!
//! See journal/292.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Origin, Time};

use super::inflow::Inflow;
use super::receiver::Source;
use crate::context::{NodeContext, Relays};
use crate::messages::{SessionKey, ShippingMessage};
use crate::timeouts::{MAX_PATH_PROBE_INTERVAL, MAX_PROBE_LATENESS, SLOW_PATH_DELAY, TICK};

const PROBE_BYTES: usize = 32 << 10;
static PADDING: [u8; PROBE_BYTES] = incompressible();
const GAIN: f64 = 4.0;

/// A probe is timed no more finely than this. So a session that gets 4 MB a second is left alone.
const RESOLUTION: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct SlowPaths(BTreeMap<NodeId, SlowPath>);

struct SlowPath {
    region: Origin,
    /// The way in use, and how late its probe was.
    taken: Option<(Way, Duration)>,
    probes: Vec<Probe>,
    probe_at: Time,
    interval: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Way {
    Direct,
    Neighbours(Relays),
    ThirdRegion(Source),
}

struct Probe {
    id: u64,
    way: Way,
    sent: Time,
    /// When its answer with no padding came.
    answered: Option<Time>,
}

impl SlowPaths {
    /// Whether the region's streams are better pulled from a third.
    pub fn avoids(&self, region: Origin) -> bool {
        self.0.values().any(|it| it.region == region && matches!(it.taken, Some((Way::ThirdRegion(_), _))))
    }

    /// How fast a probe came by the way round that this source is on, or zero if it is on none.
    pub fn probed_bytes_per_s(&self, region: Origin, node: NodeId) -> f64 {
        let lateness = self.0.iter().find_map(|(slow, path)| match path.taken? {
            (Way::ThirdRegion((third, _)), lateness) => (third == region).then_some(lateness),
            (_, lateness) => (*slow == node).then_some(lateness),
        });
        lateness.map_or(0.0, |it| PROBE_BYTES as f64 * k!(PROBED, 3) / it.as_secs_f64())
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, inflows: &BTreeMap<SessionKey, Inflow>) {
        for (key, inflow) in inflows {
            if !key.is_backfill && inflow.region != ctx.setup.origin && is_slow(inflow, RESOLUTION) {
                let (region, probe_at, interval) = (inflow.region, ctx.now, SLOW_PATH_DELAY);
                self.0.entry(key.node).or_insert(SlowPath {
                    region,
                    taken: None,
                    probes: Vec::new(),
                    probe_at,
                    interval,
                });
            }
        }
        self.0.retain(|&node, path| {
            if let Some((Way::Neighbours(relays), _)) = path.taken
                && !ctx.known.regions.paths.other_ways(ctx.now, node).contains(&relays)
            {
                path.take(ctx, node, Way::Direct, Duration::ZERO);
            }
            if ctx.now < path.probe_at {
                return true;
            }
            let is_slow = inflows
                .get(&SessionKey { node, is_backfill: false })
                .is_some_and(|it| is_slow(it, RESOLUTION));
            path.probe(ctx, node, is_slow);
            is_slow || path.taken.is_some()
        });
    }

    pub fn answer_probe(ctx: &mut NodeContext, to: NodeId, relays: Relays, id: u64) {
        for padding in [&[][..], &PADDING] {
            ctx.send_batch(to, relays, vec![ShippingMessage::ProbeAnswer { id, padding: padding.into() }]);
        }
    }

    pub fn handle_answer(
        &mut self,
        ctx: &mut NodeContext,
        inflows: &BTreeMap<SessionKey, Inflow>,
        id: u64,
        is_padded: bool,
    ) {
        for (&node, path) in &mut self.0 {
            let Some(probe) = path.probes.iter_mut().find(|probe| probe.id == id) else { continue };
            let (way, answered) = (probe.way, *probe.answered.get_or_insert(ctx.now));
            // Both answers may have waited in one queue, and then come close together.
            let queued = (ctx.now - probe.sent).saturating_sub(2 * ctx.known.regions.paths.round_trip(node));
            let lateness = RESOLUTION.max(ctx.now - answered).max(queued);
            let is_better = match way {
                Way::Direct => path.taken.is_some_and(|(_, other)| lateness <= 2 * other),
                _ => inflows
                    .get(&SessionKey { node, is_backfill: false })
                    .is_some_and(|it| is_slow(it, lateness)),
            };
            if is_padded && is_better && lateness <= MAX_PROBE_LATENESS {
                path.take(ctx, node, way, lateness);
            }
        }
    }
}

impl SlowPath {
    fn probe(&mut self, ctx: &mut NodeContext, node: NodeId, is_slow: bool) {
        let paths = &ctx.known.regions.paths;
        let mut ways = Vec::from_iter(self.taken.map(|_| Way::Direct));
        if is_slow && paths.answers(ctx.now, node) {
            let is_third = |it: &Origin| *it != self.region && !ctx.map.retired.contains(it);
            let thirds = ctx.remote_origins().filter(is_third).flat_map(|third| ctx.known.regions.nodes(third).map(move |node| (third, node)));
            let thirds = Vec::from_iter(thirds.filter(|(_, node)| paths.answers(ctx.now, *node)));
            ways.extend(ctx.random.choice(paths.other_ways(ctx.now, node)).map(Way::Neighbours));
            ways.extend(ctx.random.choice(thirds).map(Way::ThirdRegion));
        }
        if !ways.is_empty() {
            self.interval = MAX_PATH_PROBE_INTERVAL.min(2 * self.interval);
        }
        self.probe_at = ctx.now + self.interval;
        self.probes.clear();
        for way in ways {
            let id = ctx.random.u64(..);
            let (to, relays) = match way {
                Way::Direct => (node, Relays::default()),
                Way::Neighbours(relays) => (node, relays),
                Way::ThirdRegion((_, other)) => (other, Relays::default()),
            };
            ctx.send_batch(to, relays, vec![ShippingMessage::Probe { id }]);
            self.probes.push(Probe { id, way, sent: ctx.now, answered: None });
        }
    }

    fn take(&mut self, ctx: &mut NodeContext, node: NodeId, way: Way, lateness: Duration) {
        reached!("a slow path was left, or taken again");
        match way {
            Way::Neighbours(relays) => ctx.known.regions.paths.detours.insert(node, relays),
            Way::Direct | Way::ThirdRegion(_) => ctx.known.regions.paths.detours.remove(&node),
        };
        self.taken = (!matches!(way, Way::Direct)).then_some((way, lateness));
        self.probe_at = ctx.now + if self.taken.is_some() { 2 * SLOW_PATH_DELAY } else { self.interval };
        self.probes.clear();
    }
}

/// Whether the session would gain by a path whose probe is so late.
fn is_slow(inflow: &Inflow, lateness: Duration) -> bool {
    let is_beaten = |bytes_per_s: f64| GAIN * bytes_per_s * lateness.as_secs_f64() < PROBE_BYTES as f64;
    // A heal has no time for that wait. Its first window shows the speed of the link.
    let is_late = inflow.demand.lateness >= SLOW_PATH_DELAY
        || (inflow.demand.is_old && inflow.demand.lateness >= 2 * TICK && is_beaten(GAIN * inflow.link_bytes_per_s));
    is_late && !inflow.is_held_back() && is_beaten(inflow.useful.bytes_per_s)
}

/// A link may compress. These are the high bytes of a linear congruential generator.
const fn incompressible() -> [u8; PROBE_BYTES] {
    let (mut bytes, mut state, mut place) = ([0; PROBE_BYTES], 1_u64, 0);
    while place < PROBE_BYTES {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        bytes[place] = (state >> 56) as u8;
        place += 1;
    }
    bytes
}
