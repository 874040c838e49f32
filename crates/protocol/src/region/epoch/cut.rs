//! Choosing how much of each remote region to admit, so that no admitted epoch depends on one that
//! is not.

use std::collections::VecDeque;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{
    ChunkEntry, Epoch, EpochVector, Erasure, Index, Origin, Page, Seek, Selection, Shard, Split, Stamp,
    Stream, TopicDefinition, Trailing, Wire, chunks,
};

use crate::context::{NodeContext, RangeMap, ReadWaiter};
use crate::state::{Admission, ErasureEntry, NameEntry, Sources, SplitEntry};

/// How far ahead to read a remote region's admissions. It also bounds one step of a catch-up.
const WINDOW: usize = 4096;
const PAGE_BYTES: u32 = 32 << 10;

/// The admissions of one remote region that lie in epochs not yet admitted here. They are read from
/// the copy of its epoch lane. Retention reads the region's own in the same way, from its horizon on.
#[derive(Debug)]
pub(crate) struct RemoteAdmissions {
    origin: Origin,
    admissions: VecDeque<Admission>,
    /// The sources of those admissions, by epoch.
    sources: VecDeque<(Epoch, Sources)>,
    /// The topics that it has logged, until the catalogue takes them.
    pub definitions: Vec<TopicDefinition>,
    /// The same for its deletions, each with its epoch, oldest first.
    pub deletions: VecDeque<(Epoch, TopicDefinition)>,
    pub erasures: VecDeque<(Epoch, Erasure)>,
    /// The same, for writers' names.
    pub names: Vec<NameEntry>,
    /// Its splits, until this region has logged them.
    pub splits: Vec<Split>,
    /// What it had admitted by the last record that was read.
    pub read_deps: EpochVector,
    /// An epoch in which it had admitted this region, as first read ahead. See [`super::joining`].
    pub knew_us_in: Option<Epoch>,
    /// All of its admissions and topics up to this epoch have been read.
    known_through: Epoch,
    /// Those up to this one are of no more use.
    passed: Epoch,
    next: Index,
    reading: Option<Ticket>,
    /// The record before `next` is lost for good.
    follows_loss: bool,
}

impl RemoteAdmissions {
    pub fn new(origin: Origin) -> Self {
        let (admissions, sources, definitions, read_deps, known_through, passed) = Default::default();
        Self {
            origin,
            admissions,
            sources,
            definitions,
            deletions: VecDeque::new(),
            erasures: VecDeque::new(),
            names: Vec::new(),
            splits: Vec::new(),
            read_deps,
            knew_us_in: None,
            known_through,
            passed,
            next: 1,
            reading: None,
            follows_loss: false,
        }
    }

    pub fn read_on(&mut self, ctx: &mut NodeContext, admitted: &EpochVector) {
        let (origin, admitted) = (self.origin, admitted[self.origin]);
        self.passed = admitted;
        self.admissions.retain(|admission| admission.epoch > admitted);
        self.sources.retain(|(epoch, _)| *epoch > admitted);
        let stream = Stream { lane: ctx.setup.layout.epoch_lane(), origin };
        if self.reading.is_none()
            && self.admissions.len() < WINDOW
            && ctx.store.tip(stream).position.index >= self.next
        {
            let seek = self.seek();
            let want = Want::Chunks(Selection::Only(vec![Shard::CATALOGUE, Shard::ADMISSIONS]));
            let max_bytes = if self.follows_loss { 0 } else { PAGE_BYTES };
            match ctx.find(
                Query { stream, seek, want, max_bytes, last_epoch: None },
                ReadWaiter::EpochAdvancer(origin),
            ) {
                Ok(answer) => self.take_or_request(ctx, answer),
                Err(ticket) => self.reading = Some(ticket),
            }
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        if self.reading.take_if(|reading| *reading == ticket).is_some() {
            self.take_or_request(ctx, answer);
        }
    }

    /// Has what is missing copied to this node. The region's own admissions are read from far back. Another's
    /// are all here, but only the record before them can show that.
    fn take_or_request(&mut self, ctx: &mut NodeContext, answer: Answer) {
        let stream = Stream { lane: ctx.setup.layout.epoch_lane(), origin: self.origin };
        if let Some(gap) = ctx.store.gaps(stream).last().filter(|_| answer == Answer::Missing) {
            let first = match self.origin == ctx.setup.origin {
                true => RangeMap::first_lacking(ctx, stream, self.seek()),
                false => *gap.end(),
            };
            ctx.known.ranges.request(ctx.now, stream, first..=(first + WINDOW as Index).min(*gap.end()));
        }
        self.take(answer);
        if self.knew_us_in.is_none() && self.read_deps[ctx.setup.origin] > Epoch(0) {
            let first = self.admissions.iter().find(|it| it.deps[ctx.setup.origin] > Epoch(0));
            self.knew_us_in = Some(first.map_or(self.passed, |it| it.epoch));
        }
        if self.origin == ctx.setup.origin {
            self.names.clear();
            self.splits.clear();
            self.deletions.clear();
        }
    }

    fn seek(&self) -> Seek {
        Seek { from: self.next, after: Stamp::end_of(self.passed), ..Seek::default() }
    }

    fn take(&mut self, answer: Answer) {
        if let Answer::Lost(loss) = answer {
            reached!("admissions were read past an accepted loss");
            (self.next, self.follows_loss) = (self.next.max(loss.last + 1), true);
        }
        let Answer::Page(mut page) = answer else { return };
        // O16: lost admissions depend on no more than the record after them.
        if std::mem::take(&mut self.follows_loss) {
            page.trimmed_deps = Some(page.through.deps);
        }
        let mut logged: Vec<_> = admissions_in(&page).collect();
        logged.sort_by_key(|(admission, _)| admission.epoch);
        self.sources.extend(logged.iter().map(|(admission, sources)| (admission.epoch, *sources)));
        let mut found: Vec<_> = logged.into_iter().map(|(admission, _)| admission).collect();
        // What retention took is stood in for by the last of it, which depends on no less.
        found.extend(page.trimmed_deps.map(|deps| Admission { epoch: Epoch(0), deps }));
        found.sort_by_key(|admission| admission.epoch);
        let first_unknown = Epoch(self.known_through.0 + 1);
        self.admissions
            .extend(found.into_iter().map(|it| Admission { epoch: it.epoch.max(first_unknown), ..it }));
        for entry in entries_in(&page, Shard::CATALOGUE) {
            if let Some(ErasureEntry(erasure)) = ErasureEntry::parse(&entry.data) {
                self.erasures.push_back((entry.stamp.epoch(), erasure));
                continue;
            } else if let Some(SplitEntry(split)) = SplitEntry::parse(&entry.data) {
                self.splits.push(split);
                continue;
            } else if let Some(name) = NameEntry::parse(&entry.data) {
                self.names.push(name);
                continue;
            }
            let definition = TopicDefinition::from_bytes(entry.data.to_vec().into());
            match definition.expect("the catalogue holds definitions") {
                deleted if deleted.options.is_deleted => {
                    self.deletions.push_back((entry.stamp.epoch(), deleted))
                }
                definition => self.definitions.push(definition),
            }
        }
        // The clock's own epoch may yet gain definitions.
        self.known_through = self.known_through.max(Epoch(page.through.clock.epoch().0.saturating_sub(1)));
        self.read_deps.merge(&page.through.deps);
        self.next = self.next.max(page.through.position.index + 1);
    }

    pub fn record_admitted(&mut self, admitted: &EpochVector) {
        self.known_through = self.known_through.max(admitted[self.origin]);
    }

    pub fn known_through(&self) -> Epoch {
        self.known_through
    }

    /// Whether it has read to the end of this node's copy, or as far as it will until more is admitted.
    pub fn has_read_all(&self, ctx: &NodeContext) -> bool {
        ctx.store.tip(Stream { lane: ctx.setup.layout.epoch_lane(), origin: self.origin }).position.index
            < self.next
            || self.admissions.len() >= WINDOW
    }

    pub fn admissions(&self) -> impl Iterator<Item = &Admission> {
        self.admissions.iter()
    }

    pub fn sources(&self) -> impl Iterator<Item = &(Epoch, Sources)> {
        self.sources.iter()
    }

    /// What the region had admitted by one of its epochs, unless that is admitted here already.
    pub fn deps_through(&self, epoch: Epoch) -> EpochVector {
        self.admissions.iter().rfind(|it| it.epoch <= epoch).map(|it| it.deps).unwrap_or_default()
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }
}

fn entries_in(page: &Page, shard: Shard) -> impl Iterator<Item = ChunkEntry<'_>> {
    let chunks = page.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten();
    chunks.filter(move |chunk| chunk.shard == shard).flat_map(|chunk| chunk.entries()).flatten()
}

fn admissions_in(page: &Page) -> impl Iterator<Item = (Admission, Sources)> {
    entries_in(page, Shard::ADMISSIONS).map(|entry| {
        let (deps, Trailing(sources)) =
            Wire::from_bytes(entry.admission().0).expect("an admission holds links");
        (Admission { epoch: entry.stamp.epoch(), deps }, sources)
    })
}

/// The most that can be admitted, given what every lane has `copied`.
pub(super) fn max_consistent_cut(
    remotes: &[RemoteAdmissions],
    local: Origin,
    admitted: &EpochVector,
    copied: &EpochVector,
) -> EpochVector {
    let mut cut = *admitted;
    for RemoteAdmissions { origin, known_through, .. } in remotes {
        cut[*origin] = copied[*origin].min(*known_through).max(admitted[*origin]);
    }
    // Cutting one region back may strand another's dependencies, so go round until nothing changes.
    loop {
        let before = cut;
        for RemoteAdmissions { origin, admissions, .. } in remotes {
            let is_stranded =
                |it: &&Admission| it.deps.iter().any(|(other, epoch)| other != local && epoch > cut[other]);
            let mut inside =
                admissions.iter().filter(|it| admitted[*origin] < it.epoch && it.epoch <= cut[*origin]);
            if let Some(stranded) = inside.find(is_stranded) {
                reached!("an epoch waited for a third region's");
                cut[*origin] = Epoch(stranded.epoch.0 - 1);
            }
        }
        if cut == before {
            assert!(cut.covers(admitted), "E1: {cut:?} takes back some of {admitted:?}");
            assert_eq!(cut[local], admitted[local], "E1: a region does not admit itself");
            return cut;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: Origin = Origin(0);

    fn deps(epochs: [u64; 4]) -> EpochVector {
        let mut deps = EpochVector::default();
        (0..).zip(epochs).for_each(|(origin, epoch)| deps[Origin(origin)] = Epoch(epoch));
        deps
    }

    fn remote(origin: u8, known_through: u64, admissions: &[(u64, [u64; 4])]) -> RemoteAdmissions {
        let admission = |&(epoch, linked): &(u64, _)| Admission { epoch: Epoch(epoch), deps: deps(linked) };
        let admissions = admissions.iter().map(admission).collect();
        RemoteAdmissions {
            admissions,
            known_through: Epoch(known_through),
            ..RemoteAdmissions::new(Origin(origin))
        }
    }

    #[test]
    fn an_epoch_is_admitted_only_if_copied_and_its_links_are_known_and_never_taken_back() {
        let remotes = [remote(1, 5, &[]), remote(2, 9, &[(3, [99, 0, 0, 0])]), remote(3, 9, &[])];
        assert_eq!(
            max_consistent_cut(&remotes, HERE, &deps([0, 0, 0, 4]), &deps([0, 8, 7, 2])),
            deps([0, 5, 7, 4])
        );
    }

    #[test]
    fn cutting_one_region_back_cuts_back_those_that_link_to_it() {
        let remotes =
            [remote(1, 20, &[(12, [0, 0, 10, 0])]), remote(2, 20, &[(9, [0, 0, 0, 8])]), remote(3, 20, &[])];
        let cut =
            |copied| max_consistent_cut(&remotes, HERE, &EpochVector::default(), &deps([0, 20, 20, copied]));
        assert_eq!([cut(7), cut(8)], [deps([0, 11, 8, 7]), deps([0, 20, 20, 8])]);
    }

    #[test]
    fn the_cut_is_closed_and_holds_every_other_closed_cut() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut remotes = [1, 2, 3].map(|origin| remote(origin, 5, &[]));
            for (remote, epoch) in (0..3).flat_map(|remote| (1..=5).map(move |epoch| (remote, epoch))) {
                let mut linked = deps([0; 4].map(|_| random.u64(..epoch) * random.u64(..2)));
                linked[remotes[remote].origin] = Epoch(0);
                remotes[remote].admissions.push_back(Admission { epoch: Epoch(epoch), deps: linked });
            }
            let is_closed = |cut: &EpochVector| {
                remotes.iter().all(|remote| {
                    let mut inside = remote.admissions.iter().filter(|it| it.epoch <= cut[remote.origin]);
                    inside.all(|it| {
                        it.deps.iter().all(|(origin, epoch)| origin == HERE || epoch <= cut[origin])
                    })
                })
            };
            let copied = deps([0, random.u64(..6), random.u64(..6), random.u64(..6)]);
            let cut = max_consistent_cut(&remotes, HERE, &EpochVector::default(), &copied);
            assert!(is_closed(&cut) && copied.covers(&cut));
            let others = (0..216).map(|number| deps([0, number / 36, number / 6 % 6, number % 6]));
            assert!(
                others
                    .filter(|other| is_closed(other) && copied.covers(other))
                    .all(|other| cut.covers(&other))
            );
        }
    }

    /// BUG-1595.
    #[test]
    fn admissions_that_were_lost_are_passed_and_still_hold_an_epoch_back() {
        let (mut first, mut page) = (remote(1, 3, &[]), Page::default());
        first.take(Answer::Lost(sennit_wire::Damage { stream: Stream::default(), first: 1, last: 7 }));
        assert_eq!(first.seek().from, 8);
        (page.through.clock, page.through.deps) = (Stamp::start_of(Epoch(10)), deps([0, 0, 6, 0]));
        first.take(Answer::Page(Box::new(page)));
        let remotes = [first, remote(2, 10, &[])];
        let cut = |copied| max_consistent_cut(&remotes, HERE, &deps([0, 3, 0, 0]), &deps([0, 9, copied, 0]));
        assert_eq!([cut(5), cut(6)], [deps([0, 3, 5, 0]), deps([0, 9, 6, 0])]);
    }

    #[test]
    fn admissions_that_were_trimmed_away_still_hold_an_epoch_back() {
        let (mut first, mut page) =
            (remote(1, 3, &[]), Page { trimmed_deps: Some(deps([0, 0, 6, 0])), ..Page::default() });
        page.through.clock = Stamp::start_of(Epoch(10));
        first.take(Answer::Page(Box::new(page)));
        let remotes = [first, remote(2, 10, &[])];
        let cut = |copied| max_consistent_cut(&remotes, HERE, &deps([0, 3, 0, 0]), &deps([0, 9, copied, 0]));
        assert_eq!([cut(5), cut(6)], [deps([0, 3, 5, 0]), deps([0, 9, 6, 0])]);
    }
}
