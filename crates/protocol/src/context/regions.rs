//! What a node knows of the other regions: whether they answer, who they are, where their lanes are.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{
    Epoch, EpochVector, Lane, MAX_ORIGINS, NodeId, Origin, RegionReport, Routes, Split, Stream, Time,
};

use super::{NodeContext, Paths, Relays};
use crate::messages::{Advert, Message, Output, Referral, RegionPing, RegionPong, ShippingMessage};
use crate::state::{Placement, RegionUuids, bit};
use crate::timeouts::{
    READ_REGIONS_INTERVAL, REGION_PING_INTERVAL, REGION_PING_TIMEOUT, REGION_STABLE_DELAY,
    REGION_UNREACHABLE_TIMEOUT, REGION_WRITE_OFF_DELAY,
};

/// How many pings in a row a region must miss before another is believed that it is retired.
const MISSED_IF_RETIRED: u32 = 25;

/// A node pings so many nodes of each region, besides those that have its lanes.
const PINGED: usize = 8;

#[derive(Default)]
pub(crate) struct RemoteRegions {
    regions: BTreeMap<Origin, RemoteRegion>,
    /// Region UUIDs that were heard of, for the controller to pin.
    pub region_uuids: RegionUuids,
    /// What this region has admitted, as a node with no lanes hears it from one that has.
    home_deps: EpochVector,
    /// A bit for each region that some ping has called founded, whether or not this node's cluster file has it.
    founded: u16,
    pub paths: Paths,
}

#[derive(Default)]
struct RemoteRegion {
    routes: Routes,
    deps: EpochVector,
    heard: Option<Time>,
    /// When it was first heard after being out of reach.
    returned: Time,
    /// When a node whose region reaches it last pinged this one.
    relayed: Option<Time>,
    /// When a node of this region that reaches it itself last did.
    reached_nearby: Option<Time>,
    /// When it, or a node that reaches it, last said what it has admitted.
    reported: Option<Time>,
    /// The last node to say that it reaches the region while this one does not, and when.
    referrer: Option<(NodeId, Time)>,
    /// The room for each lane that each of its nodes last told of.
    rooms: BTreeMap<NodeId, u64>,
    missed_pings: u32,
    is_recreated: bool,
    /// An origin of which it has admitted another history than this region has.
    disagrees_about: Option<Origin>,
    /// If it is retired: the epoch of it that every survivor has admitted, and since when.
    agreed: Option<(Epoch, Time)>,
    /// The regions that it has retired.
    retired: BTreeSet<Origin>,
    /// Whether it has said which those are.
    has_answered: bool,
    /// Chooses which of its nodes to ping.
    turn: usize,
}

impl RemoteRegion {
    fn is_reachable(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard < REGION_UNREACHABLE_TIMEOUT)
    }

    fn record_answer(&mut self, now: Time) {
        if !self.is_reachable(now) {
            self.returned = now;
        }
        self.heard = Some(now);
    }
}

impl RemoteRegions {
    pub fn is_reachable(&self, now: Time, origin: Origin) -> bool {
        self.regions.get(&origin).is_some_and(|it| it.is_reachable(now))
    }

    /// Whether it is out of reach even through a third region.
    pub fn has_no_path(&self, now: Time, origin: Origin) -> bool {
        let relayed = self.regions.get(&origin).and_then(|it| it.relayed);
        !self.is_reachable(now, origin) && relayed.is_none_or(|at| now - at >= REGION_UNREACHABLE_TIMEOUT)
    }

    /// A node that answers this one, and reaches a region that this one does not.
    pub fn referrer(&self, now: Time, origin: Origin) -> Option<NodeId> {
        let (node, at) = self.regions.get(&origin)?.referrer?;
        (now - at < REGION_UNREACHABLE_TIMEOUT).then_some(node)
    }

    /// Whether it has been reachable for so long that the other links of the same heal would be back too.
    pub fn is_stable(&self, now: Time, origin: Origin) -> bool {
        self.regions
            .get(&origin)
            .is_some_and(|it| it.is_reachable(now) && now - it.returned >= REGION_STABLE_DELAY)
    }

    /// Whether a living region has been founded that this node's cluster file lacks, as when it missed `admin found`.
    pub fn lacks_region(ctx: &NodeContext) -> bool {
        let (known, listed) = (&ctx.known.regions, ctx.setup.cluster.regions.len() as u8);
        let is_founded = |it| {
            known.founded & bit(it) != 0
                || ctx.map.region_uuids.is_known(it)
                || known.region_uuids.is_known(it)
        };
        (listed..MAX_ORIGINS as u8).map(Origin).any(|it| is_founded(it) && !ctx.map.retired.contains(&it))
    }

    /// Whether some living region is out of reach.
    pub fn is_split(ctx: &NodeContext) -> bool {
        Self::unreachable(ctx).next().is_some()
    }

    fn unreachable(ctx: &NodeContext) -> impl Iterator<Item = Origin> {
        ctx.remote_origins().filter(|origin| {
            !ctx.map.retired.contains(origin) && !ctx.known.regions.is_reachable(ctx.now, *origin)
        })
    }

    /// The other region whose routes name the node, if any does.
    pub fn region_of(&self, node: NodeId) -> Option<Origin> {
        let has_node = |it: &RemoteRegion| it.routes.nodes.iter().any(|listed| listed.id == node);
        self.regions.iter().find(|(_, region)| has_node(region)).map(|(origin, _)| *origin)
    }

    /// A region has been added, which has yet to get what the others have of any that is retired.
    pub fn forget_agreements(&mut self) {
        self.regions.values_mut().for_each(|region| region.agreed = None);
    }

    pub fn record_disagreement(&mut self, region: Origin, about: Option<Origin>) {
        self.regions.entry(region).or_default().disagrees_about = about;
    }

    /// Whether the region has said that it was restored from a bucket.
    pub fn is_restored(&self, region: Origin) -> bool {
        self.regions.get(&region).is_some_and(|it| it.routes.restores > 0)
    }

    /// The highest that any region has given.
    pub fn restored_numbering(&self) -> sennit_wire::RestoredNumbering {
        self.regions.values().map(|it| it.routes.numberings.restored).max().unwrap_or_default()
    }

    /// The most data lanes that any region has been asked for.
    pub fn wanted_lanes(&self) -> u16 {
        self.regions.values().map(|it| it.routes.wanted_lanes).max().unwrap_or(0)
    }

    /// How many data lanes the region has said to be open.
    pub fn open_lanes(&self, region: Origin) -> u16 {
        self.regions.get(&region).map_or(0, |it| it.routes.open_lanes)
    }

    /// The origin's splits, as the regions of this cluster's present life have told of them. Some may be repeated.
    pub fn splits_of(ctx: &NodeContext, origin: Origin) -> impl Iterator<Item = Split> {
        let routes = ctx.known.regions.regions.iter().filter(|(region, _)| ctx.may_exchange_with(**region));
        routes.flat_map(|(_, it)| it.routes.splits.iter()).filter(move |split| split.origin == origin)
    }

    /// The lane's replicas in that region, the head first.
    pub fn replicas(&self, origin: Origin, lane: Lane) -> &[NodeId] {
        let route = self.regions.get(&origin).and_then(|it| it.routes.lanes.get(usize::from(lane.0)));
        route.map_or(&[], |route| &route.replicas)
    }

    /// The room that a region in reach has for backlogs of this node's lanes. A lane can go on without its fullest members.
    pub(super) fn room_for_own_lanes(ctx: &NodeContext, origin: Origin) -> Option<u64> {
        let region = ctx.known.regions.regions.get(&origin).filter(|it| it.is_reachable(ctx.now))?;
        let of_lane = |(lane, _)| {
            let replicas = ctx.known.regions.replicas(origin, lane).iter();
            let mut rooms = Vec::from_iter(replicas.filter_map(|node| region.rooms.get(node).copied()));
            rooms.sort_unstable();
            rooms.get(rooms.len().saturating_sub(ctx.setup.tuning.min_replicas.into())).copied()
        };
        ctx.own_lanes().map(of_lane).reduce(|sum, room| Some(sum?.saturating_add(room?)))?
    }

    pub fn nodes(&self, origin: Origin) -> impl Iterator<Item = NodeId> {
        self.regions.get(&origin).into_iter().flat_map(|it| &it.routes.nodes).map(|node| node.id)
    }

    pub fn tick(ctx: &mut NodeContext) {
        if !ctx.is_period_start(REGION_PING_INTERVAL) {
            return;
        }
        ctx.known.regions.paths.expire(ctx.now);
        if Self::lacks_region(ctx) && ctx.is_period_start(READ_REGIONS_INTERVAL) {
            ctx.outputs.push_back(Output::ReadRegions);
        }
        Self::ping_home(ctx);
        for origin in ctx.remote_origins() {
            let (turn, agreed) = (usize::from(ctx.setup.me.node.0), Self::agreed_on(ctx, origin));
            let region = ctx
                .known
                .regions
                .regions
                .entry(origin)
                .or_insert(RemoteRegion { turn, ..RemoteRegion::default() });
            region.agreed = agreed
                .map(|epoch| region.agreed.filter(|(known, _)| *known == epoch).unwrap_or((epoch, ctx.now)));
            region.turn +=
                usize::from(region.heard.is_none_or(|heard| ctx.now - heard >= REGION_PING_TIMEOUT));
            region.missed_pings = region.missed_pings.saturating_add(1);
            if !ctx.map.retired.contains(&origin) {
                Self::ping_region(ctx, origin);
            }
        }
    }

    /// Pings the nodes that the region last said it had. While it is out of reach, this also pings
    /// the others that it is known to have had or gained, since it may have been replaced meanwhile.
    fn ping_region(ctx: &mut NodeContext, origin: Origin) {
        let region = &ctx.known.regions.regions[&origin];
        let routed: Vec<_> = region.routes.nodes.iter().map(|node| node.id).collect();
        let is_sought =
            |node: &NodeId| routed.is_empty() || (!region.is_reachable(ctx.now) && !routed.contains(node));
        let others: Vec<_> = ctx.known_nodes(origin).map(|node| node.id).filter(is_sought).collect();
        let (turn, known_routes) = (region.turn, region.routes.version);
        let mut nodes = BTreeSet::from_iter(some_of(&routed, turn).chain(some_of(&others, turn)));
        nodes.extend(routed.iter().filter(|node| ctx.known.regions.paths.answers(ctx.now, **node)));
        nodes.extend(ctx.own_lanes().flat_map(|(lane, _)| ctx.known.regions.replicas(origin, lane)));
        for node in nodes {
            Self::send_ping(ctx, origin, node, known_routes);
        }
    }

    fn send_ping(ctx: &mut NodeContext, region: Origin, to: NodeId, known_routes: (u64, u64)) {
        let caller = ctx.address_of(ctx.setup.me.node).expect("a node is in its own cluster file").clone();
        let unreachable = Vec::from_iter(Self::unreachable(ctx));
        let is_reached_nearby = |origin: &Origin| {
            let at = ctx.known.regions.regions.get(origin).and_then(|it| it.reached_nearby);
            at.is_some_and(|at| ctx.now - at < REGION_PING_TIMEOUT)
        };
        let reached_nearby = unreachable.iter().copied().filter(is_reached_nearby).collect();
        let (origin, nanos) = (ctx.setup.origin, ctx.now.0);
        let is_sought = |it: &Origin| ctx.map.elders & bit(*it) != 0 && region != origin && region != *it;
        let sought = unreachable.iter().copied().filter(is_sought).collect();
        let is_founded = |it: &Origin| ctx.map.region_uuids.is_known(*it) && !ctx.map.retired.contains(it);
        let founded = ctx.setup.cluster.origins().filter(is_founded).fold(0, |bits, it| bits | bit(it));
        let ping =
            RegionPing { origin, caller, known_routes, unreachable, reached_nearby, sought, founded, nanos };
        ctx.known.regions.paths.record_ping(ctx.now, to, region, region == ctx.setup.origin);
        // A gateway may then have to choose between third regions that only relays reach, and must know what each has.
        if ping.unreachable.len() > 1
            && let Some(relays @ [Some(_), _]) = ctx.known.regions.paths.relays_to(ctx.now, to)
        {
            ctx.send_batch(to, relays, vec![ShippingMessage::Ping(Box::new(ping.clone()))]);
        }
        ctx.send(to, Message::Shipping(ShippingMessage::Ping(Box::new(ping))));
    }

    /// Neighbours say what they have copied, whom they reach, and where a region is that this node cannot reach. A node
    /// with no lanes also sees no admissions, and its retention would wait for them for ever.
    fn ping_home(ctx: &mut NodeContext) {
        if ctx.remote_origins().next().is_none() {
            return;
        }
        let present = Vec::from_iter(ctx.map.present_nodes());
        let mut nodes = BTreeSet::from_iter(some_of(&present, ctx.setup.me.node.0.into()));
        nodes.extend(ctx.own_lanes().flat_map(|(_, placement)| placement.nodes()));
        nodes.extend(ctx.map.placement(ctx.setup.layout.epoch_lane()).map(|placement| placement.head().node));
        nodes.remove(&ctx.setup.me.node);
        for node in nodes {
            Self::send_ping(ctx, ctx.setup.origin, node, ctx.map.routes_version());
        }
    }

    /// A new connection shows a known region to be back, a round trip before it can answer a ping.
    pub fn handle_up(&mut self, now: Time, node: NodeId) {
        self.paths.handle_up(now, node);
        for region in self.regions.values_mut().filter(|region| !region.is_recreated) {
            if region.routes.nodes.iter().any(|listed| listed.id == node) {
                region.record_answer(now);
            }
        }
    }

    pub fn handle_ping(ctx: &mut NodeContext, from: NodeId, back: Relays, ping: RegionPing) {
        let RegionPing { origin, caller, known_routes, unreachable, reached_nearby, sought, founded, nanos } =
            ping;
        ctx.known.regions.founded |= founded;
        if caller.id == from {
            ctx.learn_address(origin, &caller);
        }
        for (other, region) in &mut ctx.known.regions.regions {
            let is_reached = !unreachable.contains(other);
            if is_reached || reached_nearby.contains(other) {
                region.relayed = Some(ctx.now);
            }
            if is_reached && origin == ctx.setup.origin {
                region.reached_nearby = Some(ctx.now);
            }
        }
        let paths = &ctx.known.regions.paths;
        // A region that has yet to be compared with this one is offered no entries.
        let is_compared = ctx.may_exchange_with(origin);
        let offers = paths.offers.iter().filter(|offer| is_compared || offer.is_new()).copied().collect();
        let (reaches, reaches_sought) =
            (paths.reaches(ctx.now, origin == ctx.setup.origin), paths.reaches_in(ctx.now, &sought));
        let is_busy = ctx.flow.scheduler.is_busy(ctx.now);
        let advert = Advert { ping_nanos: nanos, reaches, reaches_sought, offers, is_busy };
        let wants_routes = |it: &Origin| ctx.map.nodes.contains_key(&from) || sought.contains(it);
        let referrals =
            unreachable.iter().filter_map(|it| Self::referral(ctx, *it, wants_routes(it))).collect();
        Self::send_pong(ctx, from, back, known_routes, referrals, Some(advert));
    }

    /// Tells the other regions that lanes have moved. They may be pinging and pulling from a node that has been cut
    /// off from this region, which answers them but has nothing new.
    pub fn announce_routes(ctx: &mut NodeContext) {
        let reachable =
            ctx.remote_origins().filter(|origin| ctx.known.regions.is_reachable(ctx.now, *origin));
        for node in reachable.flat_map(|origin| ctx.known.regions.nodes(origin)).collect::<Vec<_>>() {
            Self::send_pong(ctx, node, Relays::default(), (0, 0), Vec::new(), None);
        }
    }

    fn send_pong(
        ctx: &mut NodeContext,
        to: NodeId,
        relays: Relays,
        known_routes: (u64, u64),
        referrals: Vec<Referral>,
        advert: Option<Advert>,
    ) {
        // Until a lane has committed something, a power cut could make the region forget its region UUID.
        if ctx.map.has_history() {
            let routes = supersedes(ctx.map.routes_version(), known_routes).then(|| ctx.routes());
            let answer = RegionPong {
                origin: ctx.setup.origin,
                region_uuids: ctx.map.region_uuids,
                deps: admitted_by(ctx, ctx.setup.origin),
                routes,
                retired: ctx.map.retired.clone(),
                room_per_lane: ctx.room_per_lane(),
                referrals,
                advert,
            };
            let pong = ShippingMessage::Pong(Box::new(answer));
            match relays {
                [None, _] => ctx.send(to, Message::Shipping(pong)),
                _ => ctx.send_batch(to, relays, vec![pong]),
            }
        }
    }

    fn referral(ctx: &NodeContext, origin: Origin, wants_routes: bool) -> Option<Referral> {
        let region = ctx.known.regions.regions.get(&origin)?;
        let is_current = region.is_reachable(ctx.now) && !region.routes.nodes.is_empty();
        let nodes =
            if is_current { region.routes.nodes.clone() } else { ctx.known_nodes(origin).cloned().collect() };
        let routes = (is_current && wants_routes).then(|| region.routes.clone());
        Some(Referral { origin, nodes, is_current, deps: Self::known_admitted(ctx, origin), routes })
    }

    fn handle_referral(ctx: &mut NodeContext, from: NodeId, referral: &Referral, region_uuids: &RegionUuids) {
        let Referral { origin, nodes, is_current, deps, routes } = referral;
        let Some(region) = ctx.known.regions.regions.get_mut(origin) else { return };
        if region.is_reachable(ctx.now) {
            return;
        }
        if ctx.map.region_uuids.is_same(region_uuids, *origin)
            && ctx.map.region_uuids.is_same(region_uuids, ctx.setup.origin)
        {
            region.deps.merge(deps);
            if *is_current {
                (region.reported, region.referrer) = (Some(ctx.now), Some((from, ctx.now)));
            }
            if let Some(routes) = routes.as_ref().filter(|it| supersedes(it.version, region.routes.version)) {
                region.routes = routes.clone();
            }
        }
        let learn =
            if *is_current { NodeContext::learn_address } else { NodeContext::learn_address_if_unknown };
        nodes.iter().for_each(|info| learn(ctx, *origin, info));
    }

    pub fn handle_relayed_pong(ctx: &mut NodeContext, from: NodeId, answer: RegionPong) {
        if let Some(advert) =
            answer.advert.filter(|_| !answer.region_uuids.conflicts_with(&ctx.map.region_uuids))
        {
            ctx.known.regions.paths.handle_relayed_advert(ctx.now, from, advert);
        }
    }

    pub fn handle_pong(ctx: &mut NodeContext, from: NodeId, answer: RegionPong) {
        if !answer.region_uuids.conflicts_with(&ctx.map.region_uuids) {
            if let Some(advert) = answer.advert {
                ctx.known.regions.paths.handle_advert(ctx.now, from, advert);
            }
            answer.referrals.iter().for_each(|it| Self::handle_referral(ctx, from, it, &answer.region_uuids));
        }
        if answer.origin == ctx.setup.origin && !answer.region_uuids.conflicts_with(&ctx.map.region_uuids) {
            return ctx.known.regions.home_deps.merge(&answer.deps);
        }
        let Some(region) = ctx.known.regions.regions.get_mut(&answer.origin) else { return };
        region.is_recreated = answer.region_uuids.conflicts_with(&ctx.map.region_uuids);
        if region.is_recreated {
            reached!("a re-created region was refused");
            return;
        }
        region.record_answer(ctx.now);
        (region.missed_pings, region.reported) = (0, Some(ctx.now));
        region.retired.extend(answer.retired);
        region.has_answered = true;
        region.rooms.insert(from, answer.room_per_lane);
        region.deps.merge(&answer.deps);
        if let Some(routes) = answer.routes.filter(|routes| supersedes(routes.version, region.routes.version))
        {
            let nodes = routes.nodes.clone();
            region.routes = routes;
            ctx.learn_region(answer.origin, &nodes);
        }
        ctx.known.regions.region_uuids.fill_from(&answer.region_uuids);
    }

    /// The regions that an operator has retired elsewhere. Retiring cannot be undone, so a region
    /// is not believed about one that still answers.
    pub fn retired_elsewhere(ctx: &NodeContext) -> impl Iterator<Item = Origin> {
        let regions = &ctx.known.regions.regions;
        Self::said_to_be_retired(ctx)
            .filter(|origin| regions.get(origin).is_some_and(|it| it.missed_pings >= MISSED_IF_RETIRED))
    }

    /// C11: whether an operator has begun to retire this region. If it outlives all the others, it serves again.
    pub fn is_home_retiring(ctx: &NodeContext) -> bool {
        ctx.map.is_retiring && ctx.remote_origins().any(|origin| !ctx.map.retired.contains(&origin))
    }

    /// Whether this region must make no entry, since no other might ever get it.
    pub fn is_home_closed(ctx: &NodeContext) -> bool {
        Self::is_home_retiring(ctx) || Self::is_home_retired(ctx)
    }

    /// Whether another region has retired this one, and so would never get what it acknowledged.
    pub fn is_home_retired(ctx: &NodeContext) -> bool {
        // If the map does not say which it was, it may be any that has yet to answer.
        let is_suspect = |origin: Origin| {
            ctx.known.regions.regions.get(&origin).is_none_or(|it| !it.has_answered)
                && Self::is_believed(ctx, origin)
        };
        Self::home_retired_by(ctx).next().is_some()
            || ctx.map.is_retired_by_someone(ctx.setup.origin) && ctx.remote_origins().any(is_suspect)
    }

    /// Those that have told this node so, and those in the map, which outlasts a restart.
    pub fn home_retired_by(ctx: &NodeContext) -> impl Iterator<Item = Origin> {
        let heard = ctx.known.regions.regions.iter().filter(|(_, it)| it.retired.contains(&ctx.setup.origin));
        let witnesses = heard.map(|(origin, _)| origin).chain(&ctx.map.retired_by).copied();
        witnesses.filter(|origin| Self::is_believed(ctx, *origin))
    }

    fn said_to_be_retired(ctx: &NodeContext) -> impl Iterator<Item = Origin> {
        let regions = ctx.known.regions.regions.iter();
        let witnesses =
            regions.filter(|(origin, it)| !it.retired.is_empty() && Self::is_believed(ctx, **origin));
        witnesses.flat_map(|(_, it)| &it.retired).copied()
    }

    /// A region is not believed if anyone has retired it in turn.
    fn is_believed(ctx: &NodeContext, origin: Origin) -> bool {
        !ctx.map.retired.contains(&origin)
            && ctx.known.regions.regions.values().all(|it| !it.retired.contains(&origin))
    }

    /// For each origin, the newest epoch that every living region has admitted. Retention goes no
    /// further. Nothing is known of a region that this node lacks, nor of any once this region has lost its history.
    pub fn shipped(ctx: &NodeContext) -> EpochVector {
        let mut shipped = EpochVector::default();
        if Self::lacks_region(ctx) || ctx.is_rolled_back() {
            return shipped;
        }
        ctx.setup.cluster.origins().for_each(|origin| shipped[origin] = Epoch(u64::MAX));
        for (region, mut admitted) in Self::survivors(ctx) {
            // C6: until they are compared, it may speak of epochs that this region has lost, and has opened again.
            if !ctx.may_exchange_with(region) {
                admitted[ctx.setup.origin] = admitted_by(ctx, region)[ctx.setup.origin];
            }
            admitted[region] = Epoch(u64::MAX);
            shipped = shipped.lowest(&admitted);
        }
        // A destroyed region's last epochs may be copied only in part. No one will ever admit those.
        for origin in ctx.remote_origins().filter(|origin| Self::is_agreed_on(ctx, *origin)) {
            shipped[origin] = Epoch(u64::MAX);
        }
        shipped
    }

    /// The newest epoch of this region that every living region within reach has admitted.
    pub fn admitted_within_reach(ctx: &NodeContext) -> Epoch {
        let reachable = Self::survivors(ctx).filter(|(it, _)| ctx.known.regions.is_reachable(ctx.now, *it));
        reachable.map(|(_, admitted)| admitted[ctx.setup.origin]).min().unwrap_or(Epoch(u64::MAX))
    }

    /// The newest epoch of the origin that some living region is known to have admitted.
    pub fn admitted_by_any(ctx: &NodeContext, origin: Origin) -> Epoch {
        Self::survivors(ctx).map(|(_, admitted)| admitted[origin]).max().unwrap_or_default()
    }

    pub fn admitted_here(ctx: &NodeContext) -> EpochVector {
        admitted_by(ctx, ctx.setup.origin)
    }

    /// Whether the origin is retired, and no more of it is expected to turn up. No later split or restart undoes that.
    pub fn is_written_off(ctx: &NodeContext, origin: Origin) -> bool {
        ctx.map.written_off.contains(&origin) || Self::is_agreed_on(ctx, origin)
    }

    /// Whether the origin is retired, and every survivor now has the same of it. A region that is added has less at first.
    fn is_agreed_on(ctx: &NodeContext, origin: Origin) -> bool {
        let agreed = ctx.known.regions.regions.get(&origin).and_then(|region| region.agreed);
        agreed.is_some_and(|(_, since)| ctx.now - since >= REGION_WRITE_OFF_DELAY)
    }

    /// Each living region, and what it is known to have admitted.
    fn survivors(ctx: &NodeContext) -> impl Iterator<Item = (Origin, EpochVector)> {
        let living = ctx.setup.cluster.origins().filter(|region| !ctx.map.retired.contains(region));
        living.map(|region| (region, Self::known_admitted(ctx, region)))
    }

    /// What a region has admitted, by its own word or by its streams on this node.
    fn known_admitted(ctx: &NodeContext, region: Origin) -> EpochVector {
        let mut admitted = admitted_by(ctx, region);
        ctx.known.regions.regions.get(&region).inspect(|region| admitted.merge(&region.deps));
        admitted
    }

    /// Whether every living region has lately said what it has admitted, itself or through another.
    pub fn hears_all_survivors(ctx: &NodeContext) -> bool {
        let is_heard =
            |it: &RemoteRegion| it.reported.is_some_and(|at| ctx.now - at < REGION_UNREACHABLE_TIMEOUT);
        let mut living = ctx.remote_origins().filter(|region| !ctx.map.retired.contains(region));
        living.all(|region| ctx.known.regions.regions.get(&region).is_some_and(is_heard))
    }

    /// The newest admitted epoch of a retired origin, if every survivor answers and has the same.
    fn agreed_on(ctx: &NodeContext, origin: Origin) -> Option<Epoch> {
        let own = ctx.map.retired.contains(&origin).then(|| admitted_by(ctx, ctx.setup.origin)[origin])?;
        let is_same = Self::survivors(ctx).all(|(_, admitted)| admitted[origin] == own);
        (is_same && Self::hears_all_survivors(ctx)).then_some(own)
    }

    pub fn reports(ctx: &NodeContext) -> Vec<RegionReport> {
        let heard_at =
            |origin| ctx.known.regions.regions.get(&origin).and_then(|it| it.heard.max(it.relayed));
        let report = |origin| RegionReport {
            origin,
            name: ctx.setup.cluster.region(origin).map(|it| it.name.clone()),
            silent_ms: heard_at(origin).map(|at| (ctx.now - at).as_millis() as u64),
            reachable: ctx.known.regions.is_reachable(ctx.now, origin),
            admitted: Self::known_admitted(ctx, origin)[ctx.setup.origin],
            retired: ctx.map.retired.contains(&origin),
            is_recreated: ctx.known.regions.regions.get(&origin).is_some_and(|region| region.is_recreated),
            met: ctx.map.region_uuids.is_known(origin),
            has_no_path: ctx.known.regions.has_no_path(ctx.now, origin),
            disagrees_about: ctx.known.regions.regions.get(&origin).and_then(|it| it.disagrees_about),
        };
        ctx.remote_origins().map(report).collect()
    }
}

/// [`PINGED`] of the nodes. `turn` chooses which.
fn some_of(nodes: &[NodeId], turn: usize) -> impl Iterator<Item = NodeId> {
    (turn..turn + PINGED.min(nodes.len())).map(|place| nodes[place % nodes.len()])
}

impl NodeContext {
    pub(super) fn own_lanes(&self) -> impl Iterator<Item = (Lane, &Placement)> {
        (0..).map(Lane).zip(&self.map.lanes).filter(|(_, placement)| placement.has_node(self.setup.me.node))
    }
}

/// Another incarnation is taken even if it is lower, as it can be once every disk that knew of the
/// last has been lost or rolled back. If it is only stale, a later ping puts that right.
fn supersedes(offered: (u64, u64), known: (u64, u64)) -> bool {
    offered.0 != known.0 || offered > known
}

/// What the streams on this node, or its own region's word, show a region to have admitted.
fn admitted_by(ctx: &NodeContext, origin: Origin) -> EpochVector {
    let mut deps =
        if origin == ctx.setup.origin { ctx.known.regions.home_deps } else { EpochVector::default() };
    ctx.setup.layout.all_lanes().for_each(|lane| deps.merge(&ctx.store.tip(Stream { lane, origin }).deps));
    deps
}
