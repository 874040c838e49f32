//! Bookkeeping for writers that await their appends one by one.

use sennit::{AppendError, Bookmark, Conditions};
use sennit_wire::{Origin, Shard, Stamp};

use crate::bench::actor::Actor;
use crate::bench::check::{Failure, Label, Place, Role, Sent, Source, Tag};
use crate::bench::results::Meter;
use crate::bench::run::Run;

/// Numbers entries in one region. They come from many sessions, so they may land in any order.
pub struct Author<'run> {
    run: &'run Run,
    sent: Sent,
    pub meter: Meter,
}

/// An entry that is about to be appended. It must be [concluded](Author::conclude).
pub struct Draft {
    pub shards: Vec<Shard>,
    pub payload: Vec<u8>,
    label: Label,
}

impl<'run> Author<'run> {
    pub fn new(run: &'run Run, origin: Origin) -> Self {
        Self {
            run,
            sent: Sent::new(run.new_source(origin).atomics(), run.cluster.shards),
            meter: run.meter(),
        }
    }

    pub fn draft(&mut self, shards: &[Shard], bytes: usize, cause: Option<(Source, Place)>) -> Draft {
        let places = shards.iter().map(|shard| self.sent.next(*shard)).collect();
        let label =
            Label { source: self.sent.source, role: Role::Untimed, due_us: self.run.now_us(), places, cause };
        self.sent.submitted(&label.places);
        let mut payload = Vec::new();
        self.run.tag.write(&label, bytes, &mut payload);
        Draft { shards: shards.into(), payload, label }
    }

    /// Appends in the plain way, and returns whether that was acknowledged.
    pub async fn append(&mut self, actor: &Actor, draft: Draft) -> bool {
        self.run.record(|| actor.begun(&draft.shards, &draft.payload, false, None));
        let result = match draft.shards[..] {
            [shard] => actor.session.append(shard, &draft.payload).await,
            _ => actor.session.append_atomic(draft.shards.iter().copied(), &draft.payload).await,
        };
        self.run.record(|| actor.ended(draft.id(), &result));
        self.conclude(&draft, &result);
        result.is_ok()
    }

    /// Appends under the one tag that all such appends share, guarded at the bookmark.
    pub async fn append_unless_changed(
        &mut self,
        actor: &Actor,
        draft: Draft,
        bookmark: &Bookmark,
    ) -> Result<Stamp, AppendError> {
        let conditions = Conditions::new().tag(format!("bench-{}", self.run.tag.0)).unless_changed(bookmark);
        self.run.record(|| actor.begun(&draft.shards, &draft.payload, false, None));
        self.run.record(|| actor.tagged(&draft.shards, &draft.payload, &conditions));
        let result = actor.session.append_if(draft.shards.iter().copied(), &draft.payload, &conditions).await;
        self.run.record(|| actor.ended(draft.id(), &result));
        actor.record_conflict(self.run, draft.id(), &result);
        self.conclude(&draft, &result);
        result
    }

    /// Writes down how an append without a key ended.
    pub fn conclude(&mut self, draft: &Draft, result: &Result<Stamp, AppendError>) {
        let failure =
            |error: AppendError| if error.is_definite() { Failure::Refused } else { Failure::Unknown };
        self.record(draft, result.err().map(failure));
    }

    /// The same for all the attempts under one key.
    pub fn conclude_keyed(&mut self, draft: &Draft, was_acknowledged: bool) {
        self.record(draft, (!was_acknowledged).then_some(Failure::Unknown));
    }

    fn record(&mut self, draft: &Draft, failure: Option<Failure>) {
        self.meter.set_time(self.run.now_us());
        let Some(failure) = failure else { return self.meter.acknowledged(draft.payload.len()) };
        self.sent.failed(&draft.label.places, failure);
        self.meter.failed(failure);
    }
}

impl Drop for Author<'_> {
    fn drop(&mut self) {
        self.run.hand_in([self.sent.clone()]);
    }
}

impl Draft {
    pub fn id(&self) -> u64 {
        Tag::checksum_of(&self.payload)
    }
}
