//! Operations: jobs of a few round trips, such as opening a reader or taking on a context.
//!
//! Whoever began an operation keeps it, and polls it when the client has had input. Polling it more often
//! does no harm.

use std::task::Waker;
use std::time::Duration;

use sennit_wire::Time;

use super::calls::Mailbox;
use super::{ClientCore, OpContext, Operation};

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
        let time_allowed = self.operation.time_allowed(ctx.view.tuning.timeout);
        if now >= self.deadline && ctx.calls.last_throttled(self.mailbox) > Time::default() {
            self.deadline = self.deadline.max(ctx.calls.last_throttled(self.mailbox) + time_allowed);
        }
        if self.operation.take_progress() {
            self.deadline = now + time_allowed;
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

/// Waits for so long on the client's clock, which may be a simulated one.
pub(crate) struct Sleep {
    time: Duration,
    ends_at: Option<Time>,
}

impl Sleep {
    pub fn new(time: Duration) -> Self {
        Self { time, ends_at: None }
    }
}

impl Operation for Sleep {
    type Output = ();

    fn poll(&mut self, ctx: &mut OpContext) -> Option<()> {
        let ends_at = *self.ends_at.get_or_insert(ctx.now + self.time);
        ctx.has_come(ends_at).then_some(())
    }

    fn time_allowed(&self, timeout: Duration) -> Duration {
        timeout.saturating_add(self.time)
    }

    fn timeout_error(&mut self, _: &mut OpContext) {}
}
