//! Answering readers. A read waits here until its stream grows, and is sent pages while its window
//! has room. One that is not renewed is forgotten, so a stuck reader costs nothing.
//!
//! | A read that | Gets its next page |
//! |---|---|
//! | is new, and finds it in memory | at once |
//! | has reached the end before, or is near it (class 3) | in its connection's [turn](turns) |
//! | is further behind, and so a replay (class 4) | when the [scheduler](crate::flow) allows, or its [pace] demands |
//!
//! A round has time for only so much looking for pages. The reads beyond that wait for a later one, in a queue for each
//! principal, since a read of a few bytes can take as long as a thousand appends (BUG-384).
//!
//! See journal/60.

mod pace;
mod queue;
mod slots;
mod subscription;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Lane, Principal, Read, ReadAnswer, ReadId, Response, Stream, Time};

use self::queue::SubscriptionIndex;
use self::slots::{ReadClass, ReadSlots};
use self::subscription::{Subscription, Wait};
use self::turns::{Turn, Turns};
use crate::context::{NodeContext, ReadKey};
use crate::diagnostics::QueueSize;
use crate::flow::Background;
use crate::messages::ConnectionId;

/// It is [shared](sennit_wire::Shares) among principals. A read of many shards [counts as several](Subscription::weight).
const MAX_WAITING_PER_STREAM: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct ReadService {
    queues: BTreeMap<Stream, SubscriptionIndex>,
    turns: Turns,
    slots: ReadSlots,
}

impl ReadService {
    /// `is_serving` says whether this node may answer for the lane.
    pub fn read(
        &mut self,
        ctx: &mut NodeContext,
        from: ConnectionId,
        principal: Principal,
        read: Read,
        is_serving: bool,
    ) {
        let (stream, key) = (read.stream, (from, read.id.cursor));
        if !is_serving || ctx.setup.cluster.region(stream.origin).is_none() {
            return answer(ctx, from, read.id, ReadAnswer::Elsewhere);
        }
        if !read.selection.fits(ctx.setup.layout) || read.keys.len() > sennit_wire::MAX_FILTER_KEYS {
            return answer(ctx, from, read.id, ReadAnswer::Forbidden);
        }
        let queue = self.queues.entry(stream).or_insert_with(|| SubscriptionIndex::new(stream));
        match queue.get(key) {
            Some(held) if held.is_newer_than(&read) => {}
            Some(held) if held.is_renewed_by(&read) => {
                let is_crowded = queue.count_renewal(key);
                queue.update(ctx, &mut self.turns, &mut self.slots, key, |held, ctx, _| {
                    held.renew(ctx, &read, is_crowded);
                    true
                });
            }
            _ => {
                queue.remove(key);
                if !queue.shares.admits(principal, MAX_WAITING_PER_STREAM)
                    || self.slots.is_flooding(principal)
                {
                    return answer(ctx, from, read.id, ReadAnswer::Elsewhere);
                }
                queue.insert(ctx, key, Subscription::new(ctx, from, principal, read));
                queue.update(ctx, &mut self.turns, &mut self.slots, key, |read, ctx, slots| {
                    read.take_turn(ctx, slots, Duration::ZERO)
                });
            }
        }
    }

    pub fn record_append(&mut self, now: Time, principal: Principal) {
        self.slots.appenders.record(now, principal);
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

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, key: ReadKey, ticket: Ticket, answer: Answer) {
        ctx.flow.scheduler.refund(Background::Replay, self.slots.release(ticket));
        self.resume(ctx, key, Wait::Disk(ticket), |read, ctx, slots| read.handle_answer(ctx, slots, answer));
    }

    /// Lets `step` work on a read, unless it has been cancelled or replaced since it began to wait.
    fn resume(
        &mut self,
        ctx: &mut NodeContext,
        (stream, from, cursor): ReadKey,
        wait: Wait,
        step: impl FnOnce(&mut Subscription, &mut NodeContext, &mut ReadSlots) -> bool,
    ) {
        if wait_of(&self.queues, (stream, from, cursor)) == Some(wait)
            && let Some(queue) = self.queues.get_mut(&stream)
        {
            queue.update(ctx, &mut self.turns, &mut self.slots, (from, cursor), step);
        }
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        self.slots.begin_round(ctx.now);
        while let Some((place, key)) = self.slots.dequeue(ReadClass::Memory) {
            self.resume(ctx, key, Wait::Slot(place), Subscription::attempt_now);
        }
        if ctx.flow.interval.is_turn() {
            self.queues.values_mut().for_each(|queue| queue.wake(ctx, &mut self.turns, &mut self.slots));
            for turn in self.turns.take_due(ctx.now) {
                self.take_turn(ctx, turn);
            }
        }
        while let Some((place, key)) = self.slots.dequeue(ReadClass::Tail) {
            self.resume(ctx, key, Wait::Slot(place), Subscription::find);
        }
        self.advance_replays(ctx, ReadClass::Bucket);
        self.advance_replays(ctx, ReadClass::Replay);
        if self.slots.wants_round() {
            ctx.flow.scheduler.wake_by(ctx.now);
        }
    }

    /// A page from memory takes this thread's time, so a round has one at most.
    fn advance_replays(&mut self, ctx: &mut NodeContext, class: ReadClass) {
        while self.slots.can_dequeue(class) {
            if !ctx.flow.scheduler.may_send(ctx.now, Background::Replay) {
                reached!("a replay waited for the scheduler");
                return;
            }
            let (place, key) = self.slots.dequeue(class).expect("there is a read and a slot");
            self.resume(ctx, key, Wait::Slot(place), Subscription::find);
            if !matches!(wait_of(&self.queues, key), Some(Wait::Disk(_))) {
                return ctx.flow.scheduler.wake_by(ctx.now);
            }
        }
    }

    fn take_turn(&mut self, ctx: &mut NodeContext, Turn { connection, reads, lingered }: Turn) {
        let (outputs, bytes) = (ctx.outputs.len(), ctx.totals.read_bytes);
        for (stream, cursor) in reads {
            self.resume(ctx, (stream, connection, cursor), Wait::Turn, |read, ctx, slots| {
                read.take_turn(ctx, slots, lingered)
            });
        }
        if ctx.outputs.len() > outputs {
            self.turns.record(ctx.now, connection, ctx.totals.read_bytes - bytes);
        }
    }

    pub fn queues(&self) -> [QueueSize; 6] {
        let subscriptions = self.queues.values().map(SubscriptionIndex::len).sum();
        [
            QueueSize::items("memory_reads", self.slots.queued(ReadClass::Memory)),
            QueueSize::items("tail_reads", self.slots.queued(ReadClass::Tail)),
            QueueSize::items("replay_reads", self.slots.queued(ReadClass::Replay)),
            QueueSize::items("bucket_reads", self.slots.queued(ReadClass::Bucket)),
            QueueSize::items("subscriptions", subscriptions),
            QueueSize::items("reader_turns", self.turns.waiting()),
        ]
    }

    pub fn wake_at(&self, now: Time) -> Time {
        self.turns.wake_at(now)
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, is_serving: impl Fn(Lane) -> bool) {
        // Otherwise a client could grow the queue for ever, by asking and cancelling.
        self.slots.retain_queued(|place, key| wait_of(&self.queues, key) == Some(Wait::Slot(place)));
        self.slots.allowances.tick(ctx.now);
        ctx.stream_users.tailed_lanes.clear();
        for (stream, queue) in &mut self.queues {
            let is_serving = is_serving(stream.lane);
            for cursor in queue.cursors(|read| read.is_tick_due(ctx.now, is_serving)) {
                queue.update(ctx, &mut self.turns, &mut self.slots, cursor, |read, ctx, slots| {
                    read.tick(ctx, slots, is_serving)
                });
            }
            if stream.origin == ctx.setup.origin && !queue.is_empty() {
                ctx.stream_users.tailed_lanes.push(stream.lane);
            }
        }
    }
}

fn wait_of(queues: &BTreeMap<Stream, SubscriptionIndex>, (stream, from, cursor): ReadKey) -> Option<Wait> {
    Some(queues.get(&stream)?.get((from, cursor))?.wait)
}

fn answer(ctx: &mut NodeContext, to: ConnectionId, id: ReadId, answer: ReadAnswer) {
    ctx.respond(to, Response::Read { id, answer });
}
