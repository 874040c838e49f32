//! When an entry that exists falls *due* in a region: every read to the end that begins later must hold it.

use super::timeline::Timeline;
use crate::ledger::{Ledger, NEVER};
use crate::{Region, Time};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    Acknowledged,
    Delivered,
    Settled,
    Fenced,
    ClientDied,
}

/// The time for each reason, or [`NEVER`]. The plainest reasons come first.
pub(super) fn times(ledger: &Ledger, timeline: &Timeline, entry: u32, region: Region) -> [(Reason, Time); 5] {
    let is_local = ledger.entry(entry).origin == region;
    [
        (Reason::Acknowledged, if is_local { ledger.entry(entry).acknowledged } else { NEVER }),
        (Reason::Delivered, ledger.first_deliveries(entry)[usize::from(region)]),
        (Reason::Settled, settled(ledger, timeline, entry)),
        (Reason::Fenced, if is_local { timeline.fenced(ledger, entry) } else { NEVER }),
        (Reason::ClientDied, if is_local { orphaned(ledger, timeline, entry) } else { NEVER }),
    ]
}

/// The first settled mark after some region that survives had the entry.
fn settled(ledger: &Ledger, timeline: &Timeline, entry: u32) -> Time {
    let survives = |region: Region| !timeline.destroyed.contains(&region);
    let known = match survives(ledger.entry(entry).origin) {
        true => ledger.first_known(entry).min(timeline.fenced(ledger, entry)),
        false => {
            let deliveries = (0..=Region::MAX).zip(ledger.first_deliveries(entry));
            deliveries.filter(|(region, _)| survives(*region)).map(|(_, at)| *at).min().unwrap_or(NEVER)
        }
    };
    let earlier_marks = timeline.settled.partition_point(|mark| !ledger.header.is_before(known, *mark));
    timeline.settled.get(earlier_marks).copied().unwrap_or(NEVER)
}

/// When the servers must have finished or aborted an append whose client died before it was acknowledged.
pub(super) fn orphaned(ledger: &Ledger, timeline: &Timeline, entry: u32) -> Time {
    let (entry, allowance) =
        (ledger.entry(entry), ledger.header.allowance(ledger.header.bounds.dead_client_ms));
    let Some(allowance) = allowance.filter(|_| entry.acknowledged == NEVER) else { return NEVER };
    let death = timeline.death(entry.client);
    let deadline = death.saturating_add(allowance);
    if deadline != NEVER && timeline.is_calm(entry.origin, &(death..deadline)) { deadline } else { NEVER }
}
