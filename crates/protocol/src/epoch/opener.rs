//! The epoch lane's head opens an epoch when there are entries to close or to admit.
//!
//! It is not a sequencer. It sees no entry, and hears from each lane about once an epoch whatever
//! the load.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Epoch, Lane, Links, Origin, Time};

use super::boundaries::agreed;
use super::cut::{Remote, widest};
use super::provenance::{Provenance, sources};
use super::{Admission, KEPT_ADMISSIONS, Progress, Sources, catalogue};
use crate::head::{HeadMessage, Pen};
use crate::host::Host;

/// How many epochs of a backlog a region may admit beyond what its neighbours have copied. Its own
/// entries link to all that it admits, so running ahead would freeze them for the neighbour.
const LEAD_EPOCHS: u64 = 200;

/// A neighbour whose copy stands still for this long is not waited for.
const NEIGHBOUR_PATIENCE: Duration = Duration::from_secs(1);

/// A region may trim only what the others have admitted, even if it has no entries. Such epochs are admitted
/// this often, and only along with local entries, so that idle regions come to rest.
const EMPTY_ADMISSION_INTERVAL: Duration = Duration::from_millis(500);

const TELL_NEIGHBOURS_EVERY: Duration = Duration::from_millis(40);

#[derive(Debug)]
pub(crate) struct Opener {
    lanes: Vec<Progress>,
    remotes: Vec<Remote>,
    provenance: Provenance,
    /// For each neighbour and origin, how far it has copied, and when that last rose.
    neighbours: BTreeMap<(Origin, Origin), (Epoch, Time)>,
    told_neighbours: (Links, Time),
    /// No epoch is opened before this.
    earliest: Time,
    admitted_at: Time,
    /// Something has been heard since it last looked.
    stirred: bool,
}

impl Opener {
    pub fn new(host: &Host) -> Self {
        Self {
            lanes: host.layout.all_lanes().map(|_| Progress::default()).collect(),
            remotes: host.remote_origins().map(Remote::new).collect(),
            provenance: Provenance::default(),
            neighbours: BTreeMap::new(),
            told_neighbours: (Links::default(), host.now),
            earliest: host.now,
            admitted_at: host.now,
            stirred: false,
        }
    }

    /// Returns whether the lane has only repeated itself while behind, and so has missed an epoch.
    pub fn hear(&mut self, host: &Host, lane: Lane, progress: &Progress) -> bool {
        let Some(known) = self.lanes.get_mut(usize::from(lane.0)) else { return false };
        let stood_still = known.epoch >= progress.epoch;
        known.merge(progress);
        self.stirred = true;
        stood_still && progress.epoch < host.tip(host.layout.epoch_lane()).clock.epoch()
    }

    pub fn hear_neighbour(&mut self, host: &Host, neighbour: Origin, copied: &Links) {
        for (origin, epoch) in copied.iter() {
            let known = self.neighbours.entry((neighbour, origin)).or_default();
            if epoch > known.0 {
                *known = (epoch, host.now);
            }
        }
        self.stirred = true;
    }

    pub fn hear_answer(&mut self, host: &mut Host, origin: Origin, ticket: Ticket, answer: Answer) {
        self.provenance.handle_answer(host, ticket, &answer);
        if let Some(remote) = self.remotes.iter_mut().find(|remote| remote.origin() == origin) {
            remote.hear_answer(host, ticket, answer);
        }
        self.stirred = true;
    }

    pub fn wake_at(&self) -> Time {
        if self.stirred { self.earliest } else { Time::NEVER }
    }

    /// Returns whether it opened an epoch.
    pub fn advance(&mut self, host: &mut Host, pen: &mut Pen) -> bool {
        if !self.stirred || host.now < self.earliest {
            return false;
        }
        self.stirred = false;
        let (present, admitted) = (pen.clock.epoch(), *pen.links());
        for remote in &mut self.remotes {
            remote.note_admitted(&admitted);
            remote.read_on(host, &admitted);
            for definition in std::mem::take(&mut remote.definitions) {
                catalogue::merge(host, pen, remote.origin(), definition);
            }
        }
        catalogue::log_for_new_regions(host, pen);
        let mut newest_entries = Links::default();
        self.lanes.iter().for_each(|lane| newest_entries.merge(&lane.newest_entries));
        let copies = (0..).map(Lane).zip(&self.lanes).map(|(lane, it)| it.copied_by_members(host, lane));
        let copied = copies.reduce(|all, copied| all.lowest(&copied)).unwrap_or_default();
        self.tell_neighbours(host, &copied);

        let mut admissible = self.paced(host, copied);
        let mut vouched = Links::default();
        for remote in &self.remotes {
            let limit = self.provenance.limit(host, remote);
            admissible[remote.origin()] = admissible[remote.origin()].min(limit);
            vouched.merge(&remote.links_through(limit));
        }
        for origin in host.remote_origins() {
            admissible[origin] = admissible[origin].min(agreed(&self.lanes, origin, vouched[origin]));
        }
        let links = widest(&self.remotes, host.origin, &admitted, &admissible);
        // Admitting epochs without entries would have two idle regions answer each other for ever.
        let brings_entries =
            links.iter().any(|(origin, epoch)| epoch.min(newest_entries[origin]) > admitted[origin]);
        let count = pen.state.admissions.count();
        let has_entries = newest_entries[host.origin] >= present;
        let is_due =
            has_entries && links != admitted && host.now - self.admitted_at >= EMPTY_ADMISSION_INTERVAL;
        let admits = (brings_entries || is_due)
            && !host.is_rolled_back()
            && self.lanes.iter().all(|lane| count < lane.admissions + KEPT_ADMISSIONS);
        if admits {
            self.admitted_at = host.now;
            let epoch = Epoch(links.iter().map(|(_, epoch)| epoch).fold(present, Epoch::max).0 + 1);
            pen.enter(host, epoch, &[Admission { epoch, links }], sources(host, &links));
        } else if has_entries {
            pen.enter(host, Epoch(present.0 + 1), &[], Sources::default());
        } else {
            return false;
        }
        self.earliest = host.now + host.tuning.epoch;
        true
    }

    fn paced(&self, host: &Host, mut copied: Links) -> Links {
        let present = host.tip(host.layout.epoch_lane()).clock.epoch();
        for (&(neighbour, origin), &(theirs, rose)) in &self.neighbours {
            // One that is far behind this region too, as after a split, would gain nothing by the wait.
            let is_current = |(ours, _): &(Epoch, Time)| ours.0.saturating_add(LEAD_EPOCHS) >= present.0;
            if host.now - rose < NEIGHBOUR_PATIENCE
                && self.neighbours.get(&(neighbour, host.origin)).is_none_or(is_current)
            {
                copied[origin] = copied[origin].min(Epoch(theirs.0.saturating_add(LEAD_EPOCHS)));
            }
        }
        copied
    }

    fn tell_neighbours(&mut self, host: &mut Host, copied: &Links) {
        let (told, at) = self.told_neighbours;
        if self.remotes.len() > 1 && told != *copied && host.now - at >= TELL_NEIGHBOURS_EVERY {
            self.told_neighbours = (*copied, host.now);
            for origin in host.remote_origins() {
                let message = HeadMessage::Copied(host.origin, Box::new(*copied));
                host.tell_remote_head(origin, host.layout.epoch_lane(), message);
            }
        }
    }
}
