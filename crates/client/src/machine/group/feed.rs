//! A reader that is still being opened, or is open, behind one `poll`.

use std::task::{Poll, Waker};

use sennit_wire::{Bookmark, ShardSet, Time};

use crate::ReadError;
use crate::machine::{Client, Entry, OpenReader, Reader, Running, Session, Start, Until};

/// One that is dropped must be [closed](Self::close).
pub struct Feed {
    session: Session,
    shards: Vec<ShardSet>,
    start: Start,
    until: Until,
    stage: Stage,
}

enum Stage {
    New,
    Opening(Box<Running<OpenReader>>),
    Open(Box<Reader>),
}

impl Feed {
    pub fn new(session: &Session, shards: Vec<ShardSet>, start: Start, until: Until) -> Self {
        Self { session: session.clone(), shards, start, until, stage: Stage::New }
    }

    /// Waits until the reader has an entry or an ending to take. After an error it can be polled again.
    pub fn poll_output(
        &mut self,
        client: &mut Client,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<&mut Reader, ReadError>> {
        while !matches!(self.stage, Stage::Open(_)) {
            let Stage::Opening(running) = &mut self.stage else {
                let open =
                    OpenReader::new(&self.session, self.shards.clone(), self.start.clone(), self.until);
                self.stage = Stage::Opening(Box::new(client.begin(now, open)));
                continue;
            };
            let Some(opened) = running.poll(client, now) else {
                client.wake_on_mail(running.mailbox(), waker);
                return Poll::Pending;
            };
            self.stage = Stage::New;
            self.stage = Stage::Open(Box::new(opened?));
        }
        let Stage::Open(reader) = &mut self.stage else { unreachable!("the loop ends once it is open") };
        while !reader.has_output() {
            reader.merge();
            if !reader.exchange(client, now) && !reader.has_output() {
                client.wake_on_mail(reader.mailbox(), waker);
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(reader))
    }

    pub fn poll(
        &mut self,
        client: &mut Client,
        now: Time,
        waker: &Waker,
    ) -> Poll<Option<Result<Entry, ReadError>>> {
        self.poll_output(client, now, waker)?.map(Reader::take_entry)
    }

    pub fn follow(&mut self) {
        self.until = Until::Forever;
        if let Stage::Open(reader) = &mut self.stage {
            reader.resume(Until::Forever);
        }
    }

    /// None until it is open.
    pub fn bookmark(&self) -> Option<Bookmark> {
        if let Stage::Open(reader) = &self.stage { Some(reader.bookmark()) } else { None }
    }

    pub fn close(&self, client: &mut Client) {
        match &self.stage {
            Stage::New => {}
            Stage::Opening(running) => client.close(running.mailbox()),
            Stage::Open(reader) => client.close(reader.mailbox()),
        }
    }
}
