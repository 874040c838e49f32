//! What a node knows of the other regions: whether they answer, who they are, where their lanes are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Epoch, Lane, Links, NodeId, Origin, RegionReport, Routes, Stream, Time};

use super::{Hail, HailAnswer, Referral, ShippingMessage};
use crate::control::Births;
use crate::host::Host;
use crate::message::Message;

const HAIL_EVERY: Duration = Duration::from_millis(200);

/// After this much silence another node of the region is tried.
const TRY_ANOTHER_AFTER: Duration = Duration::from_millis(500);
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1200);

/// At a heal, links come back in any order. This is time enough for all of them.
const SETTLED_AFTER: Duration = Duration::from_millis(400);

/// How long the survivors must agree on what they have of a retired region, before the rest of it is
/// taken to be lost.
const WRITE_OFF_AFTER: Duration = Duration::from_secs(3);

/// How many hails in a row a region must miss before another is believed that it is retired.
const MISSED_IF_RETIRED: u32 = 25;

#[derive(Default)]
pub(crate) struct Neighbours {
    regions: BTreeMap<Origin, Neighbour>,
    /// Births that were heard of, for the controller to pin.
    pub births: Births,
    /// What this region has admitted, as a node with no lanes hears it from one that has.
    home_links: Links,
    /// Chooses which of this region's nodes to ask for referrals.
    home_turn: usize,
}

#[derive(Default)]
struct Neighbour {
    routes: Routes,
    links: Links,
    heard: Option<Time>,
    /// When it was first heard after being out of reach.
    returned: Time,
    missed_hails: u32,
    impostor: bool,
    /// An origin of which it has admitted another history than this region has.
    disagrees_about: Option<Origin>,
    /// If it is retired: the epoch of it that every survivor has admitted, and since when.
    agreed: Option<(Epoch, Time)>,
    /// The regions that it has retired.
    retired: BTreeSet<Origin>,
    /// Chooses which of its nodes to hail.
    turn: usize,
}

impl Neighbour {
    fn is_reachable(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard < UNREACHABLE_AFTER)
    }

    fn hear(&mut self, now: Time) {
        if !self.is_reachable(now) {
            self.returned = now;
        }
        self.heard = Some(now);
    }
}

impl Neighbours {
    pub fn is_reachable(&self, now: Time, origin: Origin) -> bool {
        self.regions.get(&origin).is_some_and(|it| it.is_reachable(now))
    }

    /// Whether it has been reachable for so long that the other links of the same heal would be back too.
    pub fn is_settled(&self, now: Time, origin: Origin) -> bool {
        self.regions.get(&origin).is_some_and(|it| it.is_reachable(now) && now - it.returned >= SETTLED_AFTER)
    }

    /// Whether some living region is out of reach.
    pub fn is_split(host: &Host) -> bool {
        Self::unreachable(host).next().is_some()
    }

    fn unreachable(host: &Host) -> impl Iterator<Item = Origin> {
        host.remote_origins().filter(|origin| {
            !host.map.retired.contains(origin) && !host.neighbours.is_reachable(host.now, *origin)
        })
    }

    /// The other region whose routes name the node, if any does.
    pub fn region_of(&self, node: NodeId) -> Option<Origin> {
        let has_node = |it: &Neighbour| it.routes.nodes.iter().any(|listed| listed.id == node);
        self.regions.iter().find(|(_, neighbour)| has_node(neighbour)).map(|(origin, _)| *origin)
    }

    pub fn record_disagreement(&mut self, region: Origin, about: Origin) {
        self.regions.entry(region).or_default().disagrees_about = Some(about);
    }

    /// The lane's replicas in that region, the head first.
    pub fn replicas(&self, origin: Origin, lane: Lane) -> &[NodeId] {
        let route = self.regions.get(&origin).and_then(|it| it.routes.lanes.get(usize::from(lane.0)));
        route.map_or(&[], |route| &route.replicas)
    }

    pub fn nodes(&self, origin: Origin) -> impl Iterator<Item = NodeId> {
        self.regions.get(&origin).into_iter().flat_map(|it| &it.routes.nodes).map(|node| node.id)
    }

    pub fn tick(host: &mut Host) {
        if !host.is_beat(HAIL_EVERY) {
            return;
        }
        Self::hail_home(host);
        for origin in host.remote_origins() {
            let (turn, agreed) = (usize::from(host.me.node.0), Self::agreed_on(host, origin));
            let neighbour =
                host.neighbours.regions.entry(origin).or_insert(Neighbour { turn, ..Neighbour::default() });
            neighbour.agreed = agreed.map(|epoch| {
                neighbour.agreed.filter(|(known, _)| *known == epoch).unwrap_or((epoch, host.now))
            });
            neighbour.turn +=
                usize::from(neighbour.heard.is_none_or(|heard| host.now - heard >= TRY_ANOTHER_AFTER));
            neighbour.missed_hails = neighbour.missed_hails.saturating_add(1);
            if !host.map.retired.contains(&origin) {
                Self::hail_region(host, origin);
            }
        }
    }

    /// Hails one of the nodes that the region last said it had. While it is out of reach, this also hails one
    /// of the others that it is known to have had or gained, since it may have been replaced meanwhile.
    fn hail_region(host: &mut Host, origin: Origin) {
        let neighbour = &host.neighbours.regions[&origin];
        let routed: Vec<_> = neighbour.routes.nodes.iter().map(|node| node.id).collect();
        let is_sought = |node: &NodeId| {
            routed.is_empty() || (!neighbour.is_reachable(host.now) && !routed.contains(node))
        };
        let others: Vec<_> = host.known_nodes(origin).map(|node| node.id).filter(is_sought).collect();
        let (turn, known_routes) = (neighbour.turn, neighbour.routes.version);
        for nodes in [routed, others].into_iter().filter(|nodes| !nodes.is_empty()) {
            Self::send_hail(host, nodes[turn % nodes.len()], known_routes);
        }
    }

    fn send_hail(host: &mut Host, to: NodeId, known_routes: (u64, u64)) {
        let caller = host.address_of(host.me.node).expect("a node is in its own cluster file").clone();
        let unreachable = Self::unreachable(host).collect();
        let hail = Hail { origin: host.origin, caller, known_routes, unreachable };
        host.send(to, Message::Shipping(ShippingMessage::Hail(Box::new(hail))));
    }

    /// A node with no lanes sees no admissions, and its retention would wait for them for ever. And one
    /// that cannot reach a region asks its own region's nodes, in turn, where that is.
    fn hail_home(host: &mut Host) {
        if host.remote_origins().next().is_some()
            && !host.map.lanes.iter().any(|placement| placement.includes(host.me))
            && let Some(placement) = host.map.placement(host.layout.epoch_lane())
        {
            Self::send_hail(host, placement.head().node, host.map.version.as_pair());
        }
        let peers: Vec<_> = host.map.present_nodes().filter(|node| *node != host.me.node).collect();
        if Self::is_split(host) && !peers.is_empty() {
            host.neighbours.home_turn += 1;
            let peer = peers[(host.neighbours.home_turn + usize::from(host.me.node.0)) % peers.len()];
            Self::send_hail(host, peer, host.map.version.as_pair());
        }
    }

    /// A new connection shows a known region to be back, a round trip before it can answer a hail.
    pub fn hear_up(&mut self, now: Time, node: NodeId) {
        for neighbour in self.regions.values_mut().filter(|neighbour| !neighbour.impostor) {
            if neighbour.routes.nodes.iter().any(|listed| listed.id == node) {
                neighbour.hear(now);
            }
        }
    }

    pub fn answer_hail(host: &mut Host, from: NodeId, hail: Hail) {
        let Hail { origin, caller, known_routes, unreachable } = hail;
        if caller.id == from {
            host.learn_address(origin, &caller);
        }
        Self::send_answer(host, from, known_routes, &unreachable);
    }

    /// Tells the other regions that lanes have moved. They may be hailing and pulling from a node that has been cut
    /// off from this region, which answers them but has nothing new.
    pub fn announce_routes(host: &mut Host) {
        let reachable =
            host.remote_origins().filter(|origin| host.neighbours.is_reachable(host.now, *origin));
        for node in reachable.flat_map(|origin| host.neighbours.nodes(origin)).collect::<Vec<_>>() {
            Self::send_answer(host, node, (0, 0), &[]);
        }
    }

    fn send_answer(host: &mut Host, to: NodeId, known_routes: (u64, u64), unreachable: &[Origin]) {
        // Until a lane has committed something, a power cut could make the region forget its birth.
        if host.map.has_history() {
            let routes =
                supersedes(host.map.version.as_pair(), known_routes).then(|| host.map.routes(&host.cluster));
            let answer = HailAnswer {
                origin: host.origin,
                births: host.map.births,
                links: admitted_by(host, host.origin),
                routes,
                retired: host.map.retired.clone(),
                referrals: unreachable.iter().filter_map(|it| Self::referral(host, *it)).collect(),
            };
            host.send(to, Message::Shipping(ShippingMessage::Answer(Box::new(answer))));
        }
    }

    fn referral(host: &Host, origin: Origin) -> Option<Referral> {
        let neighbour = host.neighbours.regions.get(&origin)?;
        let is_current = neighbour.is_reachable(host.now) && !neighbour.routes.nodes.is_empty();
        let nodes = if is_current {
            neighbour.routes.nodes.clone()
        } else {
            host.known_nodes(origin).cloned().collect()
        };
        Some(Referral { origin, nodes, is_current, links: Self::known_admitted(host, origin) })
    }

    fn handle_referral(host: &mut Host, referral: &Referral, births: &Births) {
        let Referral { origin, nodes, is_current, links } = referral;
        let Some(neighbour) = host.neighbours.regions.get_mut(origin) else { return };
        if neighbour.is_reachable(host.now) {
            return;
        }
        if host.map.births.is_same(births, *origin) && host.map.births.is_same(births, host.origin) {
            neighbour.links.merge(links);
        }
        let learn = if *is_current { Host::learn_address } else { Host::learn_address_if_unknown };
        nodes.iter().for_each(|info| learn(host, *origin, info));
    }

    pub fn hear_answer(host: &mut Host, answer: HailAnswer) {
        if !answer.births.conflicts_with(&host.map.births) {
            answer.referrals.iter().for_each(|it| Self::handle_referral(host, it, &answer.births));
        }
        if answer.origin == host.origin && !answer.births.conflicts_with(&host.map.births) {
            return host.neighbours.home_links.merge(&answer.links);
        }
        let Some(neighbour) = host.neighbours.regions.get_mut(&answer.origin) else { return };
        neighbour.impostor = answer.births.conflicts_with(&host.map.births);
        if neighbour.impostor {
            reached!("a re-created region was refused");
            return;
        }
        neighbour.hear(host.now);
        neighbour.missed_hails = 0;
        neighbour.retired.extend(answer.retired);
        neighbour.links.merge(&answer.links);
        if let Some(routes) =
            answer.routes.filter(|routes| supersedes(routes.version, neighbour.routes.version))
        {
            let nodes = routes.nodes.clone();
            neighbour.routes = routes;
            host.learn_region(answer.origin, &nodes);
        }
        host.neighbours.births.fill_from(&answer.births);
    }

    /// The regions that an operator has retired elsewhere. Retiring cannot be undone, so a region
    /// is not believed if anyone has retired it in turn, nor about one that still answers.
    pub fn retired_elsewhere(host: &Host) -> impl Iterator<Item = Origin> {
        let regions = &host.neighbours.regions;
        let is_trusted = move |origin: &Origin| {
            !host.map.retired.contains(origin) && regions.values().all(|it| !it.retired.contains(origin))
        };
        let said =
            regions.iter().filter(move |(origin, _)| is_trusted(origin)).flat_map(|(_, it)| &it.retired);
        said.copied()
            .filter(|origin| regions.get(origin).is_some_and(|it| it.missed_hails >= MISSED_IF_RETIRED))
    }

    /// For each origin, the newest epoch that every living region has admitted. Retention goes no
    /// further.
    pub fn shipped(host: &Host) -> Links {
        let mut shipped = Links::default();
        host.cluster.origins().for_each(|origin| shipped[origin] = Epoch(u64::MAX));
        for (region, mut admitted) in Self::survivors(host) {
            admitted[region] = Epoch(u64::MAX);
            shipped = shipped.lowest(&admitted);
        }
        // A destroyed region's last epochs may be copied only in part. No one will ever admit those.
        for origin in host.remote_origins().filter(|origin| Self::is_written_off(host, *origin)) {
            shipped[origin] = Epoch(u64::MAX);
        }
        shipped
    }

    pub fn admitted_here(host: &Host) -> Links {
        admitted_by(host, host.origin)
    }

    /// Whether the origin is retired, and no more of it is expected to turn up.
    pub fn is_written_off(host: &Host, origin: Origin) -> bool {
        let agreed = host.neighbours.regions.get(&origin).and_then(|neighbour| neighbour.agreed);
        agreed.is_some_and(|(_, since)| host.now - since >= WRITE_OFF_AFTER)
    }

    /// Each living region, and what it is known to have admitted.
    fn survivors(host: &Host) -> impl Iterator<Item = (Origin, Links)> {
        let living = host.cluster.origins().filter(|region| !host.map.retired.contains(region));
        living.map(|region| (region, Self::known_admitted(host, region)))
    }

    /// What a region has admitted, by its own word or by its streams on this node.
    fn known_admitted(host: &Host, region: Origin) -> Links {
        let mut admitted = admitted_by(host, region);
        host.neighbours.regions.get(&region).inspect(|neighbour| admitted.merge(&neighbour.links));
        admitted
    }

    /// The newest admitted epoch of a retired origin, if every survivor answers and has the same.
    fn agreed_on(host: &Host, origin: Origin) -> Option<Epoch> {
        let own = host.map.retired.contains(&origin).then(|| admitted_by(host, host.origin)[origin])?;
        let answers = |region| region == host.origin || host.neighbours.is_reachable(host.now, region);
        Self::survivors(host)
            .all(|(region, admitted)| answers(region) && admitted[origin] == own)
            .then_some(own)
    }

    pub fn reports(host: &Host) -> Vec<RegionReport> {
        let report = |origin| RegionReport {
            origin,
            reachable: host.neighbours.is_reachable(host.now, origin),
            admitted: Self::known_admitted(host, origin)[host.origin],
            retired: host.map.retired.contains(&origin),
            impostor: host.neighbours.regions.get(&origin).is_some_and(|neighbour| neighbour.impostor),
            met: host.map.births.is_known(origin),
            disagrees_about: host.neighbours.regions.get(&origin).and_then(|it| it.disagrees_about),
        };
        host.remote_origins().map(report).collect()
    }
}

/// Another incarnation is taken even if it is lower, as it can be once every disk that knew of the
/// last has been lost or rolled back. If it is only stale, a later hail puts that right.
fn supersedes(offered: (u64, u64), known: (u64, u64)) -> bool {
    offered.0 != known.0 || offered > known
}

/// What the streams on this node, or its own region's word, show a region to have admitted.
fn admitted_by(host: &Host, origin: Origin) -> Links {
    let mut links = if origin == host.origin { host.neighbours.home_links } else { Links::default() };
    host.layout.all_lanes().for_each(|lane| links.merge(&host.store.tip(Stream { lane, origin }).links));
    links
}
