//! What clients can be asked to do. Each operation is written into the history as it goes.

mod appending;
mod counts;
mod deps;
mod reading;
mod runs;
pub(crate) mod topics;

use std::collections::BTreeMap;

use sennit::machine::{
    self, ChangeTopic, CreateTopic, FindDeps, FindTopics, Follow, Mailbox, NamedWriter, OpenReader,
    OpenWriter, PendingOp, Topic, TrimShards,
};
use sennit_checker::Event as Mark;
use sennit_wire::{Context, Origin, Stamp, Time, TopicId};

use self::appending::Append;
pub(super) use self::appending::Attempt;
pub use self::appending::{AppendId, WriterId};
pub use self::reading::{ReaderId, Reading, SavedBookmark};
use super::{ClientId, Notice, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub usize);

/// Everything that clients have begun.
#[derive(Default)]
pub(super) struct Operations {
    sessions: Vec<(ClientId, machine::SessionState)>,
    appends: Vec<Append>,
    runs: Vec<runs::SentRun>,
    readings: Vec<Reading>,
    /// Each opening's session and name, and the writer once it is open.
    writers: Vec<(SessionId, u64, Option<NamedWriter>)>,
    contexts: u64,
    /// Each topic as each client last heard of it.
    topics: BTreeMap<(ClientId, TopicId), Topic>,
    /// Each region's first answer about each topic.
    first_topics: BTreeMap<(Origin, TopicId), Topic>,
}

pub(super) enum Operation {
    Follow(SessionId, u64, Box<PendingOp<Follow>>),
    OpenWriter(WriterId, Box<PendingOp<OpenWriter>>),
    OpenReader(ReaderId, Box<PendingOp<OpenReader>>),
    Read(ReaderId, Box<machine::ReaderCore>),
    CreateTopic(TopicId, Time, Box<PendingOp<CreateTopic>>),
    FindTopic(TopicId, Time, Box<PendingOp<FindTopics>>),
    Count(Stamp, Box<PendingOp<machine::CountEntries>>),
    FindDeps(Stamp, Box<PendingOp<FindDeps>>),
    SetRetention(TopicId, Box<PendingOp<ChangeTopic>>),
    Trim(SessionId, usize, Box<PendingOp<TrimShards>>),
}

impl Operation {
    pub fn mailbox(&self) -> Mailbox {
        match self {
            Self::Follow(.., running) => running.mailbox(),
            Self::OpenWriter(_, running) => running.mailbox(),
            Self::OpenReader(_, running) => running.mailbox(),
            Self::Read(_, reader) => reader.mailbox(),
            Self::CreateTopic(.., running) => running.mailbox(),
            Self::FindTopic(.., running) => running.mailbox(),
            Self::Count(_, running) => running.mailbox(),
            Self::FindDeps(_, running) => running.mailbox(),
            Self::SetRetention(_, running) => running.mailbox(),
            Self::Trim(.., running) => running.mailbox(),
        }
    }
}

impl World {
    /// A session on a client of its own.
    pub fn new_session(&mut self, region: Origin) -> SessionId {
        let client = self.new_client(region);
        self.new_session_on(client)
    }

    pub fn new_session_on(&mut self, client: ClientId) -> SessionId {
        self.operations.sessions.push((client, self.clients[client.0].machine.session()));
        SessionId(self.operations.sessions.len() - 1)
    }

    pub fn client_of(&self, session: SessionId) -> ClientId {
        self.operations.sessions[session.0].0
    }

    pub fn home_of(&self, session: SessionId) -> Origin {
        self.clients[self.client_of(session).0].region
    }

    pub fn context_of(&self, session: SessionId) -> Context {
        self.operations.sessions[session.0].1.context()
    }

    /// Has `to` begin to take on all that `from` has seen. [`Notice::Learned`] says that it has.
    pub fn pass_context(&mut self, from: SessionId, to: SessionId) {
        self.operations.contexts += 1;
        let (number, text) =
            (self.operations.contexts, self.operations.sessions[from.0].1.context().to_string());
        self.record(Mark::ContextExported { session: from.0 as u64, context: number });
        let context: Context = text.parse().expect("a context parses");
        let (client, session) = &self.operations.sessions[to.0];
        let running = self.clients[client.0].machine.begin(self.now, Follow::new(session, context));
        self.add_operation(*client, Operation::Follow(to, number, Box::new(running)));
    }

    /// Something that a living client has yet to finish, other than following the log.
    pub fn unfinished_operation(&self) -> Option<String> {
        let living = (0..self.clients.len()).map(ClientId).filter(|client| self.is_alive(*client));
        living.into_iter().find_map(|id| {
            let client = &self.clients[id.0];
            let append = client.appends.first().map(|(append, ..)| format!("{append:?}"));
            let mut operations = client.operations.iter().filter_map(|(_, operation)| match operation {
                Operation::Follow(session, ..) => Some(format!("a context for {session:?}")),
                Operation::CreateTopic(id, ..) | Operation::FindTopic(id, ..) => {
                    Some(format!("asking about {id}"))
                }
                Operation::SetRetention(id, _) => Some(format!("setting the retention of {id}")),
                Operation::Trim(_, number, _) => Some(format!("trim {number}")),
                Operation::Count(stamp, _) => Some(format!("counting up to {stamp}")),
                Operation::FindDeps(stamp, _) => Some(format!("finding the links of {stamp}")),
                Operation::OpenWriter(writer, _) => Some(format!("opening {writer:?}")),
                Operation::OpenReader(reader, _) => Some(format!("opening {reader:?}")),
                Operation::Read(reader, _) => (!self.reading(*reader).follows).then(|| format!("{reader:?}")),
            });
            Some(format!("c{} has not finished {}", id.0, append.or_else(|| operations.next())?))
        })
    }

    /// Hands the operation back unless it is over.
    pub(super) fn poll_operation(&mut self, client: ClientId, mut operation: Operation) -> Option<Operation> {
        let (now, machine) = (self.now, &mut self.clients[client.0].machine);
        match &mut operation {
            Operation::Follow(session, context, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(Ok(())) => {
                    self.record(Mark::ContextImported { session: session.0 as u64, context: *context });
                    self.notify(Notice::Learned(*session));
                }
                Some(Err(error)) => self.judge_context_error(*session, &error),
            },
            Operation::OpenWriter(writer, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(Ok(named)) => self.finish_opening(*writer, named),
                Some(Err(error)) => trace!("{writer:?} was not opened: {error}"),
            },
            Operation::OpenReader(id, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(Ok(reader)) => {
                    self.record_for(*id, Mark::ReadOpened { reader: id.0 as u64 });
                    self.operations.readings[id.0].bookmark = Some(reader.bookmark());
                    return self.poll_operation(client, Operation::Read(*id, Box::new(reader)));
                }
                Some(Err(error)) => self.end_reading(*id, Err(error)),
            },
            Operation::CreateTopic(id, began, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(answer) => self.handle_topic(client, *id, *began, answer.map(Some)),
            },
            Operation::FindTopic(id, began, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(answer) => {
                    let found = answer.map(|topics| topics.into_iter().find(|topic| topic.id() == *id));
                    self.handle_topic(client, *id, *began, found)
                }
            },
            Operation::Count(stamp, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(answer) => self.judge_counts(*stamp, answer),
            },
            Operation::FindDeps(stamp, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(answer) => self.judge_deps(*stamp, answer),
            },
            Operation::SetRetention(id, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(answer) => trace!("c{} set the retention of {id}: {answer:?}", client.0),
            },
            Operation::Trim(session, number, running) => match running.poll(machine, now) {
                None => return Some(operation),
                Some(result) => self.end_trim(*session, *number, result),
            },
            Operation::Read(id, reader) => return self.poll_reader(client, id, reader).then_some(operation),
        }
        None
    }
}
