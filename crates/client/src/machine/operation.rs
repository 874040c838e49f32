//! Operations: jobs of a few round trips, such as opening a reader or taking on a context.
//!
//! Whoever began an operation keeps it, and polls it when the client has had input. Polling it more often
//! does no harm.

use std::task::Waker;
use std::time::Duration;

use sennit_wire::{
    Anchor, Lane, Read, ReadAnswer, ReadId, Refusal, Request, Response, Selection, Stamp, Stream,
    StreamState, Time,
};

use super::ClientCore;
use super::calls::{CallId, Calls, Mailbox, Target};
use super::view::View;

pub trait Operation {
    type Output;

    /// Looks at the answers so far, and either finishes or asks for more.
    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output>;

    /// What to say when time runs out.
    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output;

    /// How long it may take, given the client's timeout.
    fn time_allowed(&self, timeout: Duration) -> Duration {
        timeout
    }

    /// Whether it has got further since it was last asked, and so is given its time again.
    fn take_progress(&mut self) -> bool {
        false
    }
}

/// An operation that has begun. One that is dropped unfinished must be [closed](ClientCore::close).
pub struct PendingOp<E> {
    operation: E,
    mailbox: Mailbox,
    deadline: Time,
}

impl<E: Operation> PendingOp<E> {
    /// Gives the operation's output once. It must not be polled after that.
    pub fn poll(&mut self, client: &mut ClientCore, now: Time) -> Option<E::Output> {
        let ctx = &mut client.ctx(self.mailbox, now);
        let mut output = self.operation.poll(ctx);
        if self.operation.take_progress() {
            self.deadline = now + self.operation.time_allowed(ctx.view.tuning.timeout);
        } else if output.is_none() && (now >= self.deadline || ctx.view.has_panicked) {
            ctx.view.passing_failures += 1;
            output = self.fail_if_barred(ctx).or_else(|| Some(self.operation.timeout_error(ctx)));
        }
        match output {
            Some(_) => client.close(self.mailbox),
            None => ctx.wake_at(self.deadline),
        }
        output
    }

    /// An operation that has waited in vain for a node that turns the client away ends as in an outage, and so says why.
    fn fail_if_barred(&mut self, ctx: &mut OpContext) -> Option<E::Output> {
        if ctx.view.outage.is_some() {
            return None;
        }
        ctx.view.outage = Some(ctx.calls.bar(self.mailbox, ctx.view)?);
        let output = self.operation.poll(ctx);
        ctx.view.outage = None;
        output
    }

    pub fn mailbox(&self) -> Mailbox {
        self.mailbox
    }
}

impl ClientCore {
    /// Nothing is sent until the operation is first polled.
    pub fn begin<E: Operation>(&mut self, now: Time, operation: E) -> PendingOp<E> {
        let deadline = now + operation.time_allowed(self.view.tuning.timeout);
        PendingOp { operation, mailbox: self.calls.open(), deadline }
    }

    /// Abandons an operation or a reader.
    pub fn close(&mut self, mailbox: Mailbox) {
        self.calls.close(mailbox, &mut self.view);
    }

    /// Has [`Self::take_wakers`] give `waker` when the mailbox's owner next needs polling.
    pub fn wake_on_mail(&mut self, mailbox: Mailbox, waker: &Waker) {
        self.calls.set_waker(mailbox, waker);
    }

    pub(super) fn ctx(&mut self, mailbox: Mailbox, now: Time) -> OpContext<'_> {
        OpContext { now, view: &mut self.view, calls: &mut self.calls, mailbox }
    }
}

/// The parts of a client that an operation or a reader works with while it is polled.
pub struct OpContext<'a> {
    pub(super) now: Time,
    pub(super) view: &'a mut View,
    pub(super) calls: &'a mut Calls,
    pub(super) mailbox: Mailbox,
}

impl OpContext<'_> {
    /// A context for something that will outlive this operation.
    pub(super) fn with_new_mailbox(&mut self) -> OpContext<'_> {
        OpContext { mailbox: self.calls.open(), now: self.now, view: self.view, calls: self.calls }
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
        if selection == Selection::NONE {
            return self.calls.ask_clock(self.now, self.mailbox, lane, self.view);
        }
        self.ask(Target::Head(lane), |id| Request::End { id, lane, selection })
    }

    pub(super) fn take_end(&mut self, call: CallId) -> Option<Result<StreamState, Refusal>> {
        match self.calls.take(call)? {
            Response::End { stream_state, .. } => Some(Ok(*stream_state)),
            Response::Refused { refusal, .. } => Some(Err(refusal)),
            _ => unreachable!("a call takes only answers that fit it"),
        }
    }

    pub(super) fn ask_to_verify(&mut self, stamp: Stamp, place: Stamp, anchor: Anchor) -> CallId {
        self.ask(Target::Replica(anchor.lane), |id| Request::Verify { id, stamp, anchor, place: Some(place) })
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

    /// Waits for the next update of a stream that the client subscribes to, and returns how far apart those are.
    pub(super) fn watch(&mut self, stream: Stream) -> Option<Duration> {
        let (ends, spacing) = self.calls.subscriptions.watch(self.now, self.mailbox, stream, self.view)?;
        self.wake_at(ends);
        Some(spacing)
    }

    /// Never an answer that sends the read elsewhere or has it wait, which the client deals with.
    pub(super) fn take_read(&mut self, cursor: CallId) -> Option<ReadAnswer> {
        self.calls.take_read(cursor).map(|it| it.answer)
    }
}
