//! Appending: every writer's pipes, and what becomes of each parcel in them.

mod conditions;
mod key;
mod named;
mod pending;
mod pipe;
mod room;
mod submit;
mod throttle;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Anchor, AppendId, Lane, Receipt, Refusal, Sequence, ShardRanges, Time, WriterId};

pub use self::conditions::Conditions;
pub use self::key::AppendKey;
pub use self::named::{NamedWriter, OpenWriter};
use self::pending::Outcome;
pub use self::pending::{KeyedPending, Pending};
use self::pipe::Pipe;
pub use self::room::NoRoom;
use self::room::Room;
use self::window::Parcel;
use super::view::View;
use crate::{AppendError, BadConditions, Refused, Unknown};

/// After a lane says that a disk is full, its new appends fail here for this long.
const DISK_FULL_PAUSE: Duration = Duration::from_secs(1);

struct Writer {
    /// One for each lane.
    pipes: Vec<Pipe>,
    /// The rest is for named writers.
    last_number: u64,
    /// Why it takes no more appends.
    stopped: Option<Refusal>,
    is_closed: bool,
}

pub struct Appends {
    /// The writer that the client's sessions share.
    own: WriterId,
    writers: BTreeMap<WriterId, Writer>,
    room: Room,
    /// The shards that the client's token lets it append to.
    granted: ShardRanges,
    /// The pipes that may have something to send.
    stirred: Vec<(WriterId, Lane)>,
    /// No other pipe needs a look before this.
    next_due: Time,
    keys_made: u64,
}

impl Writer {
    fn new(id: WriterId, lanes: u16) -> Self {
        let pipes = (0..lanes).map(|lane| Pipe::new(id, Lane(lane))).collect();
        Self { pipes, last_number: 0, stopped: None, is_closed: false }
    }
}

impl Appends {
    pub fn new(view: &mut View) -> Self {
        let own = WriterId { key: view.random.u64(..), incarnation: 0 };
        Self {
            own,
            writers: [(own, Writer::new(own, view.layout.lanes))].into(),
            room: Room::new(view.layout, &view.tuning),
            granted: ShardRanges::all(),
            stirred: Vec::new(),
            next_due: Time::NEVER,
            keys_made: 0,
        }
    }

    #[inline]
    fn pipe(&mut self, writer: WriterId, lane: Lane) -> Option<&mut Pipe> {
        self.writers.get_mut(&writer)?.pipes.get_mut(usize::from(lane.0))
    }

    fn stir(&mut self, writer: WriterId, lane: Lane) {
        if self.pipe(writer, lane).is_some_and(|pipe| !std::mem::replace(&mut pipe.is_stirred, true)) {
            self.stirred.push((writer, lane));
        }
    }

    /// Does something to each pipe that has appends under way to the lane.
    fn stir_lane(&mut self, lane: Lane, mut change: impl FnMut(&mut Pipe)) {
        for (id, writer) in &mut self.writers {
            if let Some(pipe) = writer.pipes.get_mut(usize::from(lane.0)).filter(|pipe| !pipe.is_empty()) {
                change(pipe);
                if !std::mem::replace(&mut pipe.is_stirred, true) {
                    self.stirred.push((*id, lane));
                }
            }
        }
    }

    pub fn resend(&mut self, now: Time, lane: Lane) {
        self.stir_lane(lane, |pipe| {
            pipe.batches.resend(now);
            pipe.atomics.resend(now);
        });
    }

    pub fn back_off(&mut self, now: Time, lane: Lane, view: &mut View) {
        self.stir_lane(lane, |pipe| {
            pipe.batches.back_off(now, view);
            pipe.atomics.back_off(now, view);
        });
    }

    pub fn hear_crowded(&mut self, lane: Lane, id: AppendId) {
        if let Some(pipe) = self.pipe(id.writer, lane) {
            pipe.window(id.sequence).hear_crowded(id.serial);
        }
    }

    pub fn settle(&mut self, now: Time, anchor: Anchor, id: AppendId, receipt: Receipt, view: &mut View) {
        let lane = anchor.lane;
        let outcome = match receipt {
            Receipt::Stamped(first) => Ok((first, anchor)),
            Receipt::Refused(refusal) => Err(refusal.into()),
            Receipt::TooOld => Err(AppendError::Unknown(Unknown::TooOld)),
        };
        let Some(pipe) = self.pipe(id.writer, lane) else { return };
        let Some(parcel) = pipe.window(id.sequence).settle(now, id.serial, outcome.is_ok(), view) else {
            return;
        };
        // The lane has no record of this batch, so those behind it are waiting at a gap. A named
        // writer's never closes. Another's does once they are sent again with this one settled.
        let mut stranded = Vec::new();
        match (receipt, id.sequence, id.writer.incarnation) {
            (Receipt::TooOld, Sequence::Batches, 0) => pipe.batches.resend(now),
            (Receipt::TooOld, Sequence::Batches, _) => {
                stranded = pipe.batches.abandon_after(now, id.serial, view)
            }
            _ => {}
        }
        // A key's lane also refuses for the disks of lanes that its own appends never touch.
        if receipt == Receipt::Refused(Refusal::DiskFull) && parcel.body.key().is_none() {
            self.room.lane(lane).disk_full_until = now + DISK_FULL_PAUSE;
        }
        for parcel in [parcel].into_iter().chain(stranded) {
            self.finish(id.writer, lane, parcel, outcome, view);
        }
        self.stir(id.writer, lane);
    }

    fn finish(&mut self, writer: WriterId, lane: Lane, parcel: Parcel, outcome: Outcome, view: &mut View) {
        match outcome {
            Ok((first, anchor)) => {
                view.see(first.plus(u64::from(parcel.entries) - 1));
                view.history.see(first, anchor);
                for (session, place) in &parcel.sessions {
                    session.see(first.plus((*place).into()), anchor);
                }
            }
            Err(error) => self.stop(writer, error, view),
        }
        self.room.release(lane, &parcel, &mut view.wakers);
        parcel.ticket.settle(outcome, &mut view.wakers);
    }

    /// After one failure a named writer sends nothing new, so that on each lane its committed
    /// numbers have no holes.
    fn stop(&mut self, id: WriterId, cause: AppendError, view: &mut View) {
        let Some(writer) = self.writers.get_mut(&id).filter(|_| id != self.own) else { return };
        let fenced = cause.refusal().filter(|refusal| *refusal == Refusal::Fenced);
        let refusal = *writer.stopped.get_or_insert(fenced.unwrap_or(Refusal::Interrupted));
        for (pipe, lane) in writer.pipes.iter_mut().zip((0..).map(Lane)) {
            pipe.close_batch(&view.tuning);
            for parcel in pipe.batches.waiting.drain(..).chain(pipe.atomics.waiting.drain(..)) {
                self.room.release(lane, &parcel, &mut view.wakers);
                parcel.ticket.settle(Err(refusal.into()), &mut view.wakers);
            }
        }
    }

    pub fn advance(&mut self, now: Time, view: &mut View) {
        if now >= self.next_due {
            self.next_due = Time::NEVER;
            self.writers.retain(|_, writer| !writer.is_closed || !writer.pipes.iter().all(Pipe::is_empty));
            view.layout.all_lanes().for_each(|lane| self.stir_lane(lane, |_| {}));
        }
        while let Some((writer, lane)) = self.stirred.pop() {
            self.expire(now, writer, lane, view);
            let Some(pipe) = self.pipe(writer, lane) else { continue };
            pipe.is_stirred = false;
            let due = pipe.transmit(now, view);
            self.next_due = self.next_due.min(due);
        }
    }

    fn expire(&mut self, now: Time, writer: WriterId, lane: Lane, view: &mut View) {
        while let Some(parcel) = self.pipe(writer, lane).and_then(|pipe| pipe.atomics.pop_unanchored(view)) {
            let error = AppendError::Refused(Refused::BadConditions(BadConditions::OtherHistory));
            self.finish(writer, lane, parcel, Err(error), view);
        }
        // Once the token is refused everywhere, or waiting will not help, every deadline counts as past.
        let (now, unknown, refused) = match view.outage {
            _ if view.is_shut_out() => (Time::NEVER, Unknown::ShutOut, Refused::Because(Refusal::Forbidden)),
            Some(outage) => (Time::NEVER, Unknown::Outage(outage), Refused::Outage(outage)),
            None => (now, Unknown::TimedOut(lane), Refused::NeverSent(lane)),
        };
        while let Some((parcel, was_sent)) =
            self.pipe(writer, lane).and_then(|pipe| pipe.pop_expired(now, view))
        {
            let error = if was_sent { AppendError::Unknown(unknown) } else { AppendError::Refused(refused) };
            self.finish(writer, lane, parcel, Err(error), view);
        }
    }

    pub fn wake_at(&self) -> Time {
        if self.stirred.is_empty() { self.next_due } else { Time::default() }
    }
}
