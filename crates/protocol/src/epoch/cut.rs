//! Choosing how much of each remote region to admit, so that no admitted epoch links to one that
//! is not.

use std::collections::VecDeque;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Epoch, Index, Links, Origin, Page, Seek, Selection, Shard, Stamp, Stream, Wire, runs};

use super::Admission;
use crate::host::{Asker, Host};

/// How far ahead to read a remote region's admissions. It also bounds one step of a catch-up.
const WINDOW: usize = 4096;
const PAGE_BYTES: u32 = 32 << 10;

/// The admissions of one remote region that lie in epochs not yet admitted here. They are read from
/// the copy of its epoch lane.
#[derive(Debug)]
pub(super) struct Remote {
    origin: Origin,
    admissions: VecDeque<Admission>,
    /// All of its admissions up to this epoch have been read.
    known_through: Epoch,
    next: Index,
    reading: Option<Ticket>,
}

impl Remote {
    pub fn new(origin: Origin) -> Self {
        Self { origin, admissions: VecDeque::new(), known_through: Epoch(0), next: 1, reading: None }
    }

    pub fn read_on(&mut self, host: &mut Host, admitted: &Links) {
        let (origin, admitted) = (self.origin, admitted[self.origin]);
        self.admissions.retain(|admission| admission.epoch > admitted);
        let stream = Stream { lane: host.layout.epoch_lane(), origin };
        if self.reading.is_none()
            && self.admissions.len() < WINDOW
            && host.store.tip(stream).position.index >= self.next
        {
            let seek = Seek { from: self.next, after: Stamp::end_of(admitted), ..Seek::default() };
            let want = Want::Runs(Selection::Only(vec![Shard::ADMISSIONS]));
            match host.find(Query { stream, seek, want, max_bytes: PAGE_BYTES }, Asker::Opener(origin)) {
                Ok(answer) => self.take(answer),
                Err(ticket) => self.reading = Some(ticket),
            }
        }
    }

    pub fn hear_answer(&mut self, ticket: Ticket, answer: Answer) {
        if self.reading.take_if(|reading| *reading == ticket).is_some() {
            self.take(answer);
        }
    }

    fn take(&mut self, answer: Answer) {
        let Answer::Page(page) = answer else { return };
        let mut found: Vec<_> = admissions_in(&page).collect();
        // What retention took is stood in for by the last of it, which links to no less.
        if page.trimmed_links != Links::default() {
            found.push(Admission { epoch: Epoch(0), links: page.trimmed_links });
        }
        found.sort_by_key(|admission| admission.epoch);
        let first_unknown = Epoch(self.known_through.0 + 1);
        self.admissions
            .extend(found.into_iter().map(|it| Admission { epoch: it.epoch.max(first_unknown), ..it }));
        self.known_through = self.known_through.max(page.through.clock.epoch());
        self.next = self.next.max(page.through.position.index + 1);
    }

    pub fn note_admitted(&mut self, admitted: &Links) {
        self.known_through = self.known_through.max(admitted[self.origin]);
    }

    pub fn origin(&self) -> Origin {
        self.origin
    }
}

fn admissions_in(page: &Page) -> impl Iterator<Item = Admission> {
    let runs = page
        .chunks
        .iter()
        .flat_map(|chunk| runs(chunk))
        .flatten()
        .filter(|run| run.shard == Shard::ADMISSIONS);
    runs.flat_map(|run| run.entries()).flatten().map(|entry| Admission {
        epoch: entry.stamp.epoch(),
        links: Links::from_bytes(entry.data.to_vec().into()).expect("an admission holds links"),
    })
}

/// The most that can be admitted, given what every lane has `copied`.
pub(super) fn widest(remotes: &[Remote], local: Origin, admitted: &Links, copied: &Links) -> Links {
    let mut cut = *admitted;
    for Remote { origin, known_through, .. } in remotes {
        cut[*origin] = copied[*origin].min(*known_through).max(admitted[*origin]);
    }
    // Cutting one region back may strand another's links, so go round until nothing changes.
    loop {
        let before = cut;
        for Remote { origin, admissions, .. } in remotes {
            let is_stranded =
                |it: &&Admission| it.links.iter().any(|(other, epoch)| other != local && epoch > cut[other]);
            let inside =
                admissions.iter().filter(|it| admitted[*origin] < it.epoch && it.epoch <= cut[*origin]);
            if let Some(stranded) = { inside }.find(is_stranded) {
                reached!("an epoch waited for a third region's");
                cut[*origin] = Epoch(stranded.epoch.0 - 1);
            }
        }
        if cut == before {
            return cut;
        }
    }
}
