//! What the shards must hold after overrules, going only by what clients sent and were told.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fastrand::Rng;
use sennit::{Bookmark, Conditions, ReadError, Session, Start, Until};
use sennit_wire::{Origin, Stamp};

use super::EAST;

pub const SHARDS: u32 = 12;

/// The data of an entry, which no other has.
type Note = usize;

#[derive(Debug)]
struct Written {
    origin: Origin,
    shards: BTreeSet<u32>,
    /// None until it is acknowledged or read.
    stamp: Option<Stamp>,
    /// The shards that must have it. An overrule may take it from the others, unless a survey finds it there.
    owed_on: BTreeSet<u32>,
    /// If it is guarded: the last guarded entry that its writer had read.
    follows: Option<Option<Note>>,
}

#[derive(Default)]
pub struct Model {
    entries: BTreeMap<Note, Written>,
    notes: Note,
    /// East's disks have been copied, so it may lose whatever it acknowledges.
    pub is_at_risk: bool,
    /// What each offset of a shard has stood for, in any region and at any time.
    named_by_offset: BTreeMap<(u32, u64), Stamp>,
}

/// One region's entries on one shard.
pub struct Replay {
    entries: Vec<(Note, Stamp)>,
    /// A reader that goes on after a gap may skip or repeat other regions' entries, so the list then has only east's.
    has_gap: bool,
    /// If it has no gap.
    first_offset: Option<u64>,
    bookmark: Bookmark,
}

/// Appends one entry: a plain one, an atomic one, or one that follows the shard's last guarded entry.
pub async fn append(session: Session, model: Rc<RefCell<Model>>, mut random: Rng) {
    let origin = session.client().origin();
    let count = if random.u8(..4) == 0 { 2 } else { 1 };
    let shards = BTreeSet::from_iter(random.choose_multiple(0..SHARDS, count));
    let (mut conditions, mut follows) = (None, None);
    if origin == EAST && count == 1 && random.u8(..4) == 0 {
        let Ok(replay) = replay(&session, *shards.first().expect("there is one")).await else { return };
        let model = model.borrow();
        let mut notes = replay.entries.iter().map(|(note, _)| *note);
        follows = Some(notes.rfind(|note| model.entries.get(note).is_some_and(|it| it.follows.is_some())));
        conditions = Some(Conditions::new().tag("last").unless_changed(&replay.bookmark));
    }
    let note = model.borrow_mut().add(Written {
        origin,
        shards: shards.clone(),
        stamp: None,
        owed_on: BTreeSet::new(),
        follows,
    });
    let outcome = match (conditions, shards.first()) {
        (Some(conditions), _) => session.append_if(shards.clone(), note.to_string(), &conditions).await,
        (None, Some(shard)) if count == 1 => session.append(*shard, note.to_string()).await,
        (None, _) => session.append_atomic(shards.clone(), note.to_string()).await,
    };
    let model = &mut *model.borrow_mut();
    match (outcome, model.entries.get_mut(&note)) {
        (Ok(stamp), Some(written)) => {
            written.stamp = Some(stamp);
            if origin != EAST || !model.is_at_risk {
                written.owed_on = shards;
            }
        }
        (Err(error), _) if error.is_definite() => drop(model.entries.remove(&note)),
        _ => {}
    }
}

/// Reads to the end, and goes on after each gap as the manual says.
async fn replay(session: &Session, shard: u32) -> Result<Replay, ReadError> {
    let (mut start, mut entries, mut has_gap) = (Start::Beginning, Vec::<(Note, Stamp)>::new(), false);
    loop {
        let mut reader = session.read([shard], start, Until::End).await?;
        start = loop {
            match reader.next().await {
                Some(Ok(entry)) => entries
                    .push((String::from_utf8_lossy(&entry.data).parse().expect("it is a note"), entry.stamp)),
                Some(Err(ReadError::Damaged { resume_at, .. })) => {
                    break resume_at.map_or(Start::End, Start::Stamp);
                }
                Some(Err(error)) => return Err(error),
                None => {
                    entries.retain(|(_, stamp)| !has_gap || stamp.origin() == EAST);
                    return Ok(Replay { entries, has_gap, first_offset: None, bookmark: reader.bookmark() });
                }
            }
        };
        has_gap = true;
    }
}

/// Replays each shard of a region in which nothing is being appended, and checks its offsets.
pub async fn survey(session: Session) -> Result<Vec<Replay>, ReadError> {
    let mut replays = Vec::new();
    for shard in 0..SHARDS {
        let mut replay = replay(&session, shard).await?;
        if !replay.has_gap {
            let (offsets, count) = (session.offsets([shard]).await?, replay.entries.len() as u64);
            assert!(
                offsets.end - offsets.first == count && offsets.kept == count,
                "N1: shard {shard} has {count} entries, and {offsets:?}"
            );
            if let Some((_, last)) = replay.entries.last() {
                assert_eq!(
                    session.offset_of([shard], *last).await?,
                    Some(offsets.end - 1),
                    "N1: of {last} on shard {shard}"
                );
            }
            replay.first_offset = Some(offsets.first);
        }
        replays.push(replay);
    }
    Ok(replays)
}

impl Replay {
    fn of(&self, origin: Origin) -> Vec<(Note, Stamp)> {
        self.entries.iter().copied().filter(|(_, stamp)| stamp.origin() == origin).collect()
    }

    fn has(&self, note: Note) -> bool {
        self.entries.iter().any(|(found, _)| *found == note)
    }
}

impl Model {
    fn add(&mut self, written: Written) -> Note {
        self.notes += 1;
        self.entries.insert(self.notes, written);
        self.notes
    }

    /// Forgets what lies beyond the cut of a restore or a retirement.
    pub fn cut(&mut self, keeps: impl Fn(Stamp) -> bool) {
        self.entries.retain(|_, written| written.stamp.is_none_or(&keeps));
    }

    /// Then what the surveys found is owed, and nothing else may ever appear. Returns how many shards have gaps.
    pub fn judge(&mut self, surveys: &[(Origin, Vec<Replay>)]) -> usize {
        let (_, first) = &surveys[0];
        for (region, replays) in surveys {
            for ((shard, replay), other) in (0..).zip(replays).zip(first) {
                self.judge_entries(*region, shard, replay);
                self.judge_guards(shard, replay);
                let origins = BTreeSet::from_iter(
                    replay.entries.iter().chain(&other.entries).map(|(_, it)| it.origin()),
                );
                assert!(
                    replay.has_gap == other.has_gap
                        && origins.into_iter().all(|it| replay.of(it) == other.of(it)),
                    "regions differ on shard {shard}: {region} has {:?}, and another {:?}",
                    (replay.has_gap, &replay.entries),
                    (other.has_gap, &other.entries),
                );
            }
        }
        self.entries.retain(|note, written| {
            let is_hidden = |shard: u32| first[shard as usize].has_gap;
            written.owed_on =
                written.shards.iter().copied().filter(|it| first[*it as usize].has(*note)).collect();
            let mut lacking = written.shards.difference(&written.owed_on);
            assert!(
                written.owed_on.is_empty() || lacking.all(|shard| is_hidden(*shard)),
                "A8: a shard lacks an atomic entry, and has no gap: {written:?}"
            );
            !written.owed_on.is_empty()
        });
        first.iter().filter(|it| it.has_gap).count()
    }

    fn judge_entries(&mut self, region: Origin, shard: u32, replay: &Replay) {
        let mut newest = BTreeMap::new();
        for (place, &(note, stamp)) in (0..).zip(&replay.entries) {
            let written = self.entries.get_mut(&note).filter(|it| it.shards.contains(&shard));
            let written = written.unwrap_or_else(|| {
                panic!("{stamp} is on shard {shard} in region {region}, though it was refused or lost")
            });
            assert_eq!(*written.stamp.get_or_insert(stamp), stamp, "entry {note} has two stamps");
            assert!(
                newest.insert(stamp.origin(), stamp) < Some(stamp),
                "{stamp} is out of order or repeated on shard {shard}"
            );
            if let Some(offset) = replay.first_offset.map(|first| first + place) {
                let named = *self.named_by_offset.entry((shard, offset)).or_insert(stamp);
                assert!(named == stamp, "N4: offset {offset} of shard {shard} names {named} and {stamp}");
            }
        }
        for (note, written) in self.entries.iter().filter(|(_, it)| it.owed_on.contains(&shard)) {
            assert!(
                replay.has(*note) || replay.has_gap && written.origin != EAST,
                "shard {shard} has lost an entry in region {region}: {written:?}. It has {:?}",
                (replay.has_gap, &replay.entries)
            );
        }
    }

    /// No guarded entry lies between another and the one that it follows, which an overrule may have lost.
    fn judge_guards(&self, shard: u32, replay: &Replay) {
        let mut last = None;
        for (note, stamp) in &replay.entries {
            let Some(follows) = self.entries[note].follows else { continue };
            let is_lost = follows.is_some_and(|it| !replay.has(it));
            assert!(
                follows == last || is_lost,
                "A6: {stamp} on shard {shard} follows {follows:?}, and not {last:?}"
            );
            last = Some(*note);
        }
    }
}
