//! Answering readers. A read that finds nothing waits here until its stream grows.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Index, Lane, Page, Read, ReadAnswer, ReadId, Response, Stream, Time, watermark};

use crate::ConnectionId;
use crate::host::{Asker, Host};

/// An empty page after this long tells the reader that the server is still there.
const PATIENCE: Duration = Duration::from_secs(2);

const MAX_PAGE_BYTES: u32 = 4 << 20;
const MAX_WAITING_PER_STREAM: usize = 1 << 14;

pub(crate) type ReadKey = (Stream, ConnectionId, u64);

#[derive(Default)]
pub(crate) struct Replay(BTreeMap<Stream, Queue>);

/// The reads of one stream.
#[derive(Default)]
struct Queue {
    /// The stream's tip when they were last tried.
    tried_at: Index,
    reads: BTreeMap<(ConnectionId, u64), Waiting>,
}

struct Waiting {
    from: ConnectionId,
    read: Read,
    arrived: Time,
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
        let reads = &mut self.0.entry(stream).or_default().reads;
        if reads.get(&key).is_some_and(|newer| newer.read.id.serial > read.id.serial) {
            return;
        }
        reads.remove(&key);
        let mut waiting = Waiting { from, read, arrived: host.now, reading: None };
        if reads.len() >= MAX_WAITING_PER_STREAM {
            answer(host, from, waiting.read.id, ReadAnswer::Elsewhere);
        } else if waiting.attempt(host) {
            reads.insert(key, waiting);
        }
    }

    pub fn cancel(&mut self, from: ConnectionId, lane: Lane, cursor: u64) {
        for (_, queue) in self.0.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            queue.reads.remove(&(from, cursor));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.0.values_mut().for_each(|queue| queue.reads.retain(|(from, _), _| *from != connection));
    }

    pub fn hear_answer(
        &mut self,
        host: &mut Host,
        (stream, from, cursor): ReadKey,
        ticket: Ticket,
        answer: Answer,
    ) {
        if let Some(queue) = self.0.get_mut(&stream)
            && let Some(waiting) = queue.reads.get_mut(&(from, cursor))
            && waiting.reading.take_if(|reading| *reading == ticket).is_some()
            && !(waiting.consider(host, answer) && waiting.attempt_if_grown(host))
        {
            queue.reads.remove(&(from, cursor));
        }
    }

    pub fn advance(&mut self, host: &mut Host) {
        for (stream, queue) in &mut self.0 {
            let tip = host.store.tip(*stream).position.index;
            if std::mem::replace(&mut queue.tried_at, tip) != tip {
                queue.reads.retain(|_, waiting| waiting.attempt_if_grown(host));
            }
        }
    }

    pub fn tick(&mut self, host: &mut Host, is_serving: impl Fn(Lane) -> bool) {
        for (stream, queue) in &mut self.0 {
            queue.reads.retain(|_, waiting| {
                if !is_serving(stream.lane) {
                    answer(host, waiting.from, waiting.read.id, ReadAnswer::Elsewhere);
                    return false;
                }
                waiting.reading.is_some() || host.now - waiting.arrived < PATIENCE || waiting.attempt(host)
            });
        }
    }
}

/// Each method returns whether the read is still waiting.
impl Waiting {
    fn attempt_if_grown(&mut self, host: &mut Host) -> bool {
        self.reading.is_some()
            || host.store.tip(self.read.stream).position.index < self.read.seek.from
            || self.attempt(host)
    }

    fn attempt(&mut self, host: &mut Host) -> bool {
        let Read { id, stream, seek, .. } = self.read;
        let (want, max_bytes) =
            (Want::Runs(self.read.selection.clone()), self.read.max_bytes.min(MAX_PAGE_BYTES));
        match host
            .find(Query { stream, seek, want, max_bytes }, Asker::Reader((stream, self.from, id.cursor)))
        {
            Ok(answer) => self.consider(host, answer),
            Err(ticket) => {
                self.reading = Some(ticket);
                true
            }
        }
    }

    fn consider(&mut self, host: &mut Host, found: Answer) -> bool {
        let stream = self.read.stream;
        let lacks_admitted = host.store.tip(stream).closed < host.tip(stream.lane).links[stream.origin];
        let found = match found {
            Answer::Page(page) if self.is_worth_sending(host, &page) => {
                host.totals.read_bytes += page.chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
                ReadAnswer::Page(page)
            }
            Answer::Page(page) if !lacks_admitted => {
                self.read.seek.from = self.read.seek.from.max(page.through.position.index + 1);
                return true;
            }
            Answer::Trimmed => ReadAnswer::Trimmed(Box::new(host.store.trim(stream).through)),
            _ => ReadAnswer::Elsewhere,
        };
        answer(host, self.from, self.read.id, found);
        false
    }

    fn is_worth_sending(&self, host: &Host, page: &Page) -> bool {
        !page.chunks.is_empty()
            || !page.at_end
            || page.trimmed_links.is_some()
            || watermark(page.through.clock, page.holds.iter().copied()) >= self.read.need
            || host.now - self.arrived >= PATIENCE
    }
}

fn answer(host: &mut Host, to: ConnectionId, id: ReadId, answer: ReadAnswer) {
    host.respond(to, Response::Read { id, answer });
}
