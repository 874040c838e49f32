//! How far one region is behind another, and what is holding it back.

use sennit_wire::{Epoch, Lane, Origin, StreamState};
use serde::Serialize;

use super::holdup::Holdup;
use super::region::RegionReports;

/// Lag below this is the link's own, and needs no explaining.
const NOTABLE_MS: u64 = 1000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Lag {
    pub from: String,
    pub to: String,
    /// The age of the oldest entry of `from` that readers in `to` cannot get yet, or 0 if there is none. It is
    /// by `from`'s clocks, and may be too large by a twentieth.
    pub lag_ms: u64,
    /// A lane of `from`, or the epoch lane of `to`, did not answer or is not serving. So the figures here
    /// are the best that the other nodes can give.
    pub estimated: bool,
    /// How many entries `to` has yet to copy.
    pub entries: u64,
    /// Whether readers in `to` can get every entry that `from` is known to have.
    pub caught_up: bool,
    pub reachable: bool,
    /// What is holding it back, if anything is.
    pub cause: Option<String>,
    /// The stage that adds most to a lag of a second or more, if both regions answer and can reach each other.
    pub holdup: Option<Holdup>,
    /// Some missing entry is older than all of its lane's processes. A clock that was fast may have dated it.
    #[serde(skip)]
    pub(super) is_untimed: bool,
}

/// One lane's share of the lag.
struct LaneLag {
    lane: Lane,
    lag_ms: u64,
    entries: u64,
    caught_up: bool,
    source: Option<Origin>,
    is_untimed: bool,
}

impl LaneLag {
    /// `admitted` is the newest epoch of `origin` that `to` has admitted.
    fn new(
        lane: Lane,
        origin: Origin,
        from: Option<&RegionReports>,
        to: &RegionReports,
        admitted: Epoch,
    ) -> Self {
        let copies =
            || to.replicas(lane).flat_map(|replica| &replica.copies).filter(|copy| copy.origin == origin);
        let originals = || from.into_iter().flat_map(|from| from.replicas(lane));
        let by_index = |summary: &StreamState| summary.position.index;
        let known_to = || copies().flat_map(|copy| [copy.offered, copy.tip]);
        let written =
            originals().map(|replica| replica.tip).chain(known_to()).max_by_key(by_index).unwrap_or_default();
        let source = copies().filter_map(|copy| copy.source).find(|source| *source != to.origin);
        if written.newest_entry <= admitted {
            return Self { lane, lag_ms: 0, entries: 0, caught_up: true, source, is_untimed: false };
        }
        let oldest =
            originals().filter_map(|replica| replica.oldest_after(admitted)).max_by_key(|it| it.age_ms);
        // Without the origin's word, all that is known is that the entry is no newer than these records.
        let min_ms = || {
            let now_ms = to.reports().map(|report| report.wall_ms).max().unwrap_or_default();
            let missing = known_to().filter(|summary| summary.newest_entry > admitted);
            missing.map(|summary| now_ms.saturating_sub(summary.wall_ms)).max().unwrap_or_default()
        };
        // An epoch is admitted only once every replica has it, so the slowest is the one that counts.
        let copied = copies().map(|copy| copy.tip.entries).min().unwrap_or_default();
        let entries = written.entries.saturating_sub(copied.max(oldest.map_or(0, |it| it.entries_before)));
        let mut holders = originals().filter(|replica| replica.oldest_after(admitted).is_some());
        let is_untimed = oldest.is_some() && holders.all(|replica| replica.untimed_through > admitted);
        let lag_ms = oldest.map_or_else(min_ms, |it| it.age_ms);
        Self { lane, lag_ms, entries, caught_up: false, source, is_untimed }
    }
}

impl Lag {
    /// `asked` need not have every region, nor even `origin`.
    pub(super) fn between(origin: Origin, to: &RegionReports, asked: &[RegionReports]) -> Self {
        let region = |origin| asked.iter().find(|region| region.origin == origin);
        let from = region(origin);
        // Either may have yet to hear of the other's split.
        let layout = from
            .map(|it| it.layout)
            .filter(|it| it.lane_count() > to.layout.lane_count())
            .unwrap_or(to.layout);
        let tips = layout.all_lanes().flat_map(|lane| to.replicas(lane));
        let heard = from.into_iter().flat_map(|from| from.views_of(to.origin)).map(|view| view.admitted);
        let admitted = tips.map(|replica| replica.tip.deps[origin]).chain(heard).max().unwrap_or_default();
        // The epoch lane lags when a topic has yet to arrive.
        let lanes: Vec<_> =
            layout.all_lanes().map(|lane| LaneLag::new(lane, origin, from, to, admitted)).collect();
        let is_serving =
            |from: &RegionReports| from.layout.all_lanes().all(|lane| from.waiting(lane).is_none());
        let is_impostor = to.views_of(origin).any(|view| view.is_recreated);
        let mut lag = Self {
            from: to.region_name(origin),
            to: to.name.clone(),
            lag_ms: lanes.iter().map(|lane| lane.lag_ms).max().unwrap_or_default(),
            estimated: !from.is_some_and(is_serving) || to.waiting(layout.epoch_lane()).is_some(),
            entries: lanes.iter().map(|lane| lane.entries).sum(),
            caught_up: lanes.iter().all(|lane| lane.caught_up),
            reachable: !is_impostor && to.views_of(origin).any(|view| view.reachable),
            cause: None,
            holdup: None,
            is_untimed: lanes.iter().any(|lane| lane.is_untimed),
        };
        let is_notable = lag.reachable && lag.lag_ms >= NOTABLE_MS;
        lag.holdup = from.filter(|_| is_notable).and_then(|from| Holdup::find(from, to, admitted));
        // Regions that have all lost the origin still pull from each other, but nothing new comes of it.
        let reaches = |relay: &RegionReports| relay.views_of(origin).any(|view| view.reachable);
        let is_relay = |source: &Origin| *source != origin && region(*source).is_none_or(reaches);
        let relay = lanes.iter().filter_map(|lane| lane.source).find(is_relay);
        let relay = relay.map(|relay| to.region_name(relay));
        let other_version = to.reports().flat_map(|report| &report.other_versions).find(|it| it.0 == origin);
        lag.cause = if to.has_retired(origin) {
            Some(format!("{} is retired", lag.from))
        } else if is_impostor {
            Some(format!("one of {} and {} was created anew, so they are strangers", lag.from, lag.to))
        } else if let Some((_, version)) = other_version
            && !lag.reachable
        {
            Some(format!(
                "{} speaks protocol version {version}, so the two are split until they run the same release",
                lag.from
            ))
        } else if !lag.reachable {
            Some(
                relay.map_or("the link is down".into(), |relay| {
                    format!("the link is down; relayed by {relay}")
                }),
            )
        } else {
            let waiting = from.into_iter().chain([to]).find_map(waiting_lane).filter(|_| !lag.caught_up);
            let slowest =
                lanes.iter().max_by_key(|lane| lane.lag_ms).filter(|lane| lane.lag_ms >= NOTABLE_MS);
            waiting
                .or(relay.map(|relay| format!("relayed by {relay}")))
                .or(lag.holdup.as_ref().map(Holdup::to_string))
                .or(slowest.map(|slowest| format!("{} is behind", to.lane_name(slowest.lane))))
        };
        lag
    }
}

/// One lane that is not serving holds back all of its region's traffic, in both directions.
fn waiting_lane(region: &RegionReports) -> Option<String> {
    let mut lanes = region.layout.all_lanes();
    lanes.find_map(|lane| Some(format!("{} is waiting: {}", region.lane_name(lane), region.waiting(lane)?)))
}
