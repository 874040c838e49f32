//! Answering readers. A read waits here until its stream grows, and is sent pages while its window
//! has room. One that is not renewed is forgotten, so a stuck reader costs nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Index, Lane, Page, Read, ReadAnswer, ReadId, Response, Stamp, Stream, Time};

use crate::ConnectionId;
use crate::host::{Asker, Host};

/// A read lasts this long. If it has had no page by then, an empty one says that the server is there.
const PATIENCE: Duration = Duration::from_secs(2);

const MAX_PAGE_BYTES: u32 = 4 << 20;
const MAX_WINDOW_BYTES: u32 = 8 << 20;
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
    /// The stream's tip when they were last tried, or none if one of them has more to be sent.
    tried_at: Option<Index>,
    reads: BTreeMap<(ConnectionId, u64), Waiting>,
}

struct Waiting {
    from: ConnectionId,
    /// Its seek moves on as records are sent, or are found to have nothing for it.
    read: Read,
    /// What the next page follows on from.
    next: Index,
    /// The pages that the reader has yet to confirm: the index after each, and its size.
    unconfirmed: VecDeque<(Index, usize)>,
    renewed: Time,
    /// It has been sent a page since then.
    is_answered: bool,
    reading: Option<Ticket>,
}

impl Replay {
    /// `is_serving` says whether this node is an up-to-date replica of the lane.
    pub fn read(&mut self, host: &mut Host, from: ConnectionId, read: Read, is_serving: bool) {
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
        let mut waiting = match queue.reads.remove(&key) {
            Some(old) if old.read.id == read.id && read.seek.from <= old.next => old.renew(host.now, &read),
            _ => Waiting::new(host.now, from, read),
        };
        if queue.reads.len() >= MAX_WAITING_PER_STREAM {
            answer(host, from, waiting.read.id, ReadAnswer::Elsewhere);
        } else if !waiting.is_free() || waiting.attempt(host) {
            queue.tried_at.take_if(|_| waiting.has_more(host));
            queue.reads.insert(key, waiting);
        }
    }

    pub fn cancel(&mut self, from: ConnectionId, lane: Lane, cursor: u64) {
        for (_, queue) in self.queues.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            queue.reads.remove(&(from, cursor));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.queues.values_mut().for_each(|queue| queue.reads.retain(|(from, _), _| *from != connection));
    }

    pub fn hear_answer(
        &mut self,
        host: &mut Host,
        (stream, from, cursor): ReadKey,
        ticket: Ticket,
        answer: Answer,
    ) {
        let Some(queue) = self.queues.get_mut(&stream) else { return };
        let Some(waiting) = queue.reads.get_mut(&(from, cursor)) else { return };
        if waiting.reading.take_if(|reading| *reading == ticket).is_none() {
            return;
        }
        if waiting.consider(host, answer) {
            queue.tried_at = None;
        } else {
            queue.reads.remove(&(from, cursor));
        }
    }

    /// Gives each read one page at most, so that a reader who is behind cannot hold up the round.
    pub fn advance(&mut self, host: &mut Host) {
        self.has_more = false;
        for (stream, Queue { tried_at, reads }) in &mut self.queues {
            let tip = host.store.tip(*stream).position.index;
            if tried_at.replace(tip) != Some(tip) {
                reads.retain(|_, waiting| !waiting.has_more(host) || waiting.attempt(host));
                self.has_more |= tried_at.take_if(|_| reads.values().any(|it| it.has_more(host))).is_some();
            }
        }
    }

    /// Whether another round would send more.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    pub fn tick(&mut self, host: &mut Host, is_serving: impl Fn(Lane) -> bool) {
        for (stream, queue) in &mut self.queues {
            queue.reads.retain(|_, waiting| {
                if !is_serving(stream.lane) {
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
    fn new(now: Time, from: ConnectionId, read: Read) -> Self {
        let (next, unconfirmed) = (read.seek.from, VecDeque::new());
        Self { from, read, next, unconfirmed, renewed: now, is_answered: false, reading: None }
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
        self.read.seek.from <= host.store.tip(self.read.stream).position.index && self.is_free()
    }

    /// Returns whether the read goes on.
    fn attempt(&mut self, host: &mut Host) -> bool {
        let Read { id, stream, seek, .. } = self.read;
        let (want, max_bytes) =
            (Want::Runs(self.read.selection.clone()), self.read.max_bytes.min(MAX_PAGE_BYTES));
        let asker = Asker::Reader((stream, self.from, id.cursor));
        match host.find(Query { stream, seek, want, max_bytes }, asker) {
            Ok(answer) => self.consider(host, answer),
            Err(ticket) => {
                self.reading = Some(ticket);
                true
            }
        }
    }

    /// Returns whether the read goes on.
    fn consider(&mut self, host: &mut Host, found: Answer) -> bool {
        let stream = self.read.stream;
        let lacks_admitted = host.store.tip(stream).closed < host.tip(stream.lane).links[stream.origin];
        let last_word = match found {
            Answer::Page(page) if self.is_worth_sending(host, &page) => {
                self.send(host, page);
                return self.read.window_bytes > 0;
            }
            Answer::Page(page) if !lacks_admitted => {
                self.read.seek.from = page.next_after(self.read.seek.from);
                return true;
            }
            Answer::Trimmed => ReadAnswer::Trimmed(Box::new(host.store.trim(stream).through)),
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

fn answer(host: &mut Host, to: ConnectionId, id: ReadId, answer: ReadAnswer) {
    host.respond(to, Response::Read { id, answer });
}
