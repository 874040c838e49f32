//! Topics. Their entries are judged like any others; this judges what regions said of their shards.

use super::timeline::Timeline;
use crate::ledger::{Ledger, NEVER};
use crate::report::Seconds;
use crate::{Event, Promise, Region, Report, Time};

/// A topic's shards have this many ids to choose from.
const MAX_SHARDS: u64 = 1024;

#[derive(Clone, Copy)]
struct Sighting {
    region: Region,
    began: Time,
    ended: Time,
    topic: u64,
    shards: u32,
    settled: bool,
}

pub(super) fn check(ledger: &Ledger, timeline: &Timeline, report: &mut Report) {
    let sighting = |(ended, mark): &(Time, Event)| match *mark {
        Event::TopicSeen { region, began, topic, shards, settled } => {
            Some(Sighting { region, began, ended: *ended, topic, shards, settled })
        }
        _ => None,
    };
    let sightings: Vec<_> = ledger.marks.iter().filter_map(sighting).collect();
    if sightings.is_empty() {
        return;
    }
    report.weigh(Promise::Fresh, sightings.len(), "answers about topics");
    let deliveries = first_deliveries(ledger);
    for seen in &sightings {
        let others = || sightings.iter().filter(|other| other.topic == seen.topic);
        let fault = unrequested(ledger, seen)
            .or_else(|| others().find_map(|other| contradiction(ledger, timeline, seen, other)))
            .or_else(|| behind_an_entry(ledger, &deliveries, seen));
        if let Some((promise, fault)) = fault {
            let (at, region) = (Seconds(seen.ended), ledger.header.name(seen.region));
            let Sighting { topic, shards, .. } = seen;
            report.violate(promise, || {
                format!("At {at}, {region} gave topic {topic} {shards} shards.\n{fault}")
            });
        }
    }
}

fn unrequested(ledger: &Ledger, seen: &Sighting) -> Option<(Promise, String)> {
    let request = Event::TopicRequested { topic: seen.topic, shards: seen.shards };
    let is_sound = seen.shards == 0 || ledger.marks.iter().any(|(_, mark)| *mark == request);
    (!is_sound).then(|| (Promise::Once, "Nobody created it with that many.".into()))
}

fn contradiction(
    ledger: &Ledger,
    timeline: &Timeline,
    seen: &Sighting,
    other: &Sighting,
) -> Option<(Promise, String)> {
    let is_before = |earlier, later| ledger.header.is_before(earlier, later);
    let survives = !timeline.destroyed.contains(&other.region);
    let has_settled =
        timeline.settled.iter().any(|mark| is_before(other.ended, *mark) && is_before(*mark, seen.began));
    let (promise, remark) = if other.shards <= seen.shards {
        return None;
    } else if other.region == seen.region && is_before(other.ended, seen.began) {
        (Promise::Durable, "")
    } else if survives && has_settled {
        (Promise::Durable, ", and the regions had settled since")
    } else if survives && seen.settled {
        (Promise::OneOrder, ", though the count was called final")
    } else {
        return None;
    };
    let (at, region) = (Seconds(other.ended), ledger.header.name(other.region));
    Some((promise, format!("But at {at}, {region} gave it {}{remark}.", other.shards)))
}

/// For each shard and region, when an entry of the shard was first delivered there.
fn first_deliveries(ledger: &Ledger) -> Vec<Vec<Time>> {
    let mut times = vec![vec![NEVER; ledger.regions()]; ledger.shards.names.len()];
    for slot in &ledger.slots {
        let firsts = times[slot.shard as usize].iter_mut().zip(ledger.first_deliveries(slot.entry));
        firsts.for_each(|(first, at)| *first = (*first).min(*at));
    }
    times
}

fn behind_an_entry(ledger: &Ledger, deliveries: &[Vec<Time>], seen: &Sighting) -> Option<(Promise, String)> {
    let unknown = seen.topic + u64::from(seen.shards)..seen.topic + MAX_SHARDS;
    let (shard, at) = (ledger.shards.names.iter().zip(deliveries))
        .map(|(shard, times)| (shard, times[usize::from(seen.region)]))
        .find(|(shard, at)| unknown.contains(shard) && ledger.header.is_before(*at, seen.began))?;
    let (at, number) = (Seconds(at), shard - seen.topic);
    Some((Promise::Causal, format!("But at {at}, it had delivered an entry of the topic's shard {number}.")))
}
