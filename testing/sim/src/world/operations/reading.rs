//! Readers, and the bookmarks that they leave for others.

use std::task::Poll;
use std::time::Duration;

use sennit::machine::{self, OpenReader};
use sennit::{ContextError, ReadError, Start, Until};
use sennit_checker::{self as history, Ending, Event as Mark};
use sennit_wire::{Bookmark, EpochVector, Outage, Shard, ShardSet, Stamp, checksum};

use super::topics::MAX_SHARDS;
use super::{AppendId, Operation, SessionId};
use crate::check::starts::{self, Wanted};
use crate::rng::ms;
use crate::world::{ClientId, Notice, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReaderId(pub usize);

/// A reader, and all that it has been given.
pub struct Reading {
    pub session: SessionId,
    /// Its numbered shards.
    pub shards: Vec<u32>,
    pub sets: Vec<ShardSet>,
    /// Every shard that it could get an entry from.
    pub ids: Vec<Shard>,
    /// If it is to be judged against the true logs at its end.
    pub wanted: Option<Wanted>,
    /// The history has no words for a bookmark that was split or joined.
    pub is_recorded: bool,
    /// What it goes on to once it has ended well, or with an error that passes.
    pub resumes: Option<Until>,
    pub follows: bool,
    pub from_oldest: bool,
    /// The first of the readers whose bookmarks it goes on from, or else itself.
    pub root: ReaderId,
    pub began_at: sennit_wire::Time,
    /// It is not polled before this.
    pub lags_until: sennit_wire::Time,
    /// What its region had admitted when it began.
    pub admitted: EpochVector,
    pub delivered: Vec<AppendId>,
    /// How it ended. One that was abandoned ended well.
    pub ending: Option<Result<(), ReadError>>,
    /// Its place, once it is open.
    pub bookmark: Option<Bookmark>,
}

/// A bookmark, with whose it was.
#[derive(Clone, Debug)]
pub struct SavedBookmark {
    reader: ReaderId,
    deliveries: usize,
    text: String,
}

impl SavedBookmark {
    pub fn bookmark(&self) -> Bookmark {
        self.text.parse().expect("a bookmark parses")
    }
}

impl World {
    /// Begins a read from the beginning, the oldest entry or the end. For a bookmark, see [`Self::resume_reading`].
    pub fn read(&mut self, session: SessionId, shards: &[u32], start: Start, until: Until) -> ReaderId {
        let told = match start {
            Start::Beginning => history::Start::Beginning,
            Start::Oldest | Start::Remains => history::Start::Oldest,
            Start::End => history::Start::End,
            _ => panic!("the history must know more; use `resume_reading` or `read_sets`"),
        };
        self.read_sets(session, shards.iter().map(ShardSet::from).collect(), (start, Some(told)), until)
    }

    /// The reader's present bookmark, once it is open.
    pub fn saved_bookmark(&self, reader: ReaderId) -> Option<SavedBookmark> {
        let Reading { bookmark, delivered, .. } = self.reading(reader);
        Some(SavedBookmark { reader, deliveries: delivered.len(), text: bookmark.as_ref()?.to_string() })
    }

    pub fn resume_reading(&mut self, session: SessionId, from: &SavedBookmark, until: Until) -> ReaderId {
        let start = Start::Bookmark(from.bookmark());
        let told =
            history::Start::Bookmark { reader: from.reader.0 as u64, deliveries: from.deliveries as u64 };
        self.read_sets(session, self.reading(from.reader).sets.clone(), (start, Some(told)), until)
    }

    pub(crate) fn reading_mut(&mut self, reader: ReaderId) -> &mut Reading {
        &mut self.operations.readings[reader.0]
    }

    pub fn reader_count(&self) -> usize {
        self.operations.readings.len()
    }

    pub fn reading(&self, reader: ReaderId) -> &Reading {
        &self.operations.readings[reader.0]
    }

    /// The readers of living clients that have not ended.
    pub fn live_readers(&self) -> Vec<ReaderId> {
        let is_live =
            |reading: &Reading| reading.ending.is_none() && self.is_alive(self.client_of(reading.session));
        let is_listed = |reading: &Reading| reading.is_recorded && is_live(reading);
        (0..self.operations.readings.len())
            .map(ReaderId)
            .filter(|reader| is_listed(self.reading(*reader)))
            .collect()
    }

    /// The reader's application asks for nothing for a while, though its client goes on.
    pub fn lag(&mut self, id: ReaderId, duration: Duration) {
        self.reading_mut(id).lags_until = self.reading(id).lags_until.max(self.now + duration);
        if self.reading(id).ending.is_none() {
            let nanos = self.reading(id).lags_until.0 - self.now.0;
            self.record_for(id, Mark::ReadPaused { reader: id.0 as u64, nanos });
        }
    }

    pub fn abandon(&mut self, id: ReaderId) {
        let owner = self.client_of(self.reading(id).session);
        let client = &mut self.clients[owner.0];
        let is_it = |operation: &Operation| matches!(operation, Operation::OpenReader(it, _) | Operation::Read(it, _) if *it == id);
        let Some(place) = client.operations.iter().position(|(_, operation)| is_it(operation)) else {
            return;
        };
        client.machine.close(client.operations.remove(place).1.mailbox());
        self.operations.readings[id.0].ending = Some(Ok(()));
        self.record_for(id, Mark::ReadEnded { reader: id.0 as u64, ending: Ending::Abandoned });
        self.wake_client(owner);
    }

    /// Begins any read. `told` is its start in the history, which leaves it out if there is none.
    pub fn read_sets(
        &mut self,
        session: SessionId,
        sets: Vec<ShardSet>,
        (start, told): (Start, Option<history::Start>),
        until: Until,
    ) -> ReaderId {
        let (id, client) = (self.add_reading(session, sets.clone(), told, until), self.client_of(session));
        let open = OpenReader::new(&self.operations.sessions[session.0].1, sets, start, until);
        let running = self.clients[client.0].machine.begin(self.now, open);
        self.add_operation(client, Operation::OpenReader(id, Box::new(running)));
        id
    }

    fn add_reading(
        &mut self,
        session: SessionId,
        sets: Vec<ShardSet>,
        told: Option<history::Start>,
        until: Until,
    ) -> ReaderId {
        let (id, follows) = (ReaderId(self.operations.readings.len()), until == Until::Forever);
        let ids: Vec<_> =
            sets.iter().flat_map(|set| set.possible_shards(u8::MAX).take(MAX_SHARDS as usize)).collect();
        if let Some(start) = told {
            self.record(Mark::ReadBegun {
                reader: id.0 as u64,
                session: Some(session.0 as u64),
                client: self.client_of(session).0 as u64,
                region: self.home_of(session).0,
                shards: ids.iter().map(|shard| shard.0).collect(),
                start,
                until: if follows { history::Until::Forever } else { history::Until::End },
            });
        }
        let root = match told {
            Some(history::Start::Bookmark { reader, .. }) => self.reading(ReaderId(reader as usize)).root,
            _ => id,
        };
        self.operations.readings.push(Reading {
            session,
            shards: ids.iter().filter(|shard| shard.is_numbered()).map(|shard| shard.number()).collect(),
            sets,
            ids,
            wanted: None,
            is_recorded: told.is_some(),
            resumes: None,
            follows,
            from_oldest: told == Some(history::Start::Oldest),
            root,
            began_at: self.now,
            lags_until: self.now,
            admitted: self.checks.admissions.admitted_by(self.home_of(session)),
            delivered: Vec::new(),
            ending: None,
            bookmark: None,
        });
        id
    }

    pub(super) fn record_for(&mut self, reader: ReaderId, mark: Mark) {
        if self.reading(reader).is_recorded {
            self.record(mark);
        }
    }

    /// To the history, a reader that goes on is a new one, from the old one's bookmark.
    fn go_on(&mut self, id: ReaderId, reader: &mut machine::ReaderCore) -> Option<ReaderId> {
        let Reading { session, sets, delivered, ending, resumes, follows, .. } = self.reading(id);
        let until = match ending.as_ref()? {
            Ok(()) => resumes.inspect(|until| reader.resume(*until))?,
            Err(error) if error.is_retryable() && resumes.is_some() && !follows => Until::End,
            Err(_) => return None,
        };
        let told = history::Start::Bookmark { reader: id.0 as u64, deliveries: delivered.len() as u64 };
        let next = self.add_reading(*session, sets.clone(), Some(told), until);
        self.reading_mut(next).bookmark = Some(reader.bookmark());
        Some(next)
    }

    /// Returns whether the reader goes on.
    pub(super) fn poll_reader(
        &mut self,
        client: ClientId,
        current: &mut ReaderId,
        reader: &mut machine::ReaderCore,
    ) -> bool {
        loop {
            let id = *current;
            let entry = match reader.poll(&mut self.clients[client.0].machine, self.now) {
                Poll::Pending => return true,
                Poll::Ready(Some(Ok(entry))) => entry,
                Poll::Ready(ending) => {
                    self.end_reading(id, ending.transpose().map(drop));
                    self.reading_mut(id).bookmark = Some(reader.bookmark());
                    let Some(next) = self.go_on(id, reader) else { return false };
                    *current = next;
                    continue;
                }
            };
            let append = AppendId::in_payload(&entry.data);
            if self.is_checked {
                self.checks.entries.expect_decided(append, entry.stamp, "delivered");
            }
            self.judge_metadata(append, &entry);
            self.record_for(
                id,
                Mark::Delivered {
                    reader: id.0 as u64,
                    id: append.0,
                    digest: checksum(&entry.data).into(),
                    origin: entry.origin().0,
                    shards: entry.shards().iter().map(|shard| shard.0).collect(),
                    stamp: opaque(entry.stamp),
                },
            );
            let reading = &mut self.operations.readings[id.0];
            reading.delivered.push(append);
            reading.bookmark = Some(reader.bookmark());
            self.notify(Notice::Learned(self.reading(id).session));
        }
    }

    pub(super) fn end_reading(&mut self, id: ReaderId, result: Result<(), ReadError>) {
        trace!("{id:?} ends: {result:?}");
        let ending = match &result {
            Ok(()) => {
                starts::judge(self, id);
                Ending::ReachedEnd
            }
            Err(ReadError::Trimmed { .. }) if self.allows_losses => Ending::Trimmed,
            Err(ReadError::Trimmed { .. }) => {
                let Reading { session, ids, bookmark, .. } = self.reading(id);
                // A search for a start can be told too.
                self.checks.kept.judge_told_trimmed(self.now, self.home_of(*session), ids, bookmark.as_ref());
                Ending::Trimmed
            }
            Err(ReadError::Holes { .. }) if self.may_have_holes(self.home_of(self.reading(id).session)) => {
                Ending::Trimmed
            }
            Err(ReadError::Unavailable(_) | ReadError::EndUnknown(_)) => Ending::Failed,
            Err(ReadError::RolledBack | ReadError::Damaged { .. }) if !self.is_checked => Ending::Failed,
            Err(ReadError::Outage(outage)) if self.is_in_outage(self.reading(id).session, *outage) => {
                Ending::Failed
            }
            Err(ReadError::Bookmark(error)) => {
                self.judge_context_error(self.reading(id).session, error);
                Ending::Failed
            }
            Err(error) => panic!("a sound read failed: {id:?}: {error}"),
        };
        self.operations.readings[id.0].ending = Some(result);
        self.record_for(id, Mark::ReadEnded { reader: id.0 as u64, ending });
    }

    /// A real context may have to wait, but is never called false unless a script has rolled disks back.
    pub(super) fn judge_context_error(&self, session: SessionId, error: &ContextError) {
        let is_fair = match error {
            ContextError::NotYetHere { .. } | ContextError::Unavailable => true,
            ContextError::OtherHistory { .. } => !self.is_checked,
            ContextError::Outage(outage) => self.is_in_outage(session, *outage),
            _ => false,
        };
        assert!(is_fair, "a real context or bookmark was refused: {error}");
    }

    /// Whether the session's client may rightly report this outage.
    pub(super) fn is_in_outage(&self, session: SessionId, outage: Outage) -> bool {
        let mut servers =
            self.nodes_of(self.home_of(session)).into_iter().filter_map(|node| self.server(node));
        match outage {
            Outage::Unfounded => {
                // News of a founding takes time to reach a client.
                let mut lines = self.clients[self.client_of(session).0].lines.values();
                servers.all(|server| !server.report().controller.founded)
                    || lines.all(|line| line.unfounded.is_some_and(|(first, last)| last - first >= ms(1000)))
            }
            Outage::Stopped if servers.any(|server| server.report().controller.is_retiring) => true,
            Outage::Stopped if self.is_checked => {
                let servers = self.all_nodes().filter_map(|node| self.server(node));
                let mut views = servers.flat_map(|server| server.report().regions);
                views.any(|view| view.origin == self.home_of(session) && view.retired)
            }
            Outage::Stopped | Outage::RolledBack => !self.is_checked,
            Outage::TokenUnknown | Outage::Panicked | Outage::Rejected(_) | Outage::Tls(_) => false,
        }
    }
}

pub(super) fn opaque(stamp: Stamp) -> history::Stamp {
    history::Stamp(stamp.wide())
}
