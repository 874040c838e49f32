//! The checks that need both sides: what every source sent against what every reader was given.

use std::collections::BTreeMap;

use sennit_wire::{Origin, Shard};

use super::{Numbers, Place, Seen, Sent, Violations};

pub fn audit(sent: &[Sent], seen: &[Seen]) -> Violations {
    let mut violations = Violations::default();
    for reader in seen {
        violations.merge(reader.violations.clone());
        sent.iter().for_each(|source| audit_chains(source, reader, &mut violations));
    }
    audit_orders(seen, &mut violations);
    audit_abandoned(sent, seen, &mut violations);
    violations
}

/// A reader lacks every refused entry, and lacks nothing that was acknowledged.
fn audit_chains(sent: &Sent, seen: &Seen, violations: &mut Violations) {
    let (chains, none) = (seen.chains.get(&sent.source), Numbers::default());
    for (slot, shard) in seen.shards.iter().enumerate() {
        let mut complain = |numbers: Numbers, what: &str| {
            if let Some(first) = numbers.first() {
                let (reader, source, count) = (&seen.reader, sent.source, numbers.count());
                violations
                    .add(format!("{reader} {what}: {count} of {source} on shard {shard}, from {first}"));
            }
        };
        let (count, next) = (sent.counts[shard.0 as usize], chains.map_or(0, |chains| chains.next[slot]));
        let gaps = chains.and_then(|chains| chains.gaps.get(shard)).unwrap_or(&none);
        let refused = sent.refused.get(shard).unwrap_or(&none);
        if count == next && *gaps == none && *refused == none {
            continue;
        }

        let mut forbidden = refused.clone();
        forbidden.insert(count..u32::MAX);
        forbidden.remove(next..u32::MAX);
        complain(forbidden.without(gaps), "was given entries that were refused or never sent");

        // Atomic appends overtake each other, so those at the edge of a partial read prove nothing.
        if !(sent.source.is_ordered() || seen.from_the_start && seen.to_the_end) {
            continue;
        }
        let mut missing = gaps.clone();
        if seen.to_the_end {
            missing.insert(next..count);
        }
        if !seen.from_the_start {
            missing.remove(0..(0..).find(|number| !missing.contains(*number)).unwrap_or(0));
        }
        let unknown = sent.unknown.get(shard).unwrap_or(&none);
        complain(missing.without(refused).without(unknown), "lacks acknowledged entries");
    }
}

/// The readers of a shard in one region agree on its order.
fn audit_orders(seen: &[Seen], violations: &mut Violations) {
    let mut witnesses = BTreeMap::<(Origin, Shard, u64), (u64, &str)>::new();
    for seen in seen.iter().filter(|seen| seen.from_the_start) {
        for (shard, order) in seen.shards.iter().zip(&seen.orders) {
            for (count, hash) in order.milestones.iter().copied().chain([(order.count, order.hash)]) {
                let (theirs, other) =
                    *witnesses.entry((seen.region, *shard, count)).or_insert((hash, &seen.reader));
                if theirs != hash {
                    let reader = &seen.reader;
                    violations
                        .add(format!("{reader} and {other} differ in shard {shard}'s first {count} entries"));
                    break;
                }
            }
        }
    }
}

/// A dead client's atomic append is on all of its shards in all regions, or nowhere.
fn audit_abandoned(sent: &[Sent], seen: &[Seen], violations: &mut Violations) {
    for sent in sent {
        for places in &sent.abandoned {
            let verdict = |seen: &Seen, place: &Place| {
                let slot = seen.shards.binary_search(&place.shard).ok()?;
                Some(seen.has(sent.source, slot, *place))
            };
            let whole = seen.iter().filter(|seen| seen.from_the_start && seen.to_the_end);
            let verdicts = whole.flat_map(|seen| places.iter().filter_map(move |place| verdict(seen, place)));
            if verdicts.clone().min() != verdicts.max() {
                violations.add(format!("one of {} is in only some of {places:?}", sent.source));
            }
        }
    }
}
