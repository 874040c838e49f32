//! Promises 8 and 9, as far as a history can show them: nothing local waits during a split, and remote
//! entries flow around a cut and after a heal.
//!
//! A wait is excused if a node of the region was in trouble, or the client was dead or paused.

use std::ops::Range;

use super::chains::Chains;
use super::timeline::{Phase, Timeline};
use crate::ledger::{Ledger, NEVER, NONE, Step};
use crate::report::Seconds;
use crate::{Promise, Region, Report, Time, Until};

pub(super) fn check(ledger: &Ledger, chains: &Chains, timeline: &Timeline, report: &mut Report) {
    if timeline.splits.is_empty() {
        return;
    }
    if let Some(allowance) = ledger.header.allowance(ledger.header.bounds.local_wait_ms) {
        check_waits(ledger, chains, timeline, allowance, report);
    }
    let regions = || (0..=Region::MAX).take(ledger.regions());
    let (mut relays, mut heals) = (0, 0);
    for (origin, region) in regions().flat_map(|origin| regions().map(move |region| (origin, region))) {
        let windows = windows(ledger, timeline, origin, region);
        if windows.is_empty() {
            continue;
        }
        let flow = Flow::new(ledger, origin, region);
        for window in windows.iter().filter(|window| flow.check(ledger, chains, timeline, window, report)) {
            *(if window.promise == Promise::Healing { &mut heals } else { &mut relays }) += 1;
        }
    }
    report.weigh(Promise::Splits, relays, "flows around a cut");
    report.weigh(Promise::Healing, heals, "backlogs after a heal");
}

fn check_waits(ledger: &Ledger, chains: &Chains, timeline: &Timeline, allowance: u64, report: &mut Report) {
    // A context or a bookmark from abroad may rightly wait for the link.
    let has_import = |steps: &Vec<Step>| steps.iter().any(|step| matches!(step, Step::Imported(_)));
    let imports: Vec<bool> = ledger.sessions.iter().map(has_import).collect();
    let is_homely = |session: u32| session != NONE && !imports[session as usize];
    let mut check_wait = |wait: Range<Time>, region: Region, client: u32, name: &dyn Fn() -> String| {
        let end = wait.end.min(ledger.last_time);
        if end.saturating_sub(wait.start) <= allowance {
            return;
        }
        let is_overlong = |split: &&Range<Time>| {
            let since = wait.start.max(split.start);
            let during = since..since.saturating_add(allowance);
            during.end < end.min(split.end)
                && timeline.is_calm(region, &during)
                && timeline.is_present(client, &during)
        };
        if let Some(split) = timeline.splits.iter().find(is_overlong) {
            report.violate(Promise::Splits, || {
                let (split, start, end) = (Seconds(split.start), Seconds(wait.start), Seconds(end));
                format!(
                    "A split began at {split}.\n\
                     From {start} to {end}, {} had no answer.\nIts region had no fault.",
                    name()
                )
            });
        }
    };
    let (mut appends, mut reads) = (0, 0);
    for (number, entry) in ledger.numbered_entries().filter(|(_, entry)| is_homely(entry.session)) {
        appends += usize::from(timeline.is_split(entry.begun));
        check_wait(entry.begun..entry.ended, entry.origin, entry.client, &|| ledger.entry_name(number));
    }
    for ((number, reader), place) in ledger.numbered_readers().zip(&chains.places) {
        if reader.until == Until::End && !place.has_moved && reader.session.is_none_or(is_homely) {
            reads += usize::from(timeline.is_split(reader.begun));
            let unfinished = reader.ending.is_none().then_some(reader.latest..NEVER);
            for wait in reader.long_waits.iter().cloned().chain(unfinished) {
                check_wait(wait, reader.region, reader.client, &|| ledger.reader_name(number));
            }
        }
    }
    report.weigh(Promise::Splits, appends, "appends in a split");
    report.weigh(Promise::Splits, reads, "reads in a split");
}

/// A time in which some entry must get across, if one from the split is waiting.
struct Window {
    promise: Promise,
    split_since: Time,
    during: Range<Time>,
}

fn windows(ledger: &Ledger, timeline: &Timeline, origin: Region, region: Region) -> Vec<Window> {
    let (header, mut windows) = (&ledger.header, Vec::new());
    for (position, phase) in
        timeline.phases.iter().enumerate().filter(|(_, phase)| is_cut(phase, origin, region))
    {
        let mut add = |promise, start: Time, allowance, limit: Time| {
            let during = start..start.saturating_add(allowance);
            let is_calm =
                (0..=Region::MAX).take(ledger.regions()).all(|region| timeline.is_calm(region, &during));
            if is_calm && during.end < limit.min(ledger.last_time) {
                windows.push(Window { promise, split_since: phase.split_since, during });
            }
        };
        // The window opens late, so that what was in flight at the cut cannot pass for a flow.
        if let Some(allowance) = header.allowance(header.bounds.relay_ms)
            && has_path(ledger, phase, origin, region)
        {
            add(Promise::Splits, phase.during.start.saturating_add(allowance), allowance, phase.during.end);
        }
        if let Some(allowance) = header.allowance(header.bounds.heal_ms).filter(|_| phase.ends_in_heal) {
            let next_cut = timeline.phases.get(position + 1).map_or(NEVER, |next| next.during.start);
            add(Promise::Healing, phase.during.end, allowance, next_cut);
        }
    }
    windows
}

fn is_cut(phase: &Phase, one: Region, other: Region) -> bool {
    phase.cuts.contains(&[one, other]) || phase.cuts.contains(&[other, one])
}

fn has_path(ledger: &Ledger, phase: &Phase, origin: Region, goal: Region) -> bool {
    let mut reached = vec![origin];
    let regions = || (0..=Region::MAX).take(ledger.regions());
    while let Some(next) = regions()
        .find(|next| !reached.contains(next) && reached.iter().any(|from| !is_cut(phase, *from, *next)))
    {
        reached.push(next);
    }
    reached.contains(&goal)
}

/// One origin's entries on their way to one region.
struct Flow {
    region: Region,
    by_acknowledgement: Vec<(Time, u32)>,
    first_deliveries: Vec<Time>,
}

impl Flow {
    fn new(ledger: &Ledger, origin: Region, region: Region) -> Self {
        let entries = || ledger.numbered_entries().filter(|(_, entry)| entry.origin == origin);
        let mut by_acknowledgement: Vec<_> =
            entries().map(|(number, entry)| (entry.acknowledged, number)).collect();
        let mut first_deliveries: Vec<_> =
            entries().map(|(number, _)| ledger.first_deliveries(number)[usize::from(region)]).collect();
        by_acknowledgement.sort_unstable();
        first_deliveries.sort_unstable();
        Self { region, by_acknowledgement, first_deliveries }
    }

    /// Returns whether the window was a test: an entry was waiting, and a reader was waiting for it.
    fn check(
        &self,
        ledger: &Ledger,
        chains: &Chains,
        timeline: &Timeline,
        window: &Window,
        report: &mut Report,
    ) -> bool {
        let during = &window.during;
        // Only the oldest will do: a later one may be behind any amount of backlog.
        let since = self.by_acknowledgement.partition_point(|(at, _)| *at < window.split_since);
        let backlog = self.by_acknowledgement[since..].iter().take_while(|(at, _)| *at < during.start);
        let is_waiting = |entry| ledger.first_deliveries(entry)[usize::from(self.region)] >= during.start;
        let Some((acknowledged, entry)) = backlog.copied().find(|(_, entry)| is_waiting(*entry)) else {
            return false;
        };
        let follower = ledger.numbered_readers().zip(&chains.places).find(|((_, reader), place)| {
            let is_following =
                reader.until == Until::Forever && reader.begun <= during.start && reader.ended > during.end;
            let is_owed = ledger.is_owed_everything(reader) && reader.begun <= acknowledged
                || ledger.header.is_before(place.opened, ledger.entry(entry).begun)
                    && !ledger.is_before_start(place.root, entry);
            (reader.region == self.region && is_following && is_owed && !place.has_moved)
                && ledger.shards_of(entry).any(|shard| reader.shards.contains(&shard))
                && timeline.is_present(reader.client, during)
                && reader.is_asked_throughout(during)
        });
        let Some(((follower, _), _)) = follower else { return false };
        let earlier = self.first_deliveries.partition_point(|at| ledger.header.is_before(*at, during.start));
        if self.first_deliveries.get(earlier).is_none_or(|next| *next > during.end) {
            report.violate(window.promise, || {
                format!(
                    "At {}, in a split, {} was acknowledged, and {} was following.\n{} at {}, \
                     but nothing new from that origin was delivered there by {}.",
                    Seconds(acknowledged),
                    ledger.entry_name(entry),
                    ledger.reader_name(follower),
                    if window.promise == Promise::Healing {
                        "The links healed"
                    } else {
                        "A path joined the two"
                    },
                    Seconds(during.start),
                    Seconds(during.end),
                )
            });
        }
        true
    }
}
