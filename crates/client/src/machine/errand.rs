//! Errands: jobs of a few round trips, such as opening a reader or taking on a context.
//!
//! Whoever began an errand keeps it, and polls it when the client has news. Polling it more often
//! does no harm.

use std::task::Waker;
use std::time::Duration;

use sennit_wire::{
    Anchor, Lane, Read, ReadAnswer, ReadId, Refusal, Request, Response, Selection, Stamp, Summary, Time,
};

use super::Client;
use super::calls::{CallId, Calls, Mailbox, Target};
use super::view::View;

pub trait Errand {
    type Output;

    /// Looks at the answers so far, and either finishes or asks for more.
    fn poll(&mut self, desk: &mut Desk) -> Option<Self::Output>;

    /// What to say when time runs out.
    fn give_up(&mut self, desk: &mut Desk) -> Self::Output;

    /// How long it may take, given the client's timeout.
    fn time_allowed(&self, timeout: Duration) -> Duration {
        timeout
    }

    /// Whether it has got further since it was last asked, and so is given its time again.
    fn take_progress(&mut self) -> bool {
        false
    }
}

/// An errand that has begun. One that is dropped unfinished must be [closed](Client::close).
pub struct Running<E> {
    errand: E,
    mailbox: Mailbox,
    deadline: Time,
}

impl<E: Errand> Running<E> {
    /// Gives the errand's output once. It must not be polled after that.
    pub fn poll(&mut self, client: &mut Client, now: Time) -> Option<E::Output> {
        let desk = &mut client.desk(self.mailbox, now);
        let mut output = self.errand.poll(desk);
        if self.errand.take_progress() {
            self.deadline = now + self.errand.time_allowed(desk.view.tuning.timeout);
        } else if output.is_none() && now >= self.deadline {
            output = Some(self.errand.give_up(desk));
        }
        match output {
            Some(_) => client.close(self.mailbox),
            None => desk.wake_at(self.deadline),
        }
        output
    }

    pub fn mailbox(&self) -> Mailbox {
        self.mailbox
    }
}

impl Client {
    /// Nothing is sent until the errand is first polled.
    pub fn begin<E: Errand>(&mut self, now: Time, errand: E) -> Running<E> {
        let deadline = now + errand.time_allowed(self.view.tuning.timeout);
        Running { errand, mailbox: self.calls.open(), deadline }
    }

    /// Abandons an errand or a reader.
    pub fn close(&mut self, mailbox: Mailbox) {
        self.calls.close(mailbox, &mut self.view);
    }

    /// Has [`Self::take_wakers`] give `waker` when the mailbox's owner next needs polling.
    pub fn wake_on_mail(&mut self, mailbox: Mailbox, waker: &Waker) {
        self.calls.set_waker(mailbox, waker);
    }

    pub(super) fn desk(&mut self, mailbox: Mailbox, now: Time) -> Desk<'_> {
        Desk { now, view: &mut self.view, calls: &mut self.calls, mailbox }
    }
}

/// The parts of a client that an errand or a reader works with while it is polled.
pub struct Desk<'a> {
    pub(super) now: Time,
    pub(super) view: &'a mut View,
    pub(super) calls: &'a mut Calls,
    pub(super) mailbox: Mailbox,
}

impl Desk<'_> {
    /// A desk for something that will outlive this errand.
    pub(super) fn with_new_mailbox(&mut self) -> Desk<'_> {
        Desk { mailbox: self.calls.open(), now: self.now, view: self.view, calls: self.calls }
    }

    pub(super) fn wake_at(&mut self, time: Time) {
        self.calls.set_alarm(self.mailbox, time);
    }

    /// Whether `time` has come. If not, the owner is woken when it does.
    pub(super) fn has_come(&mut self, time: Time) -> bool {
        if self.now < time {
            self.wake_at(time);
        }
        self.now >= time
    }

    pub(super) fn cancel_all(&mut self) {
        self.calls.cancel_all(self.mailbox, self.view);
    }

    pub(super) fn ask(&mut self, target: Target, build: impl FnOnce(u64) -> Request) -> CallId {
        let call = self.calls.add(self.mailbox, target);
        self.calls.ask(self.now, call, self.view, |id| build(id.cursor));
        call
    }

    pub(super) fn ask_end(&mut self, lane: Lane, selection: Selection) -> CallId {
        self.ask(Target::Head(lane), |id| Request::End { id, lane, selection })
    }

    pub(super) fn take_end(&mut self, call: CallId) -> Option<Result<Summary, Refusal>> {
        match self.calls.take(call)? {
            Response::End { summary, .. } => Some(Ok(*summary)),
            Response::Refused { refusal, .. } => Some(Err(refusal)),
            _ => unreachable!("a call takes only answers that fit it"),
        }
    }

    pub(super) fn ask_to_verify(&mut self, stamp: Stamp, anchor: Anchor) -> CallId {
        self.ask(Target::Replica(anchor.lane), |id| Request::Verify { id, stamp, anchor })
    }

    /// Whether the region's history has diverged from the anchor's.
    pub(super) fn take_verified(&mut self, call: CallId) -> Option<Result<bool, Refusal>> {
        match self.calls.take(call)? {
            Response::Verified { has_diverged, .. } => Some(Ok(has_diverged)),
            Response::Refused { refusal, .. } => Some(Err(refusal)),
            _ => unreachable!("a call takes only answers that fit it"),
        }
    }

    /// A call for one read after another.
    pub(super) fn add_cursor(&mut self, lane: Lane) -> CallId {
        self.calls.add(self.mailbox, Target::Replica(lane))
    }

    pub(super) fn read(&mut self, cursor: CallId, build: impl FnOnce(ReadId) -> Read) {
        self.calls.ask(self.now, cursor, self.view, |id| Request::Read(Box::new(build(id))));
    }

    /// Never an answer that sends the read elsewhere or has it wait, which the client deals with.
    pub(super) fn take_read(&mut self, cursor: CallId) -> Option<ReadAnswer> {
        self.calls.take_read(cursor).map(|it| it.answer)
    }
}
