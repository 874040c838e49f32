//! Trimming single shards: on an application's order, or because topics have retentions of their own.
//!
//! ```text
//! a client's trim ─────────────────────────────▶ the lane's head commits higher cutoffs
//! the epoch lane's head ──each topic's horizon──▶
//! ```
//!
//! Whole records are trimmed only behind the lowest horizon of any topic in the region, on every lane. A reader takes
//! the admissions that place its remote entries from any one of its lanes, so all lanes must keep them. Beyond that
//! point cutoffs do retention's work. See journal/114 and 115.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{
    Cutoffs, Lane, MAX_ORIGINS, Origin, Refusal, Retain, Selection, Shard, SharedCutoff, Stamp, Stream,
    TopicId, Wire,
};

use super::size::{Place, place_at};
use super::{Ages, RetentionChange};
use crate::head::Pen;
use crate::host::Host;
use crate::lane::{Change, State};
use crate::shipping::Neighbours;

/// The horizons of the topics that have a retention of their own.
///
/// It is made from the same committed state as the region's horizon that it travels with. A topic's definition precedes its
/// entries, so a topic that it leaves out had the cluster's retention for all that this horizon has passed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(super) struct TopicHorizons {
    /// The lowest of them, whichever lanes their shards are on.
    pub lowest: Place,
    /// Those with shards on the lane that is told.
    topics: Vec<(TopicId, Place)>,
}

impl TopicHorizons {
    /// One for each lane, or none if every topic has the cluster's retention.
    pub fn for_each_lane(host: &Host, state: &State) -> Option<Vec<Self>> {
        let (mut lanes, mut lowest) = (vec![Self::default(); host.layout.lanes.into()], None::<Place>);
        for (topic, shards, retain) in state.catalogue.own_retentions() {
            let ages = if let Retain::For(age) = retain {
                state.retention.topic_ages.get(&age_ms(age))
            } else {
                None
            };
            let place = ages
                .map_or(Place::default(), |it| place_at(host.origin, it.expired.stamp, &it.expired.links));
            lowest = Some(lowest.map_or(place, |lowest| lowest.lowest(&place)));
            let shards = (0..shards.min(host.layout.lanes.into())).map(|number| topic.shard(number));
            for lane in shards.flat_map(|shard| lanes_of(host, shard)).collect::<BTreeSet<_>>() {
                lanes[usize::from(lane.0)].topics.push((topic, place));
            }
        }
        let lowest = lowest?;
        Some(lanes.into_iter().map(|lane| Self { lowest, ..lane }).collect())
    }

    /// Raises the lane's cutoffs to these horizons, and the others' to `default`, as far as every region has admitted.
    pub fn commit(&self, host: &Host, pen: &mut Pen, default: &Place) {
        let (shipped, none) = (Neighbours::shipped(host), Cutoffs::default());
        for origin in host.cluster.origins() {
            let limit = |place: &Place| place[origin].min(Stamp::end_of(shipped[origin]));
            let before = pen.state.retention.cutoffs.get(&origin).unwrap_or(&none);
            // A topic that has gone back to the cluster's retention follows the default from now on.
            let mut topics: BTreeMap<_, _> =
                before.topics.keys().map(|topic| (*topic, limit(default))).collect();
            topics.extend(self.topics.iter().map(|(topic, place)| (*topic, limit(place))));
            topics.retain(|topic, stamp| before.topics.get(topic).is_none_or(|before| before < stamp));
            if !topics.is_empty() || limit(default) > before.default {
                reached!("a lane raised its cutoffs for retention");
                raise(host, pen, origin, Cutoffs { default: limit(default), topics, ..Cutoffs::default() });
            }
        }
    }
}

/// The ages that topics are kept for.
pub(super) fn topic_ages(state: &State) -> BTreeSet<Duration> {
    let age = |(_, _, retain)| if let Retain::For(age) = retain { Some(age) } else { None };
    state.catalogue.own_retentions().filter_map(age).collect()
}

pub(super) fn age_ms(age: Duration) -> u64 {
    age.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Stops counting the ages that no topic has any more.
pub(super) fn drop_unused_ages(host: &Host, pen: &mut Pen, used: &BTreeSet<Duration>) {
    let counted = pen.state.retention.topic_ages.keys().copied();
    for age_ms in counted.filter(|ms| !used.contains(&Duration::from_millis(*ms))).collect::<Vec<_>>() {
        pen.change(host, Change::Retention(Box::new(RetentionChange::TopicAge(age_ms, Ages::default()))));
    }
}

/// Carries out a client's trim, unless any of it is mistaken. The answer must wait for the draft's commit.
pub(crate) fn trim_shards(host: &Host, pen: &mut Pen, wanted: &[SharedCutoff]) -> Result<(), Refusal> {
    let lane = pen.stream.lane;
    check_shards(host, lane, wanted)?;
    // A cutoff beyond the end would take entries that have yet to be appended.
    let end = place_at(host.origin, pen.clock.newest(), pen.links());
    if !wanted.iter().all(|it| end.covers(&it.place)) {
        return Err(Refusal::BeyondEnd);
    }
    reached!("a lane committed an explicit trim");
    // O5: the client has brought this lane up to the region's end, so all that came before the trim is in this epoch at most.
    if host.store.options().has_bucket {
        pen.count_as_entry();
    }
    for origin in host.cluster.origins() {
        let shards = wanted.iter().flat_map(|it| it.shards.iter().map(|shard| (*shard, it.place[origin])));
        let shards = shards.filter(|(shard, _)| host.layout.of(origin).lane_of(*shard) == lane);
        raise_shards(host, pen, origin, shards);
    }
    Ok(())
}

pub(super) fn raise_shards(
    host: &Host,
    pen: &mut Pen,
    origin: Origin,
    shards: impl Iterator<Item = (Shard, Stamp)>,
) {
    let before = pen.state.retention.cutoffs.get(&origin);
    let shards: BTreeMap<_, _> =
        shards.filter(|(shard, stamp)| *stamp > before.map_or(Stamp::ZERO, |it| it.of(*shard))).collect();
    if !shards.is_empty() {
        tracing::debug!(lane = %pen.stream.lane, %origin, shards = shards.len(), "trimming shards");
        raise(host, pen, origin, Cutoffs { shards, ..Cutoffs::default() });
    }
}

/// The lanes that have some origin's entries of the shard.
fn lanes_of(host: &Host, shard: Shard) -> impl Iterator<Item = Lane> {
    host.cluster.origins().map(move |origin| host.layout.of(origin).lane_of(shard))
}

/// The shards must be those of one stream. That may be of a region which only the client has heard of yet.
fn check_shards(host: &Host, lane: Lane, wanted: &[SharedCutoff]) -> Result<(), Refusal> {
    let mut shards: Vec<_> = wanted.iter().flat_map(|it| it.shards.iter().copied()).collect();
    shards.sort_unstable();
    shards.iter().try_for_each(|shard| host.layout.check_entry(*shard, &[]))?;
    let is_on_lane = |origin| shards.iter().all(|shard| host.layout.of(origin).lane_of(*shard) == lane);
    let is_sound =
        (0..MAX_ORIGINS as u8).map(Origin).any(is_on_lane) && Selection::Only(shards).fits(host.layout);
    if is_sound { Ok(()) } else { Err(Refusal::Malformed) }
}

fn raise(host: &Host, pen: &mut Pen, origin: Origin, change: Cutoffs) {
    pen.change(host, Change::Retention(Box::new(RetentionChange::Cutoffs(origin, change))));
}

/// Where a reader of what is left of the selected shards begins, as far as this node knows.
pub(crate) fn cutoffs_of(host: &Host, stream: Stream, selection: Selection) -> Vec<SharedCutoff> {
    if host.cluster.region(stream.origin).is_none() {
        return Vec::new();
    }
    let cutoffs = host.store.cutoffs(stream);
    let shards = match selection {
        _ if cutoffs.version == 0 => Vec::new(),
        Selection::All => host.layout.of(stream.origin).shards_of(stream.lane).collect(),
        Selection::Only(shards) => shards,
    };
    SharedCutoff::group(shards.into_iter().map(|shard| {
        let mut place = Place::default();
        place[stream.origin] = cutoffs.of(shard);
        (shard, place)
    }))
}

/// Gives the store what a lane has committed, unless it has heard of something newer.
pub(crate) fn apply_cutoffs(host: &mut Host, lane: Lane, all: &BTreeMap<Origin, Cutoffs>) {
    for (&origin, cutoffs) in all {
        if cutoffs.version > host.store.cutoffs(Stream { lane, origin }).version {
            host.store.set_cutoffs(Stream { lane, origin }, cutoffs);
        }
    }
}

/// Gives the store the lane's newest word. That is lower only if the lane was overruled to go on without a trim.
pub(crate) fn replace_cutoffs(host: &mut Host, lane: Lane, all: &BTreeMap<Origin, Cutoffs>) {
    let none = Cutoffs::default();
    for origin in host.cluster.origins() {
        let (stream, cutoffs) = (Stream { lane, origin }, all.get(&origin).unwrap_or(&none));
        if cutoffs != host.store.cutoffs(stream) {
            host.store.set_cutoffs(stream, cutoffs);
        }
    }
}
