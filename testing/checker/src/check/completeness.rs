//! A read that reached the end must be owed nothing that was due before it began.
//!
//! This one rule covers durability, freshness, torn atomic appends, and the appends of dead or fenced
//! writers. Why the entry was due, and who else got it, says which promise was broken.

use super::chains::{Beyond, Chains};
use super::due::{self, Reason};
use super::outcomes::sighting;
use super::timeline::Timeline;
use crate::ledger::{Ledger, NEVER, NONE, Reader};
use crate::report::Seconds;
use crate::{Ending, Promise, Region, Report, Until};

/// An entry that an incomplete read lacks.
struct Lack {
    reader: u32,
    entry: u32,
    shard: u32,
}

/// Saying which promise a lack breaks takes a pass over the region's deliveries, so only a few get one.
const LACKS_PER_REGION: usize = 8;

pub(super) fn check(ledger: &Ledger, chains: &Chains, timeline: &Timeline, report: &mut Report) {
    let is_complete =
        |reader: &Reader| reader.until == Until::End && reader.ending == Some(Ending::ReachedEnd);
    let complete = || ledger.numbered_readers().filter(|(_, reader)| is_complete(reader));
    // For each region and shard, when the last complete read of it began.
    let mut last_reads = vec![vec![0; ledger.shards.names.len()]; ledger.regions()];
    for (region, last_reads) in (0..=Region::MAX).zip(&mut last_reads) {
        let mut soonest = None;
        let mut lacks = Vec::new();
        for (number, reader) in complete().filter(|(_, reader)| reader.region == region) {
            let soonest = soonest.get_or_insert_with(|| Soonest::new(ledger, chains, timeline, region));
            lacks.extend(soonest.lack(ledger, chains, number));
            for shard in reader.shards.iter().map(|shard| *shard as usize) {
                last_reads[shard] = reader.begun.max(last_reads[shard]);
            }
        }
        lacks.iter().take(LACKS_PER_REGION).for_each(|lack| report_lack(ledger, timeline, lack, report));
    }

    let is_read_after = |entry: u32, region: usize, time| {
        ledger.shards_of(entry).any(|shard| ledger.header.is_before(time, last_reads[region][shard as usize]))
    };
    let (mut reread, mut orphans) = (0, 0);
    for (number, entry) in ledger.numbered_entries() {
        let origin = usize::from(entry.origin);
        reread += usize::from(is_read_after(number, origin, ledger.first_known(number)));
        let is_orphan = entry.ended == NEVER;
        orphans +=
            usize::from(is_orphan && is_read_after(number, origin, due::orphaned(ledger, timeline, number)));
    }
    let is_settled = |reader: &Reader| timeline.settled.first().is_some_and(|mark| *mark < reader.begun);
    report.weigh(Promise::Durable, reread, "entries with a later read to the end");
    report.weigh(
        Promise::Durable,
        complete().filter(|(_, reader)| is_settled(reader)).count(),
        "settled reads",
    );
    report.weigh(Promise::Fresh, complete().count(), "reads to the end");
    report.weigh(Promise::DeadClients, orphans, "appends of dead clients");
}

/// For each kind of debt, the entry in it that falls due soonest in one region.
struct Soonest {
    due: Vec<u64>,
    /// By slot: of it and all that are linked after it.
    from_slot: Vec<u32>,
    /// By chain.
    of_rest: Vec<u32>,
    /// By chain, and position in the order of beginning.
    begun_since: Vec<Vec<u32>>,
}

impl Soonest {
    fn new(ledger: &Ledger, chains: &Chains, timeline: &Timeline, region: Region) -> Self {
        let due_of = |entry| due::times(ledger, timeline, entry, region).map(|(_, at)| at).into_iter().min();
        let due: Vec<_> = ledger.numbered_entries().filter_map(|(entry, _)| due_of(entry)).collect();
        let sooner = |best: u32, entry: u32| match due.get(best as usize) {
            Some(time) if *time < due[entry as usize] => best,
            _ => entry,
        };
        let entry_of = |slot: &u32| ledger.slot(*slot).entry;
        let mut from_slot = vec![NONE; ledger.slots.len()];
        let (mut of_rest, mut begun_since) = (Vec::new(), Vec::new());
        for chain in &chains.chains {
            for piece in chains.pieces(chain.slots()) {
                let mut best = NONE;
                for slot in piece.iter().rev() {
                    best = sooner(best, entry_of(slot));
                    from_slot[*slot as usize] = best;
                }
            }
            of_rest.push(chain.rest().iter().map(entry_of).fold(NONE, sooner));
            let mut suffixes: Vec<u32> = chain.by_beginning.iter().map(|(_, entry)| *entry).collect();
            for position in (1..suffixes.len()).rev() {
                suffixes[position - 1] = sooner(suffixes[position], suffixes[position - 1]);
            }
            begun_since.push(suffixes);
        }
        Self { due, from_slot, of_rest, begun_since }
    }

    fn lack(&self, ledger: &Ledger, chains: &Chains, reader: u32) -> Option<Lack> {
        let begun = ledger.readers[reader as usize].begun;
        let is_due = |entry: &u32| {
            self.due.get(*entry as usize).is_some_and(|due| ledger.header.is_before(*due, begun))
        };
        chains.debts(ledger, reader).find_map(|debt| {
            let beyond = match debt.beyond {
                Beyond::Rest => Some(self.of_rest[debt.chain]),
                Beyond::BegunSince(position) => self.begun_since[debt.chain].get(position).copied(),
            };
            let entry =
                debt.next.map(|slot| self.from_slot[slot as usize]).into_iter().chain(beyond).find(is_due)?;
            Some(Lack { reader, entry, shard: (debt.chain / ledger.regions()) as u32 })
        })
    }
}

fn report_lack(ledger: &Ledger, timeline: &Timeline, lack: &Lack, report: &mut Report) {
    let reader = &ledger.readers[lack.reader as usize];
    let mut times = due::times(ledger, timeline, lack.entry, reader.region).into_iter();
    let (reason, at) = times.find(|(_, at)| ledger.header.is_before(*at, reader.begun)).expect("it was due");
    let (name, seen) = (ledger.entry_name(lack.entry), sighting(ledger, lack.entry));
    let (region, at) = (ledger.header.name(reader.region), Seconds(at));
    let premise = match reason {
        Reason::Acknowledged => format!("At {at}, {name} was acknowledged."),
        Reason::Delivered => format!("At {at}, {name} was delivered in {region}."),
        Reason::Settled => format!("{seen}.\nAt {at}, the regions had settled."),
        Reason::Fenced => {
            format!("{seen}.\nIts writer was fenced at {at}, so it must have been there by then.")
        }
        Reason::ClientDied => format!("{seen}.\nIts client died, so it must have been there by {at}."),
    };

    let in_region = ledger.readers.iter().filter(|other| other.region == reader.region);
    let holders: Vec<_> = in_region.filter(|other| other.deliveries.contains(&lack.entry)).collect();
    let (promise, remark) = if matches!(reason, Reason::Fenced | Reason::ClientDied) {
        (Promise::DeadClients, "")
    } else if !holders.is_empty() && holders.iter().all(|holder| !holder.shards.contains(&lack.shard)) {
        (Promise::Atomic, "\nIn that region, only readers of its other shards ever got it.")
    } else if holders.iter().any(|holder| holder.begun >= reader.begun) {
        (Promise::Fresh, "\nA later read there got it.")
    } else {
        (Promise::Durable, "\nNo later read there got it: it was lost, or else this read was stale.")
    };
    report.violate(promise, || {
        let (begun, who, shard) =
            (Seconds(reader.begun), ledger.reader_name(lack.reader), ledger.shard_name(lack.shard));
        format!(
            "{premise}\nAt {begun}, {who} began, and it reached the end of shard {shard} without it.{remark}"
        )
    });
}
