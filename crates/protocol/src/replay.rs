//! Answering readers. A read waits here until its stream grows, and is sent pages while its window
//! has room. One that is not renewed is forgotten, so a stuck reader costs nothing.
//!
//! | A read that | Gets its next page |
//! |---|---|
//! | is new, and finds it in memory | at once |
//! | has reached the end before, or is near it (class 3) | in its connection's [turn](turns) |
//! | is further behind, and so a replay (class 4) | when the [scheduler](crate::scheduler) allows |

mod queue;
mod searches;
mod subscription;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Lane, Principal, Read, ReadAnswer, ReadId, Response, Stream, Time};

use self::queue::Queue;
use self::subscription::{Subscription, Wait};
use self::turns::{Turn, Turns};
use crate::ConnectionId;
use crate::host::Host;
use crate::read_slots::Class;
use crate::scheduler::Background;

/// It is [shared](crate::Shares) among principals.
const MAX_WAITING_PER_STREAM: usize = 1 << 14;

pub(crate) type ReadKey = (Stream, ConnectionId, u64);

#[derive(Default)]
pub(crate) struct Replay {
    queues: BTreeMap<Stream, Queue>,
    turns: Turns,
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
        let queue = self.queues.entry(stream).or_insert_with(|| Queue::new(stream));
        match queue.get(key) {
            Some(held) if held.is_newer_than(&read) => {}
            Some(held) if held.is_renewed_by(&read) => {
                let is_crowded = queue.count_renewal(key);
                queue.update(host, &mut self.turns, key, |held, host| {
                    held.renew(host, &read, is_crowded);
                    true
                });
            }
            _ => {
                queue.remove(key);
                if !queue.shares.admits(principal, MAX_WAITING_PER_STREAM) {
                    return answer(host, from, read.id, ReadAnswer::Elsewhere);
                }
                queue.insert(host, key, Subscription::new(host.now, from, principal, read));
                queue.update(host, &mut self.turns, key, |read, host| read.take_turn(host, Duration::ZERO));
            }
        }
    }

    pub fn cancel(&mut self, from: ConnectionId, lane: Lane, cursor: u64) {
        for (_, queue) in self.queues.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            queue.remove((from, cursor));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.queues.values_mut().for_each(|queue| queue.disconnect(connection));
        self.turns.disconnect(connection);
    }

    pub fn hear_answer(&mut self, host: &mut Host, key: ReadKey, ticket: Ticket, answer: Answer) {
        host.scheduler.refund(Background::Replay, host.read_slots.release(ticket));
        self.resume(host, key, Wait::Disk(ticket), |read, host| read.handle_answer(host, answer));
    }

    /// Lets `step` work on a read, unless it has been cancelled or replaced since it began to wait.
    fn resume(
        &mut self,
        host: &mut Host,
        (stream, from, cursor): ReadKey,
        wait: Wait,
        step: impl FnOnce(&mut Subscription, &mut Host) -> bool,
    ) {
        if self.wait_of((stream, from, cursor)) == Some(wait)
            && let Some(queue) = self.queues.get_mut(&stream)
        {
            queue.update(host, &mut self.turns, (from, cursor), step);
        }
    }

    fn wait_of(&self, (stream, from, cursor): ReadKey) -> Option<Wait> {
        Some(self.queues.get(&stream)?.get((from, cursor))?.wait)
    }

    pub fn advance(&mut self, host: &mut Host) {
        self.queues.values_mut().for_each(|queue| queue.wake(host, &mut self.turns));
        for turn in self.turns.take_due(host.now) {
            self.take_turn(host, turn);
        }
        while let Some((place, key)) = host.read_slots.dequeue(Class::Tail) {
            self.resume(host, key, Wait::Slot(place), Subscription::find);
        }
        self.advance_replays(host, Class::Bucket);
        self.advance_replays(host, Class::Replay);
    }

    /// A page from memory takes this thread's time, so a round has one at most.
    fn advance_replays(&mut self, host: &mut Host, class: Class) {
        while host.read_slots.can_dequeue(class) {
            if !host.scheduler.may_send(host.now, Background::Replay) {
                reached!("a replay waited for the scheduler");
                return;
            }
            let (place, key) = host.read_slots.dequeue(class).expect("there is a read and a slot");
            self.resume(host, key, Wait::Slot(place), Subscription::find);
            if !matches!(self.wait_of(key), Some(Wait::Disk(_))) {
                return host.scheduler.wake_by(host.now);
            }
        }
    }

    fn take_turn(&mut self, host: &mut Host, Turn { connection, reads, lingered }: Turn) {
        let (outputs, bytes) = (host.outputs.len(), host.totals.read_bytes);
        for (stream, cursor) in reads {
            self.resume(host, (stream, connection, cursor), Wait::Turn, |read, host| {
                read.take_turn(host, lingered)
            });
        }
        if host.outputs.len() > outputs {
            self.turns.record(host.now, connection, host.totals.read_bytes - bytes);
        }
    }

    pub fn wake_at(&self, now: Time) -> Time {
        self.turns.wake_at(now)
    }

    pub fn tick(&mut self, host: &mut Host, is_serving: impl Fn(Lane) -> bool) {
        // Otherwise a client could grow the queue for ever, by asking and cancelling.
        host.read_slots.retain_queued(|place, key| self.wait_of(key) == Some(Wait::Slot(place)));
        host.tailed_lanes.clear();
        for (stream, queue) in &mut self.queues {
            let is_serving = is_serving(stream.lane);
            for cursor in queue.cursors(|read| read.is_tick_due(host, is_serving)) {
                queue.update(host, &mut self.turns, cursor, |read, host| read.tick(host, is_serving));
            }
            if stream.origin == host.origin && !queue.is_empty() {
                host.tailed_lanes.push(stream.lane);
            }
        }
    }
}

fn answer(host: &mut Host, to: ConnectionId, id: ReadId, answer: ReadAnswer) {
    host.respond(to, Response::Read { id, answer });
}
