//! A reader that is still being opened, or is open, behind one `poll`.

use std::task::{Poll, Waker, ready};

use sennit_wire::{Bookmark, ShardSet, Time};

use crate::ReadError;
use crate::machine::{
    ClientCore, DeletionWatch, Entry, OpenReader, PendingOp, ReaderCore, SessionState, Start, Until,
};

/// One that is dropped must be [closed](Self::close).
pub struct LazyReader {
    session: SessionState,
    shards: Vec<ShardSet>,
    start: Start,
    /// That start as a bookmark, while it looks for holes beyond it.
    found_start: Option<Box<Bookmark>>,
    until: Until,
    stage: ReaderStage,
    watch: DeletionWatch,
}

enum ReaderStage {
    New,
    Opening(Box<PendingOp<OpenReader>>),
    Open(Box<ReaderCore>),
}

impl LazyReader {
    pub fn new(session: &SessionState, shards: Vec<ShardSet>, start: Start, until: Until) -> Self {
        Self {
            session: session.clone(),
            watch: DeletionWatch::new(&shards),
            shards,
            start,
            found_start: None,
            until,
            stage: ReaderStage::New,
        }
    }

    /// Waits until the reader has an entry or an ending to take. After an error it can be polled again.
    pub fn poll_output(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<&mut ReaderCore, ReadError>> {
        self.watch.check(client)?;
        while !matches!(self.stage, ReaderStage::Open(_)) {
            let ReaderStage::Opening(running) = &mut self.stage else {
                let open =
                    OpenReader::new(&self.session, self.shards.clone(), self.start.clone(), self.until);
                self.stage = ReaderStage::Opening(Box::new(client.begin(now, open)));
                continue;
            };
            let Some(opened) = running.poll(client, now) else {
                client.wake_on_mail(running.mailbox(), waker);
                return Poll::Pending;
            };
            self.stage = ReaderStage::New;
            self.stage = ReaderStage::Open(Box::new(opened?));
        }
        let ReaderStage::Open(reader) = &mut self.stage else {
            unreachable!("the loop ends once it is open")
        };
        while !reader.has_output(now) {
            reader.merge();
            if !reader.exchange(client, now) && !reader.has_output(now) {
                client.wake_on_mail(reader.mailbox(), waker);
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(reader))
    }

    pub fn poll(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Option<Result<Entry, ReadError>>> {
        self.poll_output(client, now, waker)?.map(ReaderCore::take_entry)
    }

    /// Turns its start into a bookmark. That of `Oldest` is known only once the reader has some output. A bookmark
    /// carries no check for holes, so it first reads as far as there can be one.
    pub fn poll_start(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<Bookmark, ReadError>> {
        loop {
            let reader = ready!(self.poll_output(client, now, waker))?;
            let place = Box::new(reader.bookmark());
            let is_clear = reader.take_entry().transpose()?.is_none() || !reader.may_meet_holes();
            let start = self.found_start.get_or_insert(place);
            if is_clear {
                return Poll::Ready(Ok(*start.clone()));
            }
        }
    }

    pub fn has_output(&self, now: Time) -> bool {
        matches!(&self.stage, ReaderStage::Open(reader) if reader.has_output(now))
    }

    /// See [`ReaderCore::take_up_to`]. It must have output.
    pub fn take_up_to(&mut self, limit: usize, entries: &mut Vec<Entry>) -> Result<(), ReadError> {
        let ReaderStage::Open(reader) = &mut self.stage else { unreachable!("it has output") };
        reader.take_up_to(limit, entries)
    }

    pub fn follow(&mut self) {
        self.until = Until::Forever;
        if let ReaderStage::Open(reader) = &mut self.stage {
            reader.resume(Until::Forever);
        }
    }

    /// See [`ReaderCore::take_place_after_raise`].
    pub fn take_place_after_raise(&mut self) -> Option<Bookmark> {
        if let ReaderStage::Open(reader) = &mut self.stage { reader.take_place_after_raise() } else { None }
    }

    /// None until it is open.
    pub fn bookmark(&self) -> Option<Bookmark> {
        if let ReaderStage::Open(reader) = &self.stage { Some(reader.bookmark()) } else { None }
    }

    pub fn close(&self, client: &mut ClientCore) {
        match &self.stage {
            ReaderStage::New => {}
            ReaderStage::Opening(running) => client.close(running.mailbox()),
            ReaderStage::Open(reader) => client.close(reader.mailbox()),
        }
    }
}

impl ReaderCore {
    /// Up to `limit` entries, or its ending. It must have output.
    pub(crate) fn take_some(&mut self, limit: usize) -> Option<Result<Vec<Entry>, ReadError>> {
        let mut entries = Vec::new();
        let taken = self.take_up_to(limit, &mut entries);
        taken.map(|()| Some(entries).filter(|entries| !entries.is_empty())).transpose()
    }
}
