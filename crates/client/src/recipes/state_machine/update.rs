//! An update: read, check and append, and learn the outcome if that is unknown.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use sennit_wire::{Stamp, UPDATE_HEADER};

use super::StateMachine;
use crate::{AppendError, AsEntry, Conditions, Entry, RichEntry, Session, StateError, TopicKey};

/// How many of the client's timeouts an update spends on learning an outcome that is unknown.
const MAX_SETTLING_ATTEMPTS: u32 = 3;

/// How an update reaches its replica, which other updates may be using too.
pub(super) trait Replica<S> {
    /// Catches up, and shows the replica.
    async fn inspect<T>(&mut self, look: impl FnOnce(&StateMachine<S>) -> T) -> Result<T, StateError>;

    /// Catches up, and leaves snapshots alone, since their failure would hide an update's outcome.
    async fn read_back(&mut self) -> Result<(), StateError>;

    /// How often the state has been restored.
    async fn restores(&mut self) -> u64;
}

impl<S> Replica<S> for StateMachine<S> {
    async fn inspect<T>(&mut self, look: impl FnOnce(&Self) -> T) -> Result<T, StateError> {
        self.catch_up().await?;
        Ok(look(self))
    }

    async fn read_back(&mut self) -> Result<(), StateError> {
        self.read_to_end().await
    }

    async fn restores(&mut self) -> u64 {
        self.restores
    }
}

/// The appends that are under way, by id, each with its stamp once the replica has applied it.
#[derive(Clone, Default)]
pub(super) struct Attempts(Arc<Mutex<BTreeMap<String, Option<Stamp>>>>);

impl Attempts {
    pub fn notice(&self, entry: &Entry) {
        let mut attempts = self.0.lock();
        if !attempts.is_empty()
            && let Some(found) = entry.header(UPDATE_HEADER).and_then(|id| attempts.get_mut(id))
        {
            found.get_or_insert(entry.stamp);
        }
    }
}

/// An append whose outcome an update has yet to learn.
struct UpdateAttempt {
    id: String,
    shards: Vec<TopicKey>,
    entry: crate::rich_entry::WithOwnHeader,
    conditions: Conditions,
    restores: u64,
    all: Attempts,
}

impl Drop for UpdateAttempt {
    fn drop(&mut self) {
        self.all.0.lock().remove(&self.id);
    }
}

impl<S> StateMachine<S> {
    fn prepare(&self, keys: &[Vec<u8>], mut decided: RichEntry<Vec<u8>>) -> UpdateAttempt {
        let shards = keys.iter().map(|key| self.topic.key(key)).collect();
        let id = format!("@{:016x}", self.session.client().shared().random());
        decided.key.get_or_insert_with(|| keys[0].clone());
        let entry = decided.with_header(UPDATE_HEADER, &id);
        let tag = |conditions: Conditions, key| conditions.tag_on(self.topic.key(key), key);
        // The reader's place is a watermark on every shard of the topic. The session's context is not.
        let mut conditions = keys.iter().fold(self.rule.conditions(), tag).unless_changed(&self.bookmark());
        conditions.allows_lax_keys = true;
        self.attempts.0.lock().insert(id.clone(), None);
        UpdateAttempt { id, shards, entry, conditions, restores: self.restores, all: self.attempts.clone() }
    }
}

pub(super) async fn run<S, D: AsEntry, E>(
    session: Session,
    replica: &mut impl Replica<S>,
    keys: &[Vec<u8>],
    mut decide: impl FnMut(&S) -> Result<D, E>,
) -> Result<Result<Stamp, E>, StateError> {
    if keys.is_empty() {
        return Err(StateError::NoKeys);
    }
    loop {
        let prepare = |machine: &StateMachine<S>| {
            let prepare = |entry| RichEntry::copy_of(&entry).map(|it| machine.prepare(keys, it));
            machine.rule.check(&machine.state, keys).map(|()| decide(&machine.state).map(prepare))
        };
        let attempt = match replica.inspect(prepare).await?? {
            Ok(attempt) => attempt.map_err(AppendError::from)?,
            Err(reason) => return Ok(Err(reason)),
        };
        let stamp = match attempt.append(&session).await {
            Ok(stamp) => Some(stamp),
            Err(error) if error.conflict().is_some() => None,
            Err(error) if error.is_definite() => return Err(error.into()),
            Err(unknown) => attempt.resolve(&session, replica).await?.ok_or(unknown)?,
        };
        if let Some(stamp) = stamp {
            let outcome = replica.read_back().await;
            has_read_back(outcome, Some(stamp))?;
            return Ok(Ok(stamp));
        }
    }
}

impl UpdateAttempt {
    async fn append(&self, session: &Session) -> Result<Stamp, AppendError> {
        session.append_if(&self.shards, self.entry.clone(), &self.conditions).await
    }

    /// Learns whether an append whose outcome was unknown is in the log, and if so its stamp. None if it cannot.
    ///
    /// The entry guards its own tags, so at most one repeat lands. Once one has met a conflict, none can land
    /// later, and a read to the end shows whether one did.
    async fn resolve<S>(
        &self,
        session: &Session,
        replica: &mut impl Replica<S>,
    ) -> Result<Option<Option<Stamp>>, StateError> {
        for _ in 0..MAX_SETTLING_ATTEMPTS {
            match self.append(session).await {
                Ok(stamp) => return Ok(Some(Some(stamp))),
                Err(error) if error.conflict().is_some() => {}
                Err(_) => continue,
            }
            let outcome = replica.read_back().await;
            let found = self.all.0.lock()[&self.id];
            let is_read = has_read_back(outcome, found)?;
            // A snapshot does not say which entries went into it.
            if found.is_some() || is_read && replica.restores().await == self.restores {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

/// Whether an update has read to the end after its append. A failed read leaves the state whole, and is left for the
/// next call. A failure of the application's own functions may not.
fn has_read_back(outcome: Result<(), StateError>, stamp: Option<Stamp>) -> Result<bool, StateError> {
    match outcome {
        Err(StateError::Application(error)) => Err(StateError::AfterAppend { stamp, error }),
        outcome => Ok(outcome.is_ok()),
    }
}
