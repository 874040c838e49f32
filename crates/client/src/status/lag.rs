//! How far one region is behind another, and what is holding it back.

use sennit_wire::{Epoch, Lane, Origin, Summary};
use serde::Serialize;

use super::region::Region;
use crate::machine::region_name;

/// Lag below this is the link's own, and needs no explaining.
const NOTABLE_MS: u64 = 1000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Lag {
    pub from: String,
    pub to: String,
    /// The stretch of `from`'s history that `to` has yet to copy, by `from`'s clocks.
    pub lag_ms: u64,
    /// How many entries `to` has yet to copy.
    pub entries: u64,
    /// Whether readers in `to` can get every entry that `from` is known to have.
    pub caught_up: bool,
    pub reachable: bool,
    /// What is holding it back, if anything is.
    pub cause: Option<String>,
}

/// One lane's share of the lag.
struct LaneLag {
    lane: Lane,
    lag_ms: u64,
    entries: u64,
    newest_entry: Epoch,
    source: Option<Origin>,
}

impl LaneLag {
    fn new(lane: Lane, origin: Origin, from: Option<&Region>, to: &Region) -> Self {
        let copies =
            || to.replicas(lane).flat_map(|replica| &replica.copies).filter(|copy| copy.origin == origin);
        let by_index = |summary: &Summary| summary.position.index;
        let tips = from.into_iter().flat_map(|from| from.replicas(lane)).map(|replica| replica.tip);
        let written = tips.chain(copies().flat_map(|copy| [copy.offered, copy.tip])).max_by_key(by_index);
        let written = written.unwrap_or_default();
        // An epoch is admitted only once every replica has it, so the slowest is the one that counts.
        let copied = copies().map(|copy| copy.tip).min_by_key(by_index).unwrap_or_default();
        let entries = written.entries.saturating_sub(copied.entries);
        let has_dates = entries > 0 && copied.wall_ms > 0;
        Self {
            lane,
            lag_ms: if has_dates { written.wall_ms.saturating_sub(copied.wall_ms) } else { 0 },
            entries,
            newest_entry: written.newest_entry,
            source: copies().filter_map(|copy| copy.source).find(|source| *source != to.origin),
        }
    }
}

impl Lag {
    /// `asked` need not have every region, nor even `origin`.
    pub(super) fn between(origin: Origin, to: &Region, asked: &[Region]) -> Self {
        let region = |origin| asked.iter().find(|region| region.origin == origin);
        let from = region(origin);
        let layout = to.cluster.layout();
        let lanes: Vec<_> =
            (0..layout.lanes).map(|lane| LaneLag::new(Lane(lane), origin, from, to)).collect();
        let tips = layout.all_lanes().flat_map(|lane| to.replicas(lane));
        let admitted = tips.map(|replica| replica.tip.links[origin]).max().unwrap_or_default();
        let is_impostor = to.views_of(origin).any(|view| view.impostor);
        let mut lag = Self {
            from: region_name(to.cluster, origin),
            to: to.name.clone(),
            lag_ms: lanes.iter().map(|lane| lane.lag_ms).max().unwrap_or_default(),
            entries: lanes.iter().map(|lane| lane.entries).sum(),
            caught_up: lanes.iter().all(|lane| lane.newest_entry <= admitted),
            reachable: !is_impostor && to.views_of(origin).any(|view| view.reachable),
            cause: None,
        };
        // Regions that have all lost the origin still pull from each other, but nothing new comes of it.
        let reaches = |relay: &Region| relay.views_of(origin).any(|view| view.reachable);
        let is_relay = |source: &Origin| *source != origin && region(*source).is_none_or(reaches);
        let relay = lanes.iter().filter_map(|lane| lane.source).find(is_relay);
        let relay = relay.map(|relay| region_name(to.cluster, relay));
        lag.cause =
            if to.has_retired(origin) {
                Some(format!("{} is retired", lag.from))
            } else if is_impostor {
                Some(format!("one of {} and {} was created anew, so they are strangers", lag.from, lag.to))
            } else if !lag.reachable {
                Some(relay.map_or("the link is down".into(), |relay| {
                    format!("the link is down; relayed by {relay}")
                }))
            } else {
                let waiting = from.into_iter().chain([to]).find_map(waiting_lane).filter(|_| !lag.caught_up);
                let slowest =
                    lanes.iter().max_by_key(|lane| lane.lag_ms).filter(|lane| lane.lag_ms >= NOTABLE_MS);
                waiting
                    .or(relay.map(|relay| format!("relayed by {relay}")))
                    .or(slowest.map(|slowest| format!("{} is behind", to.lane_name(slowest.lane))))
            };
        lag
    }
}

/// One lane that is not serving holds back all of its region's traffic, in both directions.
fn waiting_lane(region: &Region) -> Option<String> {
    let mut lanes = region.cluster.layout().all_lanes();
    lanes.find_map(|lane| Some(format!("{} is waiting: {}", region.lane_name(lane), region.waiting(lane)?)))
}
