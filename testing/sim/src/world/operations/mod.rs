//! What clients can be asked to do. Each operation is written into the history as it goes.

mod appending;
mod links;
mod reading;
pub(crate) mod topics;

use std::collections::BTreeMap;

use sennit::machine::{
    self, CreateTopic, FindLinks, FindTopics, Follow, Mailbox, NamedWriter, OpenReader, OpenWriter, Running,
    SetRetention, Topic, Trim,
};
use sennit_checker::Event as Mark;
use sennit_wire::{Context, Origin, Stamp, Time, TopicId};

use self::appending::Append;
pub(super) use self::appending::Attempt;
pub use self::appending::{AppendId, WriterId};
pub use self::reading::{Keepsake, ReaderId, Reading};
use super::{ClientId, Notice, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub usize);

/// Everything that clients have begun.
#[derive(Default)]
pub(super) struct Book {
    sessions: Vec<(ClientId, machine::Session)>,
    appends: Vec<Append>,
    readings: Vec<Reading>,
    /// Each opening's session and name, and the writer once it is open.
    writers: Vec<(SessionId, u64, Option<NamedWriter>)>,
    contexts: u64,
    /// Each topic as each client last heard of it.
    topics: BTreeMap<(ClientId, TopicId), Topic>,
}

pub(super) enum Errand {
    Follow(SessionId, u64, Box<Running<Follow>>),
    OpenWriter(WriterId, Box<Running<OpenWriter>>),
    OpenReader(ReaderId, Box<Running<OpenReader>>),
    Read(ReaderId, Box<machine::Reader>),
    CreateTopic(TopicId, Time, Box<Running<CreateTopic>>),
    FindTopic(TopicId, Time, Box<Running<FindTopics>>),
    FindLinks(Stamp, Box<Running<FindLinks>>),
    SetRetention(TopicId, Box<Running<SetRetention>>),
    Trim(SessionId, usize, Box<Running<Trim>>),
}

impl Errand {
    pub fn mailbox(&self) -> Mailbox {
        match self {
            Self::Follow(.., running) => running.mailbox(),
            Self::OpenWriter(_, running) => running.mailbox(),
            Self::OpenReader(_, running) => running.mailbox(),
            Self::Read(_, reader) => reader.mailbox(),
            Self::CreateTopic(.., running) => running.mailbox(),
            Self::FindTopic(.., running) => running.mailbox(),
            Self::FindLinks(_, running) => running.mailbox(),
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
        self.book.sessions.push((client, self.clients[client.0].machine.session()));
        SessionId(self.book.sessions.len() - 1)
    }

    pub fn client_of(&self, session: SessionId) -> ClientId {
        self.book.sessions[session.0].0
    }

    pub fn home_of(&self, session: SessionId) -> Origin {
        self.clients[self.client_of(session).0].region
    }

    pub fn context_of(&self, session: SessionId) -> Context {
        self.book.sessions[session.0].1.context()
    }

    /// Has `to` begin to take on all that `from` has seen. [`Notice::Learned`] says that it has.
    pub fn pass_context(&mut self, from: SessionId, to: SessionId) {
        self.book.contexts += 1;
        let (number, text) = (self.book.contexts, self.book.sessions[from.0].1.context().to_string());
        self.record(Mark::ContextExported { session: from.0 as u64, context: number });
        let context: Context = text.parse().expect("a context parses");
        let (client, session) = &self.book.sessions[to.0];
        let running = self.clients[client.0].machine.begin(self.now, Follow::new(session, context));
        self.add_errand(*client, Errand::Follow(to, number, Box::new(running)));
    }

    /// Something that a living client has yet to finish, other than following the log.
    pub fn unfinished_operation(&self) -> Option<String> {
        let living = (0..self.clients.len()).map(ClientId).filter(|client| self.is_alive(*client));
        living.into_iter().find_map(|id| {
            let client = &self.clients[id.0];
            let append = client.appends.first().map(|(append, ..)| format!("{append:?}"));
            let mut errands = client.errands.iter().filter_map(|(_, errand)| match errand {
                Errand::Follow(session, ..) => Some(format!("a context for {session:?}")),
                Errand::CreateTopic(id, ..) | Errand::FindTopic(id, ..) => Some(format!("asking about {id}")),
                Errand::SetRetention(id, _) => Some(format!("setting the retention of {id}")),
                Errand::Trim(_, number, _) => Some(format!("trim {number}")),
                Errand::FindLinks(stamp, _) => Some(format!("finding the links of {stamp}")),
                Errand::OpenWriter(writer, _) => Some(format!("opening {writer:?}")),
                Errand::OpenReader(reader, _) => Some(format!("opening {reader:?}")),
                Errand::Read(reader, _) => (!self.reading(*reader).follows).then(|| format!("{reader:?}")),
            });
            Some(format!("c{} has not finished {}", id.0, append.or_else(|| errands.next())?))
        })
    }

    /// Hands the errand back unless it is over.
    pub(super) fn poll_errand(&mut self, client: ClientId, mut errand: Errand) -> Option<Errand> {
        let (now, machine) = (self.now, &mut self.clients[client.0].machine);
        match &mut errand {
            Errand::Follow(session, context, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(Ok(())) => {
                    self.record(Mark::ContextImported { session: session.0 as u64, context: *context });
                    self.notify(Notice::Learned(*session));
                }
                Some(Err(error)) => self.judge_context_error(*session, &error),
            },
            Errand::OpenWriter(writer, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(Ok(named)) => self.finish_opening(*writer, named),
                Some(Err(error)) => trace!("{writer:?} was not opened: {error}"),
            },
            Errand::OpenReader(id, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(Ok(reader)) => {
                    self.record_for(*id, Mark::ReadOpened { reader: id.0 as u64 });
                    self.book.readings[id.0].bookmark = Some(reader.bookmark());
                    return self.poll_errand(client, Errand::Read(*id, Box::new(reader)));
                }
                Some(Err(error)) => self.end_reading(*id, Err(error)),
            },
            Errand::CreateTopic(id, began, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(answer) => self.hear_topic(client, *id, *began, answer.map(Some)),
            },
            Errand::FindTopic(id, began, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(answer) => {
                    let found = answer.map(|topics| topics.into_iter().find(|topic| topic.id() == *id));
                    self.hear_topic(client, *id, *began, found)
                }
            },
            Errand::FindLinks(stamp, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(answer) => self.judge_links(*stamp, answer),
            },
            Errand::SetRetention(id, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(answer) => trace!("c{} set the retention of {id}: {answer:?}", client.0),
            },
            Errand::Trim(session, number, running) => match running.poll(machine, now) {
                None => return Some(errand),
                Some(result) => self.end_trim(*session, *number, result),
            },
            Errand::Read(id, reader) => return self.poll_reader(client, id, reader).then_some(errand),
        }
        None
    }
}
