//! Answering readers. A read waits here until its stream grows, and is sent pages while its window
//! has room. One that is not renewed is forgotten, so a stuck reader costs nothing.
//!
//! A remote stream counts as grown only as far as the region has admitted it. The reader could not
//! deliver the rest, which would only queue ahead of local entries on its connection (journal/95).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{
    Epoch, Index, Lane, Page, Principal, Read, ReadAnswer, ReadId, Response, Stamp, Stream, Summary, Time,
};

use crate::host::{Asker, Host};
use crate::read_slots::Turn;
use crate::shipping::damage_ahead;
use crate::{ConnectionId, Shares};

/// A read lasts this long. If it has had no page by then, an empty one says that the server is there.
const PATIENCE: Duration = Duration::from_secs(2);

const MAX_PAGE_BYTES: u32 = 4 << 20;
const MAX_WINDOW_BYTES: u32 = 8 << 20;
/// It is [shared](Shares) among principals.
const MAX_WAITING_PER_STREAM: usize = 1 << 14;

pub(crate) type ReadKey = (Stream, ConnectionId, u64);

#[derive(Default)]
pub(crate) struct Replay {
    queues: BTreeMap<Stream, Queue>,
    has_more: bool,
}

/// The reads of one stream.
#[derive(Default)]
struct Queue {
    /// The stream's tip and admitted epoch when they were last tried, or none if one has more to be sent.
    tried_at: Option<(Index, Option<Epoch>)>,
    reads: BTreeMap<(ConnectionId, u64), Waiting>,
    /// How many of `reads` each principal has.
    shares: Shares,
}

impl Queue {
    fn insert(&mut self, key: (ConnectionId, u64), waiting: Waiting) {
        self.shares.add(waiting.principal, 1);
        assert!(self.reads.insert(key, waiting).is_none(), "a cursor has one read of a stream");
    }

    fn remove(&mut self, key: (ConnectionId, u64)) -> Option<Waiting> {
        self.reads.remove(&key).inspect(|waiting| self.shares.remove(waiting.principal, 1))
    }

    fn retain(&mut self, mut keep: impl FnMut(&mut Waiting) -> bool) {
        for (_, waiting) in self.reads.extract_if(.., |_, waiting| !keep(waiting)) {
            self.shares.remove(waiting.principal, 1);
        }
    }
}

/// A read's next page is not in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DiskRead {
    Queued(Turn),
    Running(Ticket),
}

struct Waiting {
    from: ConnectionId,
    principal: Principal,
    /// Its seek moves on as records are sent, or are found to have nothing for it.
    read: Read,
    /// What the next page follows on from.
    next: Index,
    /// The newest epoch that the records covered so far have closed.
    closed: Epoch,
    /// The pages that the reader has yet to confirm: the index after each, and its size.
    unconfirmed: VecDeque<(Index, usize)>,
    renewed: Time,
    /// It has been sent a page since then.
    is_answered: bool,
    reading: Option<DiskRead>,
}

impl Replay {
    /// `is_serving` says whether this node may answer for the lane.
    pub fn read(
        &mut self,
        host: &mut Host,
        from: ConnectionId,
        principal: Principal,
        read: Read,
        is_serving: bool,
    ) {
        let (stream, key) = (read.stream, (from, read.id.cursor));
        if !is_serving || host.cluster.region(stream.origin).is_none() {
            return answer(host, from, read.id, ReadAnswer::Elsewhere);
        }
        if !read.selection.fits(host.layout) {
            return answer(host, from, read.id, ReadAnswer::Forbidden);
        }
        let queue = self.queues.entry(stream).or_default();
        if queue.reads.get(&key).is_some_and(|newer| newer.read.id.serial > read.id.serial) {
            return;
        }
        let mut waiting = match queue.remove(key) {
            Some(old) if old.read.id == read.id && read.seek.from <= old.next => old.renew(host.now, &read),
            _ => Waiting::new(host.now, from, principal, read),
        };
        if !queue.shares.admits(principal, MAX_WAITING_PER_STREAM) {
            answer(host, from, waiting.read.id, ReadAnswer::Elsewhere);
        } else if !waiting.is_free() || waiting.awaits_admission(host) || waiting.attempt(host) {
            queue.tried_at.take_if(|_| waiting.has_more(host));
            queue.insert(key, waiting);
        }
    }

    pub fn cancel(&mut self, from: ConnectionId, lane: Lane, cursor: u64) {
        for (_, queue) in self.queues.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            queue.remove((from, cursor));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        for queue in self.queues.values_mut() {
            while let Some((&key, _)) = queue.reads.range((connection, 0)..=(connection, u64::MAX)).next() {
                queue.remove(key);
            }
        }
    }

    pub fn hear_answer(
        &mut self,
        host: &mut Host,
        (stream, from, cursor): ReadKey,
        ticket: Ticket,
        answer: Answer,
    ) {
        host.read_slots.release(ticket);
        let Some(queue) = self.queues.get_mut(&stream) else { return };
        let Some(waiting) = queue.reads.get_mut(&(from, cursor)) else { return };
        if waiting.reading.take_if(|reading| *reading == DiskRead::Running(ticket)).is_none() {
            return;
        }
        if waiting.consider(host, answer) {
            queue.tried_at = None;
        } else {
            queue.remove((from, cursor));
        }
    }

    /// Gives each read one page at most, so that a reader who is behind cannot hold up the round.
    pub fn advance(&mut self, host: &mut Host) {
        self.has_more = false;
        self.start_queued(host);
        for (stream, queue) in &mut self.queues {
            let tip = (host.store.tip(*stream).position.index, admitted(host, *stream));
            if queue.tried_at.replace(tip) != Some(tip) {
                queue.retain(|waiting| !waiting.has_more(host) || waiting.attempt(host));
                self.has_more |=
                    queue.tried_at.take_if(|_| queue.reads.values().any(|it| it.has_more(host))).is_some();
            }
        }
    }

    /// Gives the disk's free read slots to the reads that have waited for them.
    fn start_queued(&mut self, host: &mut Host) {
        while let Some((turn, (stream, from, cursor))) = host.read_slots.dequeue() {
            let Some(queue) = self.queues.get_mut(&stream) else { continue };
            let Some(waiting) = queue.reads.get_mut(&(from, cursor)) else { continue };
            if waiting.reading.take_if(|reading| *reading == DiskRead::Queued(turn)).is_none() {
                continue;
            }
            if !waiting.attempt_with(host, true) {
                queue.remove((from, cursor));
            } else if waiting.has_more(host) {
                queue.tried_at = None;
            }
        }
    }

    /// Whether another round would send more.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    pub fn tick(&mut self, host: &mut Host, is_serving: impl Fn(Lane) -> bool) {
        // Otherwise a client could grow the queue for ever, by asking and cancelling.
        host.read_slots.retain_queued(|turn, (stream, from, cursor)| {
            let waiting = self.queues.get(&stream).and_then(|queue| queue.reads.get(&(from, cursor)));
            waiting.is_some_and(|waiting| waiting.reading == Some(DiskRead::Queued(turn)))
        });
        for (stream, queue) in &mut self.queues {
            queue.retain(|waiting| {
                // A replica that is not up to date finishes what it has, and then sends the reader on.
                let is_at_end = waiting.is_at_end(host);
                if !is_serving(stream.lane) && is_at_end && waiting.reading.is_none() {
                    answer(host, waiting.from, waiting.read.id, ReadAnswer::Elsewhere);
                    return false;
                }
                waiting.reading.is_some()
                    || host.now - waiting.renewed < PATIENCE
                    || !waiting.is_answered && waiting.is_free() && waiting.attempt(host)
            });
        }
    }
}

impl Waiting {
    fn new(now: Time, from: ConnectionId, principal: Principal, read: Read) -> Self {
        let (next, unconfirmed) = (read.seek.from, VecDeque::new());
        let after = read.seek.after;
        let closed = Epoch(after.epoch().0.saturating_sub((after < Stamp::end_of(after.epoch())).into()));
        Self {
            from,
            principal,
            read,
            next,
            closed,
            unconfirmed,
            renewed: now,
            is_answered: false,
            reading: None,
        }
    }

    fn renew(mut self, now: Time, renewal: &Read) -> Self {
        self.unconfirmed.retain(|(next, _)| *next > renewal.seek.from);
        (self.read.need, self.read.window_bytes) = (renewal.need, renewal.window_bytes);
        Self { renewed: now, is_answered: false, ..self }
    }

    /// Whether it may be sent a page.
    fn is_free(&self) -> bool {
        let bytes: usize = self.unconfirmed.iter().map(|(_, bytes)| bytes).sum();
        let has_room = self.unconfirmed.len() < Read::WINDOW_PAGES
            && bytes < self.read.window_bytes.min(MAX_WINDOW_BYTES) as usize;
        self.reading.is_none() && (self.unconfirmed.is_empty() || has_room)
    }

    fn has_more(&self, host: &Host) -> bool {
        !self.is_at_end(host) && self.is_free()
    }

    fn is_at_end(&self, host: &Host) -> bool {
        self.read.seek.from > host.store.tip(self.read.stream).position.index || self.awaits_admission(host)
    }

    /// Whether it has had all that is admitted, and is owed no word of the watermark.
    fn awaits_admission(&self, host: &Host) -> bool {
        self.read.need == Stamp::MAX && self.last_epoch(host).is_some_and(|last| self.closed >= last)
    }

    /// How far it may read a remote stream. A reader may hear of an admission before this replica does.
    fn last_epoch(&self, host: &Host) -> Option<Epoch> {
        let needed = if self.read.need == Stamp::MAX { Epoch(0) } else { self.read.need.epoch() };
        admitted(host, self.read.stream).map(|admitted| admitted.max(needed))
    }

    /// Returns whether the read goes on.
    fn attempt(&mut self, host: &mut Host) -> bool {
        self.attempt_with(host, host.read_slots.is_free_for(self.principal))
    }

    fn attempt_with(&mut self, host: &mut Host, has_slot: bool) -> bool {
        let Read { id, stream, seek, .. } = self.read;
        let (want, max_bytes) =
            (Want::Runs(self.read.selection.clone()), self.read.max_bytes.min(MAX_PAGE_BYTES));
        let query = Query { stream, seek, want, max_bytes, last_epoch: self.last_epoch(host) };
        let key = (stream, self.from, id.cursor);
        if !has_slot && host.store.needs_disk(&query) {
            self.reading = Some(DiskRead::Queued(host.read_slots.enqueue(self.principal, key)));
            return true;
        }
        match host.find(query, Asker::Reader(key)) {
            Ok(answer) => self.consider(host, answer),
            Err(ticket) => {
                host.read_slots.acquire(self.principal, ticket);
                self.reading = Some(DiskRead::Running(ticket));
                true
            }
        }
    }

    /// Returns whether the read goes on.
    fn consider(&mut self, host: &mut Host, found: Answer) -> bool {
        let stream = self.read.stream;
        let lacks_admitted = host.store.tip(stream).closed < host.tip(stream.lane).links[stream.origin];
        if let Answer::Page(page) = &found {
            self.closed = self.closed.max(page.through.closed);
        }
        let last_word = match found {
            Answer::Page(page) if self.is_worth_sending(host, &page) => {
                self.send(host, page);
                return self.read.window_bytes > 0;
            }
            Answer::Page(page) if !lacks_admitted => {
                self.read.seek.from = page.next_after(self.read.seek.from);
                return true;
            }
            Answer::Trimmed => {
                let trim = host.store.trim(stream);
                let clock = trim.newest_dropped(&self.read.selection);
                ReadAnswer::Trimmed(Box::new(Summary { clock, ..trim.through }))
            }
            Answer::Missing => damage_ahead(host, stream, self.read.seek.from)
                .map_or(ReadAnswer::Elsewhere, ReadAnswer::Damaged),
            _ => ReadAnswer::Elsewhere,
        };
        answer(host, self.from, self.read.id, last_word);
        false
    }

    fn is_worth_sending(&self, host: &Host, page: &Page) -> bool {
        !page.chunks.is_empty()
            || !page.at_end
            || page.trimmed_links.is_some()
            || page.watermark() >= self.read.need
            || !self.is_answered && host.now - self.renewed >= PATIENCE
    }

    fn send(&mut self, host: &mut Host, mut page: Box<Page>) {
        let Read { id, seek, need, .. } = &mut self.read;
        (page.from, self.next) = (self.next, page.next_after(self.next));
        (seek.from, seek.after) = (seek.from.max(self.next), seek.after.max(page.watermark()));
        if page.watermark() >= *need {
            *need = Stamp::MAX;
        }
        self.unconfirmed.push_back((self.next, page.bytes()));
        if self.unconfirmed.len() == Read::WINDOW_PAGES {
            reached!("a read had as many pages on their way as it may");
        }
        self.is_answered = true;
        host.totals.read_bytes += page.bytes() as u64;
        answer(host, self.from, *id, ReadAnswer::Page(page));
    }
}

/// The newest admitted epoch of a remote stream. A lane logs only admissions that the epoch lane has
/// committed, so a follower need not wait for its own lane's commit. Its pages then reach a reader no later
/// than the head's word of the admission does.
fn admitted(host: &Host, stream: Stream) -> Option<Epoch> {
    (stream.origin != host.origin).then(|| host.store.last_links(stream.lane)[stream.origin])
}

fn answer(host: &mut Host, to: ConnectionId, id: ReadId, answer: ReadAnswer) {
    host.respond(to, Response::Read { id, answer });
}
