//! Sessions and readers that write all that they do into the run's history.
//!
//! Entries that are not of this run are left out, so the log need not have been empty.

use sennit::{
    AppendError, Bookmark, Client, Conditions, ContextError, Entry, KeyedError, KeyedUnknown, ReadError,
    Refusal, Session, Start, Unknown, Until,
};
use sennit_checker::{self as history, Ending, Event, Outcome};
use sennit_wire::{Context, Origin, Shard, Stamp, checksum};

use super::check::Tag;
use super::run::Run;

/// A session, and the names that the history knows it by.
#[derive(Clone)]
pub(super) struct Actor {
    pub session: Session,
    pub origin: Origin,
    pub name: u64,
    pub client_name: u64,
}

/// A context on its way to another session.
#[derive(Clone)]
pub(super) struct Handover {
    context: Context,
    name: u64,
}

/// Where a read starts.
#[derive(Clone)]
pub(super) struct ReadStart(Start, history::Start);

/// A reader that records what it is given, and how it ends.
pub(super) struct Reading<'run> {
    run: &'run Run,
    reader: sennit::Reader,
    name: u64,
    deliveries: u64,
    ending: Ending,
}

impl Actor {
    pub fn new(run: &Run, client: &Client) -> Self {
        Self {
            session: client.session(),
            origin: client.origin(),
            name: run.new_name(),
            client_name: run.new_name(),
        }
    }

    /// Another session of the same client.
    pub fn sibling(&self, run: &Run) -> Self {
        Self { session: self.session.client().session(), name: run.new_name(), ..*self }
    }

    pub fn begun(
        &self,
        shards: &[Shard],
        payload: &[u8],
        keyed: bool,
        writer: Option<history::Writer>,
    ) -> Event {
        Event::AppendBegun {
            id: Tag::checksum_of(payload),
            session: self.name,
            client: self.client_name,
            region: self.origin.0,
            shards: numbers(shards),
            digest: checksum(payload).into(),
            keyed,
            writer,
        }
    }

    pub fn tagged(&self, shards: &[Shard], payload: &[u8], conditions: &Conditions) -> Event {
        let cluster = self.session.client().cluster().id;
        let tagging = conditions.resolve(cluster, self.origin, shards).expect("the conditions are sound");
        let tag = |tag: sennit_wire::Tag| (tag.shard.0, tag.hash);
        let guard = |it: &sennit_wire::Guard| history::Guard {
            tag: tag(it.tag),
            since: history::Stamp(it.since.wide()),
        };
        let guards = tagging.guards.iter().map(guard).collect();
        Event::AppendTagged {
            id: Tag::checksum_of(payload),
            tags: tagging.tags.into_iter().map(tag).collect(),
            guards,
        }
    }

    pub fn record_conflict(&self, run: &Run, id: u64, result: &Result<Stamp, AppendError>) {
        if let Err(error) = result
            && let Some(entry) = error.conflict()
        {
            let stale = matches!(error.refusal(), Some(Refusal::StaleGuard(_)));
            run.record(|| Event::GuardFailed { id, entry: history::Stamp(entry.wide()), stale });
        }
    }

    pub fn ended(&self, id: u64, result: &Result<Stamp, AppendError>) -> Event {
        let outcome = match result {
            Ok(stamp) => Outcome::Acknowledged(history::Stamp(stamp.wide())),
            Err(error) if error.is_definite() => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        Event::AppendEnded { id, session: self.name, outcome }
    }

    pub fn ended_keyed(&self, id: u64, result: &Result<Stamp, KeyedError>) -> Event {
        let outcome = match result {
            Ok(stamp) => Outcome::Acknowledged(history::Stamp(stamp.wide())),
            Err(KeyedError::Reused(_)) => Outcome::KeyReused,
            Err(KeyedError::Unknown(KeyedUnknown::Unanswered(Unknown::TooOld))) => Outcome::TooOld,
            Err(KeyedError::Unknown(_)) => Outcome::Unknown,
        };
        Event::AppendEnded { id, session: self.name, outcome }
    }

    pub fn hand_over(&self, run: &Run) -> Handover {
        let name = run.new_name();
        run.record(|| Event::ContextExported { session: self.name, context: name });
        Handover { context: self.session.context(), name }
    }

    /// Returns whether the context was taken on. During a split it may not be.
    pub async fn follow(&self, run: &Run, handover: &Handover) -> bool {
        let followed = self.session.follow(&handover.context).await;
        match &followed {
            Ok(()) => run.record(|| Event::ContextImported { session: self.name, context: handover.name }),
            Err(ContextError::NotYetHere { .. } | ContextError::Unavailable) => {}
            Err(error) => run.violation(format!("a genuine context was refused: {error}")),
        }
        followed.is_ok()
    }

    pub async fn read<'run>(
        &self,
        run: &'run Run,
        shards: &[Shard],
        ReadStart(start, recorded_start): ReadStart,
        until: Until,
    ) -> Result<Reading<'run>, ReadError> {
        let name = run.new_name();
        run.record(|| Event::ReadBegun {
            reader: name,
            session: Some(self.name),
            client: self.client_name,
            region: self.origin.0,
            shards: numbers(shards),
            start: recorded_start,
            until: if until == Until::End { history::Until::End } else { history::Until::Forever },
        });
        let opened = self.session.read(shards.iter().copied(), start, until).await;
        run.record(|| match &opened {
            Ok(_) => Event::ReadOpened { reader: name },
            Err(error) => Event::ReadEnded { reader: name, ending: ending_of(error) },
        });
        Ok(Reading { run, reader: opened?, name, deliveries: 0, ending: Ending::Abandoned })
    }
}

impl ReadStart {
    pub const BEGINNING: Self = Self(Start::Beginning, history::Start::Beginning);
    pub const OLDEST: Self = Self(Start::Oldest, history::Start::Oldest);
    pub const END: Self = Self(Start::End, history::Start::End);

    pub fn bookmark(&self) -> Option<&Bookmark> {
        if let Start::Bookmark(bookmark) = &self.0 { Some(bookmark) } else { None }
    }
}

impl Reading<'_> {
    pub async fn next_batch(&mut self) -> Option<Result<Vec<Entry>, ReadError>> {
        let batch = self.reader.next_batch().await;
        match (&batch, &self.run.recorder) {
            (None, _) => self.ending = Ending::ReachedEnd,
            (Some(Err(error)), _) => self.ending = ending_of(error),
            (Some(Ok(entries)), Some(recorder)) => {
                let now = recorder.now();
                for entry in entries.iter().filter(|entry| self.run.tag.is_numbered(&entry.data)) {
                    self.deliveries += 1;
                    recorder.record_at(now, &self.delivered(entry));
                }
            }
            (Some(Ok(_)), None) => {}
        }
        batch
    }

    pub fn bookmark(&self) -> ReadStart {
        let recorded = history::Start::Bookmark { reader: self.name, deliveries: self.deliveries };
        ReadStart(Start::Bookmark(self.reader.bookmark()), recorded)
    }

    fn delivered(&self, entry: &Entry) -> Event {
        Event::Delivered {
            reader: self.name,
            id: Tag::checksum_of(&entry.data),
            digest: checksum(&entry.data).into(),
            origin: entry.origin().0,
            shards: numbers(entry.shards()),
            stamp: history::Stamp(entry.stamp.wide()),
        }
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        self.run.record(|| Event::ReadEnded { reader: self.name, ending: self.ending });
    }
}

pub(super) fn ending_of(error: &ReadError) -> Ending {
    if matches!(error, ReadError::Trimmed { .. }) { Ending::Trimmed } else { Ending::Failed }
}

fn numbers(shards: &[Shard]) -> history::Shards {
    shards.iter().map(|shard| shard.0).collect()
}
