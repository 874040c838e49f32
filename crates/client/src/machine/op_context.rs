//! What an operation is, and what it can ask of its client.

use std::time::Duration;

use sennit_wire::{
    Anchor, Lane, Read, ReadAnswer, ReadId, Refusal, Request, Response, Selection, Stamp, Stream,
    StreamState, Time,
};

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
