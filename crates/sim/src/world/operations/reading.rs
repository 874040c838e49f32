//! Readers, and the bookmarks that they leave for others.

use std::task::Poll;

use sennit::machine::{self, OpenReader};
use sennit::{ContextError, ReadError, Start, Until};
use sennit_history::{self as history, Ending, Event as Mark};
use sennit_wire::{Bookmark, Links, Outage, Shard, Stamp, checksum};

use super::{AppendId, Errand, SessionId};
use crate::world::{ClientId, Notice, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReaderId(pub usize);

/// A reader, and all that it has been given.
pub struct Reading {
    pub session: SessionId,
    pub shards: Vec<u32>,
    pub follows: bool,
    pub from_oldest: bool,
    pub began_at: sennit_wire::Time,
    /// What its region had admitted when it began.
    pub admitted: Links,
    pub delivered: Vec<AppendId>,
    /// How it ended. One that was abandoned ended well.
    pub ending: Option<Result<(), ReadError>>,
    /// Its place, once it is open.
    pub bookmark: Option<Bookmark>,
}

/// A bookmark, with whose it was.
#[derive(Clone, Debug)]
pub struct Keepsake {
    reader: ReaderId,
    deliveries: usize,
    text: String,
}

impl World {
    /// Begins a read from the beginning, the oldest entry or the end. For a bookmark, see [`Self::resume_reading`].
    pub fn read(&mut self, session: SessionId, shards: &[u32], start: Start, until: Until) -> ReaderId {
        let told = match start {
            Start::Beginning => history::Start::Beginning,
            Start::Oldest => history::Start::Oldest,
            Start::End => history::Start::End,
            Start::Bookmark(_) => panic!("the history must know whose bookmark it is; use `resume_reading`"),
        };
        self.begin_reading(session, shards.to_vec(), (start, told), until)
    }

    /// The reader's present bookmark, once it is open.
    pub fn keepsake(&self, reader: ReaderId) -> Option<Keepsake> {
        let Reading { bookmark, delivered, .. } = self.reading(reader);
        Some(Keepsake { reader, deliveries: delivered.len(), text: bookmark.as_ref()?.to_string() })
    }

    pub fn resume_reading(&mut self, session: SessionId, from: &Keepsake, until: Until) -> ReaderId {
        let start = Start::Bookmark(from.text.parse().expect("a bookmark parses"));
        let told =
            history::Start::Bookmark { reader: from.reader.0 as u64, deliveries: from.deliveries as u64 };
        self.begin_reading(session, self.reading(from.reader).shards.clone(), (start, told), until)
    }

    pub fn reading(&self, reader: ReaderId) -> &Reading {
        &self.book.readings[reader.0]
    }

    /// The readers of living clients that have not ended.
    pub fn live_readers(&self) -> Vec<ReaderId> {
        let is_live =
            |reading: &Reading| reading.ending.is_none() && self.is_alive(self.client_of(reading.session));
        (0..self.book.readings.len()).map(ReaderId).filter(|reader| is_live(self.reading(*reader))).collect()
    }

    pub fn abandon(&mut self, id: ReaderId) {
        let owner = self.client_of(self.reading(id).session);
        let client = &mut self.clients[owner.0];
        let is_it =
            |errand: &Errand| matches!(errand, Errand::OpenReader(it, _) | Errand::Read(it, _) if *it == id);
        let Some(place) = client.errands.iter().position(|(_, errand)| is_it(errand)) else { return };
        client.machine.close(client.errands.remove(place).1.mailbox());
        self.book.readings[id.0].ending = Some(Ok(()));
        self.record(Mark::ReadEnded { reader: id.0 as u64, ending: Ending::Abandoned });
        self.rouse(owner);
    }

    fn begin_reading(
        &mut self,
        session: SessionId,
        shards: Vec<u32>,
        (start, told): (Start, history::Start),
        until: Until,
    ) -> ReaderId {
        let (id, client, follows) =
            (ReaderId(self.book.readings.len()), self.client_of(session), until == Until::Forever);
        self.record(Mark::ReadBegun {
            reader: id.0 as u64,
            session: Some(session.0 as u64),
            client: client.0 as u64,
            region: self.home_of(session).0,
            shards: shards.iter().map(|shard| u64::from(*shard)).collect(),
            start: told,
            until: if follows { history::Until::Forever } else { history::Until::End },
        });
        let from_oldest = matches!(start, Start::Oldest);
        let open = OpenReader::new(
            &self.book.sessions[session.0].1,
            shards.iter().map(Shard::from).collect(),
            start,
            until,
        );
        let running = self.clients[client.0].machine.begin(self.now, open);
        self.add_errand(client, Errand::OpenReader(id, Box::new(running)));
        self.book.readings.push(Reading {
            session,
            shards,
            follows,
            from_oldest,
            began_at: self.now,
            admitted: self.checks.admissions.admitted_by(self.home_of(session)),
            delivered: Vec::new(),
            ending: None,
            bookmark: None,
        });
        id
    }

    /// Returns whether the reader goes on.
    pub(super) fn poll_reader(
        &mut self,
        client: ClientId,
        id: ReaderId,
        reader: &mut machine::Reader,
    ) -> bool {
        loop {
            let entry = match reader.poll(&mut self.clients[client.0].machine, self.now) {
                Poll::Pending => return true,
                Poll::Ready(Some(Ok(entry))) => entry,
                Poll::Ready(ending) => {
                    self.end_reading(id, ending.transpose().map(drop));
                    return false;
                }
            };
            let append = AppendId::in_payload(&entry.data);
            if self.is_checked {
                self.checks.entries.expect_decided(append, entry.stamp, "delivered");
            }
            self.record(Mark::Delivered {
                reader: id.0 as u64,
                id: append.0,
                digest: checksum(&entry.data).into(),
                origin: entry.origin().0,
                shards: entry.shards().iter().map(|shard| shard.0).collect(),
                stamp: opaque(entry.stamp),
            });
            let reading = &mut self.book.readings[id.0];
            reading.delivered.push(append);
            reading.bookmark = Some(reader.bookmark());
            self.notify(Notice::Learned(self.reading(id).session));
        }
    }

    pub(super) fn end_reading(&mut self, id: ReaderId, result: Result<(), ReadError>) {
        trace!("{id:?} ends: {result:?}");
        let ending = match &result {
            Ok(()) => Ending::ReachedEnd,
            Err(ReadError::Trimmed { .. }) => {
                let Reading { session, shards, bookmark, .. } = self.reading(id);
                let Bookmark { mut began, delivered, .. } =
                    bookmark.clone().expect("only an open reader is told");
                began.merge(&delivered);
                self.checks.kept.judge_told_trimmed(self.now, self.home_of(*session), shards, &began);
                Ending::Trimmed
            }
            Err(ReadError::Unavailable(_) | ReadError::EndUnknown(_)) => Ending::Failed,
            Err(ReadError::RolledBack) if !self.is_checked => Ending::Failed,
            Err(ReadError::Outage(outage)) if self.is_in_outage(self.reading(id).session, *outage) => {
                Ending::Failed
            }
            Err(ReadError::Bookmark(error)) => {
                self.judge_context_error(self.reading(id).session, error);
                Ending::Failed
            }
            Err(error) => panic!("a sound read failed: {id:?}: {error}"),
        };
        self.book.readings[id.0].ending = Some(result);
        self.record(Mark::ReadEnded { reader: id.0 as u64, ending });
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
            Outage::Unfounded => servers.all(|server| !server.report().controller.founded),
            Outage::Stopped | Outage::RolledBack => !self.is_checked,
        }
    }
}

pub(super) fn opaque(stamp: Stamp) -> history::Stamp {
    history::Stamp(stamp.wide())
}
