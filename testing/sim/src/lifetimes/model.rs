//! What a cluster must hold, going only by what its clients asked for and were told.
//!
//! A trim or a change has no stamp, so its session appends a *marker* just before it and another just after. A cut that has
//! the second marker must have the change, and one that lacks the first must not. Between them, either will do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit::{Bookmark, Context, Retain, Topic};
use sennit_wire::{MAX_ORIGINS, Origin, PerOrigin, Stamp, Time, TopicId};

/// The data of an entry, which no other has.
pub type Note = usize;

#[derive(Clone, Copy, Debug)]
pub struct Markers {
    pub before: Stamp,
    /// None unless the change is sure to have been made.
    pub after: Option<Stamp>,
}

impl Markers {
    /// Returns whether the change may be inside the cut.
    fn cut(&mut self, keeps: &impl Fn(Stamp) -> bool) -> bool {
        self.after.take_if(|after| !keeps(*after));
        keeps(self.before)
    }
}

/// A value as it was last surveyed, and the changes since. Each of those follows the one before.
#[derive(Clone, Debug, Default)]
pub struct Versions<T> {
    pub surveyed: T,
    pub changes: Vec<(Markers, T)>,
}

impl<T> Versions<T> {
    pub fn of(surveyed: T) -> Self {
        Self { surveyed, changes: Vec::new() }
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        [&self.surveyed].into_iter().chain(self.changes.iter().map(|(_, value)| value))
    }

    pub fn newest(&self) -> &T {
        self.changes.last().map_or(&self.surveyed, |(_, value)| value)
    }

    /// How many values have surely been replaced.
    pub fn replaced(&self) -> usize {
        self.changes.iter().rposition(|(markers, _)| markers.after.is_some()).map_or(0, |last| last + 1)
    }

    pub fn possible(&self) -> impl Iterator<Item = &T> {
        self.all().skip(self.replaced())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Definition {
    /// None until its creation is answered.
    pub id: Option<TopicId>,
    pub shards: u32,
    pub retain: Retain,
    pub label: Option<String>,
}

impl Definition {
    pub fn of(topic: &Topic) -> Self {
        let label = topic.configs().get("label").cloned();
        Self { id: Some(topic.id()), shards: topic.shard_count(), retain: topic.retain(), label }
    }

    pub fn matches(expected: &Option<Self>, found: &Option<Self>) -> bool {
        expected == found || *expected == found.clone().map(|found| Self { id: None, ..found })
    }

    /// Whether it is one of these versions, perhaps with a later retention of the same topic, which can travel ahead of the log.
    pub fn is_among(found: &Option<Self>, versions: &[&Option<Self>]) -> bool {
        let has_later_retention = |place: usize| {
            let Some(version) = versions[place] else { return false };
            let later = versions[place..].iter().map_while(|it| it.as_ref().filter(|it| it.id == version.id));
            later
                .map(|it| Some(Self { retain: it.retain, ..version.clone() }))
                .any(|it| Self::matches(&it, found))
        };
        (0..versions.len()).any(|place| Self::matches(versions[place], found) || has_later_retention(place))
    }
}

/// The topics that have had one name.
#[derive(Debug, Default)]
pub struct Name {
    pub versions: Versions<Option<Definition>>,
    /// How many of those each region must know to have been replaced.
    pub known: BTreeMap<Origin, usize>,
    /// What the next change must follow.
    pub context: Option<Context>,
    /// A change is under way, or its outcome is unknown.
    pub is_busy: bool,
    /// The topics whose erasure has been asked for. A restore keeps one even if that is beyond its cut.
    pub may_be_erased: BTreeSet<TopicId>,
}

impl Name {
    /// Whether a survey may find this. A topic may be missing only if that very one may have been erased.
    pub fn allows(&self, found: &Option<Definition>) -> bool {
        let possible = Vec::from_iter(self.versions.possible());
        let mut ids = possible.iter().filter_map(|it| it.as_ref()?.id);
        Definition::is_among(found, &possible)
            || (found.is_none() && ids.any(|id| self.may_be_erased.contains(&id)))
    }
}

#[derive(Debug)]
pub struct Written {
    pub sent_at: Time,
    /// None until it is acknowledged or read.
    pub stamp: Option<Stamp>,
    pub topics: BTreeMap<TopicId, Gone>,
}

/// The regions in which one topic has lost an entry.
#[derive(Debug, Default)]
pub struct Gone {
    pub surely: BTreeSet<Origin>,
    pub perhaps: BTreeSet<Origin>,
    /// Some region's retention may have taken it, so a later region need not get it.
    pub has_expired: bool,
    pub is_erased: bool,
}

#[derive(Debug)]
pub struct Trim {
    pub markers: Markers,
    pub topic: TopicId,
    /// What its bookmark's reader had.
    pub notes: Vec<Note>,
    /// The bookmark also passes what was already gone where it was taken.
    pub place: PerOrigin<Stamp>,
    /// It then applies in every region, and perhaps even if it is beyond a cut.
    pub is_erasure: bool,
}

#[derive(Default)]
pub struct NamedWriter {
    /// By their numbers, from 1.
    pub notes: Vec<Note>,
    /// Those that it appended though it was told that another region has the name. The owner is not told of them (BUG-4590).
    pub unowned: BTreeSet<Note>,
    pub is_busy: bool,
}

#[derive(Default)]
pub struct Model {
    pub names: BTreeMap<&'static str, Name>,
    pub retain_ages: BTreeMap<Origin, Versions<Option<Duration>>>,
    pub entries: BTreeMap<Note, Written>,
    pub trims: Vec<Trim>,
    /// The last bookmark that was taken of each topic, in any region, and what its reader had.
    pub bookmarks: BTreeMap<TopicId, (Vec<Note>, Bookmark)>,
    pub writers: BTreeMap<String, NamedWriter>,
    /// The offsets that each region has given, from where their numbering begins.
    pub offsets: BTreeMap<(Origin, TopicId, Note), u64>,
    /// What each offset of a topic's name has stood for, in any region and at any time.
    pub named_by_offset: BTreeMap<(String, u64), Stamp>,
    pub erases: bool,
    /// Each with a marker from after its erasure.
    pub erased_topics: Vec<(TopicId, Stamp)>,
    notes: Note,
}

impl Model {
    pub fn new(erases: bool) -> Self {
        Self { erases, ..Self::default() }
    }

    /// The entries that are sure to have been erased in all of their topics.
    pub fn erased_notes(&self) -> Vec<Note> {
        let is_erased = |(topic, gone): (&TopicId, &Gone)| {
            gone.is_erased || self.erased_topics.iter().any(|it| it.0 == *topic)
        };
        self.entries.iter().filter(|(_, it)| it.topics.iter().all(is_erased)).map(|(note, _)| *note).collect()
    }

    pub fn name(&mut self, name: &'static str) -> &mut Name {
        self.names.entry(name).or_default()
    }

    pub fn add_entry(&mut self, sent_at: Time, topics: &[Topic]) -> Note {
        self.notes += 1;
        let topics = topics.iter().map(|topic| (topic.id(), Gone::default())).collect();
        self.entries.insert(self.notes, Written { sent_at, stamp: None, topics });
        self.notes
    }

    pub fn learn_stamp(&mut self, note: Note, stamp: Stamp) {
        let written = self.entries.get_mut(&note);
        let written =
            written.unwrap_or_else(|| panic!("O5: entry {stamp} is there, though it was refused or cut off"));
        assert_eq!(*written.stamp.get_or_insert(stamp), stamp, "one entry has two stamps");
    }

    /// Forgets all that lies beyond a cut. `source` is the region whose bucket is restored, if any.
    pub fn cut(&mut self, source: Option<Origin>, keeps: impl Fn(Stamp) -> bool) {
        self.entries.retain(|_, written| written.stamp.is_none_or(&keeps));
        for Versions { changes, .. } in self.names.values_mut().map(|name| &mut name.versions) {
            // A region may hear of another's change ahead of the entries before it, unless it is a deletion.
            let first_undone = changes.iter_mut().position(|(markers, definition)| {
                !markers.cut(&keeps) && (definition.is_none() || Some(markers.before.origin()) == source)
            });
            changes.truncate(first_undone.unwrap_or(usize::MAX));
        }
        self.retain_ages
            .values_mut()
            .for_each(|ages| ages.changes.retain_mut(|(markers, _)| markers.cut(&keeps)));
        self.trims.retain_mut(|trim| trim.markers.cut(&keeps) || trim.is_erasure);
        self.erased_topics.retain(|(_, marker)| keeps(*marker));
    }

    /// To be called once no cut can undo them.
    pub fn apply_trims(&mut self) {
        for Trim { markers, topic, notes, place, is_erasure } in self.trims.drain(..) {
            for (note, Written { stamp, topics, .. }) in &mut self.entries {
                let is_passed = stamp.is_some_and(|stamp| stamp <= place[stamp.origin()]);
                let Some(gone) = topics.get_mut(&topic).filter(|_| is_passed) else { continue };
                let regions = (0..MAX_ORIGINS as u8)
                    .map(Origin)
                    .filter(|it| is_erasure || *it == markers.before.origin());
                let is_sure = markers.after.is_some() && notes.contains(note);
                gone.perhaps.extend(regions.clone());
                gone.surely.extend(regions.filter(|_| is_sure));
                gone.is_erased |= is_erasure && is_sure;
            }
        }
    }

    fn all_gone(&mut self) -> impl Iterator<Item = &mut Gone> {
        self.entries.values_mut().flat_map(|written| written.topics.values_mut())
    }

    /// Every restored region has the source's trims, and only the source has a retention.
    pub fn restore(&mut self, source: Origin, regions: &[Origin], now: Time) {
        self.apply_trims();
        self.expire(now);
        for set in self.all_gone().flat_map(|gone| [&mut gone.surely, &mut gone.perhaps]) {
            *set = regions.iter().copied().filter(|_| set.contains(&source)).collect();
        }
        self.retain_ages.retain(|region, _| *region == source);
    }

    /// A new region knows every change that was acknowledged before it was founded.
    pub fn found(&mut self, region: Origin) {
        self.names.values_mut().for_each(|name| _ = name.known.insert(region, name.versions.replaced()));
    }

    /// It gets each entry that one of the others has left untrimmed.
    pub fn join(&mut self, region: Origin, others: &[Origin], now: Time) {
        self.apply_trims();
        self.expire(now);
        for gone in self.all_gone() {
            if gone.has_expired || others.iter().all(|other| gone.perhaps.contains(other)) {
                gone.perhaps.insert(region);
            }
        }
    }

    /// Lets go of what any retention since the last survey may have taken.
    pub fn expire(&mut self, now: Time) {
        for definition in self.names.values().flat_map(|name| name.versions.all()).flatten() {
            for (region, ages) in &self.retain_ages {
                let age = match definition.retain {
                    Retain::Forever => None,
                    Retain::For(age) => Some(age),
                    Retain::Default => ages.all().flatten().min().copied(),
                };
                let old =
                    self.entries.values_mut().filter(|it| age.is_some_and(|age| now - it.sent_at >= age));
                for gone in old.filter_map(|written| written.topics.get_mut(&definition.id?)) {
                    gone.perhaps.insert(*region);
                    gone.has_expired = true;
                }
            }
        }
    }
}
