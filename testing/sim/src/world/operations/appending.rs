//! Appends of every kind: plain, atomic, keyed, conditional, and from named writers.

use std::rc::Rc;

use sennit::machine::{NamedWriter, NoRoom, OpenWriter};
use sennit::{
    Addressed, AppendError, AppendKey, BadConditions, Conditions, Entry, KeyedError, KeyedPending,
    KeyedUnknown, Metadata, Pending, PendingRun, ProducerId, RecordSequence, Refused, Run, Unknown,
    WithMetadata,
};
use sennit_checker::{self as history, Event as Mark, Outcome};
use sennit_wire::{ChunkEntry, Lane, Origin, Refusal, Shard, ShardSet, Stamp, Tag, Time, checksum};

use super::reading::opaque;
use super::{Operation, SessionId};
use crate::world::{ClientId, Notice, World};

/// Also the first eight bytes of the append's payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AppendId(pub u64);

/// One opening of a named writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriterId(pub usize);

pub(super) struct Append {
    region: Origin,
    shards: Vec<Shard>,
    data: Vec<u8>,
    metadata: Metadata,
    acknowledged_at: Time,
    key: Option<AppendKey>,
    conditions: Conditions,
    is_sequenced: bool,
    writer: Option<sennit_checker::Writer>,
    /// The latest answer to any attempt.
    answer: Option<Answer>,
}

/// One attempt that a client has under way.
pub(in crate::world) enum Attempt {
    Plain(Pending),
    Keyed(KeyedPending),
    /// With the entry's place in the run.
    InRun(Rc<PendingRun>, u64),
}

#[derive(Clone, Copy, Debug)]
enum Answer {
    Plain(Result<Stamp, AppendError>),
    Keyed(Result<Stamp, KeyedError>),
}

impl Attempt {
    fn answer(&self) -> Option<Answer> {
        match self {
            Self::Plain(pending) => pending.try_result().map(Answer::Plain),
            Self::Keyed(pending) => pending.try_result().map(Answer::Keyed),
            Self::InRun(pending, place) => {
                let stamp = pending.try_result()?.map(|it| it.first.expect("the run is new").plus(*place));
                Some(Answer::Plain(stamp))
            }
        }
    }
}

impl AppendId {
    /// On disk, the payload of a topic's entry begins with its metadata, which here is under 128 bytes.
    pub(crate) fn in_run(shard: Shard, entry: &ChunkEntry) -> Self {
        let shards = entry.atomic.as_ref().map_or(std::slice::from_ref(&shard), |spread| &spread.shards);
        let has_topic = shards.iter().any(|shard| shard.topic().is_some());
        Self::in_payload(&entry.data[if has_topic { 1 + usize::from(entry.data[0]) } else { 0 }..])
    }

    pub(crate) fn in_payload(data: &[u8]) -> Self {
        Self(u64::from_le_bytes(*data.first_chunk().expect("every payload begins with its append's id")))
    }
}

impl World {
    /// Begins an append to one shard, or an atomic one to several.
    pub fn append(&mut self, session: SessionId, shards: &[u32]) -> AppendId {
        let id = self.draft(session, shards);
        self.attempt(id, session, None)
    }

    /// The same, with a payload of this size, which must be at least 8.
    pub fn append_sized(&mut self, session: SessionId, shards: &[u32], bytes: usize) -> AppendId {
        let id = self.draft(session, shards);
        self.operations.appends[id.0 as usize].data = self.payload(id, shards, bytes);
        self.attempt(id, session, None)
    }

    /// Begins a run. Every other one is the first of an idempotent producer.
    pub fn append_run(&mut self, session: SessionId, shard: u32, entries: usize) {
        let (ids, mut run) =
            (Vec::from_iter((0..entries).map(|_| self.draft(session, &[shard]))), Run::new(shard));
        let is_sequenced = self.operations.runs.len().is_multiple_of(2);
        if is_sequenced {
            run = run.sequenced(RecordSequence { producer: ProducerId(ids[0].0), epoch: 0, first: 0 });
        }
        for id in &ids {
            let append = &mut self.operations.appends[id.0 as usize];
            append.is_sequenced = is_sequenced;
            assert_eq!(run.push(&append.data), Ok(true));
        }
        let Some(pending) = self.submit_run(session, run.clone()).map(Rc::new) else { return };
        let (client, region) = (self.client_of(session), self.home_of(session));
        for (id, place) in ids.into_iter().zip(0..) {
            self.record(Mark::AppendBegun {
                id: id.0,
                session: session.0 as u64,
                client: client.0 as u64,
                region: region.0,
                shards: [u64::from(shard)].into_iter().collect(),
                digest: checksum(&self.operations.appends[id.0 as usize].data).into(),
                keyed: false,
                writer: None,
            });
            self.clients[client.0].appends.push((id, session, Attempt::InRun(pending.clone(), place)));
        }
        self.operations.runs.push(super::runs::SentRun {
            region,
            repeatable: is_sequenced.then_some(run),
            pending,
            repeats: Vec::new(),
        });
    }

    /// Begins a conditional append, perhaps under a key that no other has.
    pub fn append_if(
        &mut self,
        session: SessionId,
        key: Option<AppendKey>,
        shards: &[u32],
        conditions: Conditions,
    ) -> AppendId {
        let id = self.draft(session, shards);
        let append = &mut self.operations.appends[id.0 as usize];
        (append.key, append.conditions) = (key, conditions);
        self.attempt(id, session, None)
    }

    /// Begins an append to topics and shards, of which at least one must be a topic.
    pub fn append_to(&mut self, session: SessionId, sets: &[ShardSet], metadata: Metadata) -> AppendId {
        let id = self.draft(session, &[]);
        let append = &mut self.operations.appends[id.0 as usize];
        append.shards =
            sennit::choose_shards(sets.iter().copied(), &WithMetadata(&append.data, &metadata)).to_vec();
        append.metadata = metadata;
        self.attempt(id, session, None)
    }

    pub(super) fn judge_metadata(&self, id: AppendId, entry: &Entry) {
        let headers = entry.headers().map(|(name, value)| (name.into(), value.into())).collect();
        let (got, sent) =
            (Metadata { key: entry.key().map(Into::into), headers }, &self.operations.appends[id.0 as usize]);
        assert!(got == sent.metadata, "an entry's metadata changed: {id:?} came with {got:?}");
    }

    pub(crate) fn acknowledged_at(&self, append: AppendId) -> Time {
        self.operations.appends[append.0 as usize].acknowledged_at
    }

    /// Begins an append under a new key.
    pub fn append_keyed(&mut self, session: SessionId, shards: &[u32]) -> AppendId {
        let key = self.new_key(session);
        self.append_under(session, key, shards)
    }

    /// A key that is dated by what the session's client has seen.
    pub fn new_key(&mut self, session: SessionId) -> AppendKey {
        let client = self.client_of(session);
        self.clients[client.0].machine.new_key()
    }

    /// The same, of those that this lane would remember.
    pub fn new_key_in(&mut self, session: SessionId, lane: Lane) -> AppendKey {
        let layout = self.cluster.layout();
        std::iter::repeat_with(|| self.new_key(session))
            .find(|key| key.lane(layout) == lane)
            .expect("keys never run out")
    }

    /// Begins a new entry under this key, which another entry may have too.
    pub fn append_under(&mut self, session: SessionId, key: AppendKey, shards: &[u32]) -> AppendId {
        let (id, region) = (self.draft(session, shards), self.home_of(session));
        let first = self.operations.appends.iter().position(|it| it.key == Some(key) && it.region == region);
        if let Some(first) = first {
            self.record(Mark::KeyShared { id: id.0, first: first as u64 });
        }
        self.operations.appends[id.0 as usize].key = Some(key);
        self.attempt(id, session, None)
    }

    /// Sends a keyed append again, from any session of its region.
    pub fn repeat_keyed(&mut self, session: SessionId, id: AppendId) {
        self.attempt(id, session, None);
    }

    /// Begins to open the name on the client. [`Notice::WriterOpened`] says that it has.
    pub fn open_writer(&mut self, client: ClientId, name: u64) -> WriterId {
        let (id, session) = (WriterId(self.operations.writers.len()), self.new_session_on(client));
        self.operations.writers.push((session, name, None));
        let running =
            self.clients[client.0].machine.begin(self.now, OpenWriter::new(&format!("writer-{name}")));
        self.add_operation(client, Operation::OpenWriter(id, Box::new(running)));
        id
    }

    pub fn is_open(&self, writer: WriterId) -> bool {
        self.operations.writers[writer.0].2.is_some()
    }

    pub fn session_of(&self, writer: WriterId) -> SessionId {
        self.operations.writers[writer.0].0
    }

    /// Begins an append from a writer that is open.
    pub fn append_as(&mut self, writer: WriterId, shards: &[u32]) -> AppendId {
        let (session, name, named) = self.operations.writers[writer.0].clone();
        let (id, named) = (self.draft(session, shards), named.expect("the writer is open"));
        self.operations.appends[id.0 as usize].writer =
            Some(sennit_checker::Writer { name, incarnation: named.id().incarnation });
        self.attempt(id, session, Some(&named))
    }

    /// The answer to an append without a key, if it has had one.
    pub fn result(&self, append: AppendId) -> Option<Result<Stamp, AppendError>> {
        match self.operations.appends[append.0 as usize].answer? {
            Answer::Plain(result) => Some(result),
            Answer::Keyed(_) => panic!("{append:?} has a key"),
        }
    }

    /// The answer to a keyed append's latest attempt, if it has had one.
    pub fn keyed_result(&self, append: AppendId) -> Option<Result<Stamp, KeyedError>> {
        match self.operations.appends[append.0 as usize].answer? {
            Answer::Keyed(result) => Some(result),
            Answer::Plain(_) => panic!("{append:?} has no key"),
        }
    }

    /// The stamp that the append's latest attempt was given, with a key or without.
    pub fn acknowledged_stamp(&self, append: AppendId) -> Option<Stamp> {
        match self.operations.appends[append.0 as usize].answer? {
            Answer::Plain(result) => result.ok(),
            Answer::Keyed(result) => result.ok(),
        }
    }

    /// Whether the append is in a committed record of any lane, whatever its client has heard.
    pub fn is_committed(&self, append: AppendId) -> bool {
        self.checks.entries.stamp_of(append).is_some()
    }

    /// It begins with its id. Unless its shard is for text, a head cannot compress it, so that it fills links and disks.
    fn payload(&self, id: AppendId, shards: &[u32], bytes: usize) -> Vec<u8> {
        let shard = shards.first().copied().map_or(0, u64::from);
        let mut data = vec![0; bytes];
        fastrand::Rng::with_seed(id.0).fill(&mut data);
        if self.shape.text_shard_in.is_some_and(|count| shard.is_multiple_of(count)) {
            data[..bytes / 3 * 2].fill(id.0 as u8 | 1);
        } else if id.0.is_multiple_of(8) && bytes <= 300 {
            // Scripts find these on a disk in order to damage them. One is too small for a head to compress.
            data.fill(id.0 as u8 | 1);
        } else if id.0.is_multiple_of(8) {
            // A pack's Zstandard shrinks these, and a head's LZ4 does not.
            data.iter_mut().for_each(|byte| *byte %= 64);
        }
        data[..8].copy_from_slice(&id.0.to_le_bytes());
        data
    }

    fn draft(&mut self, session: SessionId, shards: &[u32]) -> AppendId {
        let id = AppendId(self.operations.appends.len() as u64);
        let bytes = self.random.u32(8..=self.shape.entry_bytes as u32) as usize;
        let data = self.payload(id, shards, bytes);
        let (region, shards) = (self.home_of(session), shards.iter().map(Shard::from).collect());
        let conditions = Conditions::new();
        self.operations.appends.push(Append {
            region,
            shards,
            data,
            metadata: Metadata::default(),
            acknowledged_at: Time::NEVER,
            key: None,
            is_sequenced: false,
            conditions,
            writer: None,
            answer: None,
        });
        id
    }

    fn attempt(&mut self, id: AppendId, session: SessionId, named: Option<&NamedWriter>) -> AppendId {
        let (client, seen) = &self.operations.sessions[session.0];
        let (client, now, machine) = (*client, self.now, &mut self.clients[client.0].machine);
        let Append { region, shards, data, metadata, key, conditions, writer, answer, .. } =
            &mut self.operations.appends[id.0 as usize];
        let (entry, digest) = (WithMetadata(data, metadata), checksum(data).into());
        let data = &Addressed::new(&shards[..], &entry).expect("the entry is sound").payload;
        *answer = None;
        let pending = match (named, &shards[..], &key) {
            (Some(named), ..) => {
                machine.submit_numbered(now, named, id.0 + 1, shards, data).map(Attempt::Plain)
            }
            (None, _, Some(key)) => {
                machine.submit_keyed_if(now, seen, key, shards, data, conditions).map(Attempt::Keyed)
            }
            (None, [shard], None) if conditions.is_empty() => {
                machine.submit(now, seen, *shard, data).map(Attempt::Plain)
            }
            (None, _, None) => machine.submit_if(now, seen, shards, data, conditions).map(Attempt::Plain),
        };
        let pending = match pending {
            Ok(pending) => pending,
            // Nothing was submitted, so the history hears nothing.
            Err(NoRoom(lane)) => {
                let unsent = Refused::NeverSent(lane);
                *writer = None;
                *answer = Some(match key {
                    Some(_) => Answer::Keyed(Err(KeyedError::Unknown(KeyedUnknown::AttemptRefused(unsent)))),
                    None => Answer::Plain(Err(AppendError::Refused(unsent))),
                });
                return id;
            }
        };
        let begun = Mark::AppendBegun {
            id: id.0,
            session: session.0 as u64,
            client: client.0 as u64,
            region: region.0,
            shards: shards.iter().map(|shard| shard.0).collect(),
            digest,
            keyed: key.is_some(),
            writer: *writer,
        };
        let tagging = conditions.resolve(self.cluster.id, *region, shards).expect("the conditions are sound");
        self.record(begun);
        if tagging != Default::default() {
            let tag = |tag: Tag| (tag.shard.0, tag.hash);
            let guards =
                tagging.guards.iter().map(|it| history::Guard { tag: tag(it.tag), since: opaque(it.since) });
            let tags = tagging.tags.iter().copied().map(tag).collect();
            self.record(Mark::AppendTagged { id: id.0, tags, guards: guards.collect() });
        }
        self.clients[client.0].appends.push((id, session, pending));
        self.wake_client(client);
        id
    }

    pub(in crate::world) fn poll_appends(&mut self, client: ClientId) {
        let mut ended = Vec::new();
        self.clients[client.0].appends.retain(|(id, session, pending)| {
            pending.answer().map(|answer| ended.push((*id, *session, answer))).is_none()
        });
        for (id, session, answer) in ended {
            trace!("{id:?} ends: {answer:?}");
            if let Answer::Plain(Err(
                AppendError::Refused(Refused::Outage(outage)) | AppendError::Unknown(Unknown::Outage(outage)),
            ))
            | Answer::Keyed(Err(KeyedError::Unknown(
                KeyedUnknown::AttemptRefused(Refused::Outage(outage))
                | KeyedUnknown::Unanswered(Unknown::Outage(outage)),
            ))) = answer
            {
                assert!(self.is_in_outage(session, outage), "{id:?} failed in a healthy region: {outage}");
            }
            let append = &mut self.operations.appends[id.0 as usize];
            append.answer = Some(answer);
            let judge = |refused| {
                assert!(
                    is_deserved(refused, append, !self.is_checked),
                    "{id:?} was sound, but was refused: {refused}"
                );
            };
            let outcome = match answer {
                Answer::Plain(Ok(stamp)) | Answer::Keyed(Ok(stamp)) => {
                    if self.is_checked {
                        self.checks.entries.expect_committed(id, stamp, &append.shards, "acknowledged");
                    }
                    append.acknowledged_at = append.acknowledged_at.min(self.now);
                    self.notify(Notice::Learned(session));
                    Outcome::Acknowledged(opaque(stamp))
                }
                Answer::Plain(Err(AppendError::Unknown(_))) => Outcome::Unknown,
                Answer::Plain(Err(AppendError::Refused(refused))) => {
                    judge(refused);
                    Outcome::Refused
                }
                Answer::Keyed(Err(KeyedError::Reused(stamp))) => {
                    let (key, mut all) = (append.key, (0..).map(AppendId).zip(&self.operations.appends));
                    let is_owner = |(other, it): (AppendId, &Append)| {
                        // It may be decided, and have yet to fill the slots that its shards' readers wait at.
                        let committed = self.checks.entries.stamp_of(other);
                        other != id && it.key == key && committed.is_none_or(|committed| committed == stamp)
                    };
                    assert!(all.any(is_owner), "a key was called reused, and is not: {id:?}, by {stamp}");
                    Outcome::KeyReused
                }
                Answer::Keyed(Err(KeyedError::Unknown(why))) => match why {
                    KeyedUnknown::Unanswered(Unknown::TooOld) => Outcome::TooOld,
                    KeyedUnknown::Unanswered(_) => Outcome::Unknown,
                    KeyedUnknown::AttemptRefused(refused) => {
                        judge(refused);
                        Outcome::Unknown
                    }
                },
            };
            self.record(Mark::AppendEnded { id: id.0, session: session.0 as u64, outcome });
            if let Answer::Plain(Err(AppendError::Refused(Refused::Because(refusal))))
            | Answer::Keyed(Err(KeyedError::Unknown(KeyedUnknown::AttemptRefused(Refused::Because(
                refusal,
            ))))) = answer
                && let Some(entry) = refusal.conflict()
            {
                let stale = matches!(refusal, Refusal::StaleGuard(_));
                self.record(Mark::GuardFailed { id: id.0, entry: opaque(entry), stale });
            }
        }
    }

    /// The writer asks what became of the appends of all its earlier incarnations.
    pub(super) fn finish_opening(&mut self, id: WriterId, named: NamedWriter) {
        let (session, name, _) = self.operations.writers[id.0];
        let (region, writer) =
            (self.home_of(session), sennit_checker::Writer { name, incarnation: named.id().incarnation });
        self.record(Mark::WriterOpened { region: region.0, writer });

        let life = |append: &Append| append.writer.filter(|it| it.name == name && append.region == region);
        let asked = (0..)
            .zip(&self.operations.appends)
            .filter(|(_, append)| life(append).is_some_and(|life| life.incarnation < writer.incarnation));
        let answers =
            asked.filter_map(|(id, append)| Some((id, named.was_committed_here(id + 1, &append.shards)?)));
        for (id, committed) in answers.collect::<Vec<_>>() {
            self.record(Mark::WriterTold { id, committed });
        }
        self.operations.sessions[session.0].1 = named.session().clone();
        self.operations.writers[id.0].2 = Some(named);
        self.notify(Notice::WriterOpened(id));
    }
}

/// Whether a well-formed append can rightly be refused for this reason.
fn is_deserved(refused: Refused, append: &Append, was_rolled_back: bool) -> bool {
    match refused {
        Refused::NeverSent(_) | Refused::Outage(_) | Refused::Because(Refusal::DiskFull) => true,
        Refused::Because(Refusal::Fenced | Refusal::Interrupted) => append.writer.is_some(),
        Refused::Because(Refusal::TooManyProducers) => append.is_sequenced,
        Refused::Because(Refusal::TooManyKeys) => append.key.is_some(),
        Refused::BadConditions(BadConditions::OtherHistory) => was_rolled_back,
        // The history's checker judges the entry that it names.
        Refused::Because(refusal) if refusal.conflict().is_some() => !append.conditions.is_empty(),
        _ => false,
    }
}
