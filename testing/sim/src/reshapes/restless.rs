//! Readers and members that resume, cancel, rewind and restart at random points, amid raises and trims.

use std::collections::{BTreeMap, BTreeSet};

use sennit::{GroupMove, GroupOptions, NewEntry, ShardSet, Start, Topic, Until};
use sennit_wire::Origin;

use super::{Note, Program, Reshapes, without_filter};
use crate::rng::RngExt;
use crate::turns::cancel_after;
use crate::{Output, Process};

/// The one that a reader names.
const KEY: &str = "3";

#[derive(Default)]
pub(super) struct Notes {
    /// What each region's readers were given of the topic, and of [`KEY`].
    of_topic: BTreeMap<Origin, Vec<Note>>,
    of_key: BTreeMap<Origin, Vec<Note>>,
    /// What each region's member was given and did not give back, by the group's name.
    kept: BTreeMap<(&'static str, Origin), BTreeSet<Note>>,
    /// Appended once some member had joined the group that starts from the end.
    owed: BTreeSet<Note>,
}

impl Notes {
    /// What the region's programs have yet to get of its `log`.
    pub fn obstacle(&self, region: Origin, log: &[Note]) -> Option<String> {
        let of_key = Vec::from_iter(log.iter().copied().filter(|note| note.key() == KEY));
        for (whose, got, due) in [("topic", &self.of_topic, log), ("key", &self.of_key, &of_key)] {
            let got = got.get(&region).map_or(&[][..], |it| it);
            let difference = got.iter().zip(due).find(|(got, due)| got != due);
            assert_eq!(difference, None, "K4: a resumed reader of a {whose} skipped or repeated an entry");
            if got.len() < due.len() {
                return Some(format!("a resumed reader of a {whose} lacks entries"));
            }
        }
        let has = |key, note| self.kept.get(&key).is_some_and(|kept| kept.contains(note));
        if let Some(note) = log.iter().find(|note| !has(("cache", region), *note)) {
            return Some(format!("a group in every region has skipped {note:?} in {region}"));
        }
        let is_done = |note| self.kept.keys().any(|key| key.0 == "late" && has(*key, note));
        self.owed
            .iter()
            .find(|note| !is_done(*note))
            .map(|it| format!("a group from the end has skipped {it:?}"))
    }
}

impl Reshapes {
    /// Returns the output of the one that ends.
    pub(super) fn start_restless_programs(&mut self, processes: &[Process], topic: &Topic) -> Output<()> {
        let (region, own) = (processes[0].client().origin(), topic.clone());
        if region == Origin(0) {
            self.call(&processes[0], async move |client| {
                let joined = client.session().join_group("cache", &own, GroupOptions::default()).await;
                joined.expect("the cluster is healthy").leave().await;
                client.move_group("cache", GroupMove::EveryRegion).await.expect("the cluster is healthy");
            });
        }
        let [whole, key, cache, late, trim] = [(); 5].map(|()| {
            let process = &processes[self.random.usize(..processes.len())];
            let (id, client, random) = (10 * u32::from(region.0) + 9, process.client(), self.random.fork());
            let (topic, results, books) = (topic.clone(), topic.clone(), self.books.clone());
            (process, Program { id, client, topic, results, random, books })
        });
        self.world.spawn(whole.0, whole.1.read_restlessly(topic.into()));
        self.world.spawn(key.0, key.1.read_restlessly(topic.key(KEY).into()));
        self.world.spawn(cache.0, cache.1.work_restlessly("cache", Start::Beginning));
        self.world.spawn(late.0, late.1.work_restlessly("late", Start::End));
        self.world.spawn(trim.0, trim.1.trim_behind_itself())
    }
}

impl Program {
    /// None if it has dropped the call.
    async fn cancel_sometimes<T>(&mut self, call: impl Future<Output = T>) -> Option<T> {
        cancel_after(call, self.rest(12)).await
    }

    /// It stops upsetting itself once the faults are over, so that it catches up.
    fn is_upset(&mut self, one_in: u32) -> bool {
        !self.books.borrow().turns.is_closed() && self.random.u32(..one_in) == 0
    }

    async fn read_restlessly(mut self, set: ShardSet) {
        let (mut start, mut is_filtered) = (Start::Beginning, false);
        loop {
            self.rest(10).await;
            is_filtered = matches!(set, ShardSet::Key(_)) && !is_filtered;
            let opened = match is_filtered {
                true => self.client.session().read_only([set], start.clone(), Until::Forever).await,
                false => self.client.session().read([set], start.clone(), Until::Forever).await,
            };
            let mut reader = match opened {
                Err(error) if error.is_retryable() => continue,
                opened => opened.expect("a reader's own bookmark is sound"),
            };
            while !self.is_upset(20) {
                let limit = self.random.usize(1..20);
                let batch = self.cancel_sometimes(reader.next_up_to(limit)).await;
                if let Some(Some(Err(error))) = &batch {
                    assert!(error.is_retryable(), "a reader failed for good: {error}");
                } else if let Some(Some(Ok(entries))) = &batch {
                    let (notes, is_key) =
                        (&mut self.books.borrow_mut().restless, matches!(set, ShardSet::Key(_)));
                    let got = if is_key { &mut notes.of_key } else { &mut notes.of_topic };
                    let wanted = entries
                        .iter()
                        .map(Note::of)
                        .filter(|note| !is_key || is_filtered || note.key() == KEY);
                    got.entry(self.client.origin()).or_default().extend(wanted);
                }
                if matches!(batch, Some(None)) {
                    reader.resume(Until::Forever);
                } else if self.is_upset(6) {
                    reader.resume(self.random.pick(&[Until::End, Until::Forever]));
                }
            }
            start = without_filter(reader.bookmark()).to_string().parse().expect("it is a bookmark");
        }
    }

    /// The first join may come in a split, so that two regions create the group from their own ends.
    async fn work_restlessly(mut self, name: &'static str, start: Start) {
        let (session, mut appended) = (self.client.session(), 0);
        self.rest(100).await;
        loop {
            self.rest(10).await;
            let options = GroupOptions { start: start.clone(), ..GroupOptions::default() };
            let Ok(mut member) = session.join_group(name, &self.topic, options).await else { continue };
            while !self.is_upset(30) {
                if matches!(start, Start::End) && self.is_upset(2) {
                    let note = self.note(appended);
                    appended += 1;
                    if session.append(&self.topic, note.entry()).await.is_ok() {
                        self.books.borrow_mut().restless.owed.insert(note);
                    }
                }
                let limit = self.random.usize(1..200);
                let entries = match self.cancel_sometimes(member.next_batch(limit)).await.flatten() {
                    Some(Ok(entries)) => entries,
                    Some(Err(error)) if !error.is_retryable() => break,
                    _ => continue,
                };
                if self.is_upset(4) {
                    member.rewind();
                    continue;
                }
                let key = (name, self.client.origin());
                self.books
                    .borrow_mut()
                    .restless
                    .kept
                    .entry(key)
                    .or_default()
                    .extend(entries.iter().map(Note::of));
                member.commit().await.ok();
            }
        }
    }

    /// Fills, raises, reads and trims a topic of its own. A trim behind its bookmark must take nothing that it has yet to get.
    async fn trim_behind_itself(mut self) {
        let (session, name) = (self.client.session(), format!("jotter-{}", self.id));
        let (mut start, mut appended, mut got, mut next) =
            (Start::Beginning, BTreeSet::new(), BTreeSet::new(), 0u32);
        while self.rest(10).await {
            let Ok(topic) = self.client.create_topic(&name, 1).await else { continue };
            for _ in 0..self.random.u32(..4) {
                next += 1;
                appended.extend(session.append(&topic, NewEntry::new("").key(next.to_string())).await);
            }
            if topic.shard_count() < 16 && self.random.one_in(6) {
                self.client.resize_topic(&name, 2 * topic.shard_count()).await.ok();
            }
            let Ok(mut reader) = session.read([&topic], start.clone(), Until::End).await else { continue };
            while !self.random.one_in(5) {
                match reader.next().await {
                    Some(Ok(entry)) => assert!(got.insert(entry.stamp), "a bookmark repeated an entry"),
                    Some(Err(error)) => {
                        assert!(error.is_retryable(), "T3: a trim passed its bookmark: {error}")
                    }
                    None => assert!(got.is_superset(&appended), "K4: a bookmark skipped an entry"),
                }
            }
            start = Start::Bookmark(reader.bookmark());
            session.trim([&topic], &reader.bookmark()).await.ok();
        }
    }
}
