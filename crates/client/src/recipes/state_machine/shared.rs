//! One replica for many tasks. Their appends run together, and one read to the end serves all that waited for it, as in a
//! group commit. See journal/324.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use sennit_wire::{KeyHash, Stamp};
use tokio::sync::{Mutex, MutexGuard, Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::StateMachine;
use super::regions::RegionRule;
use super::update::{self, Replica};
use crate::{AsEntry, Session, Snapshot, StateError};

const KEY_LOCKS: u32 = 4096;

/// A [`StateMachine`] that any number of tasks can call at once. Clones are the same replica.
///
/// ```no_run
/// # async fn example(seats: sennit::StateMachine<Vec<String>>) {
/// let seats = seats.into_shared();
/// for seat in ["7A", "7B"] {
///     let (seats, book) = (seats.clone(), move |sold: &Vec<String>| if sold.iter().any(|it| it == seat) { Err(()) } else { Ok(seat) });
///     tokio::spawn(async move { seats.update([seat], book).await });
/// }
/// # }
/// ```
pub struct SharedStateMachine<S>(Arc<Inner<S>>);

struct Inner<S> {
    machine: RwLock<StateMachine<S>>,
    session: Session,
    rule: Arc<RegionRule<S>>,
    /// Its holder reads to the end for everyone.
    reading: Mutex<()>,
    /// How many such reads have begun, and the number of the last that succeeded.
    reads_begun: AtomicU64,
    last_read: AtomicU64,
    /// The number and the error of the last, if it failed for a reason that passes.
    last_failure: parking_lot::Mutex<Option<(u64, StateError)>>,
    read_ended: Notify,
    /// Has followers let go of `machine`.
    wanted: Notify,
    /// Updates of one key take turns, since all but one would conflict. They share a lock by the key's hash.
    keys: Vec<Mutex<()>>,
}

/// The right to read for everyone. However that ends, those that wait look again.
struct ReadTurn<'a>(Option<MutexGuard<'a, ()>>, &'a Notify);

impl Drop for ReadTurn<'_> {
    fn drop(&mut self) {
        self.0 = None;
        self.1.notify_waiters();
    }
}

impl<S> SharedStateMachine<S> {
    pub(super) fn new(machine: StateMachine<S>) -> Self {
        Self(Arc::new(Inner {
            session: machine.session.clone(),
            rule: machine.rule.clone(),
            machine: RwLock::new(machine),
            reading: Mutex::default(),
            reads_begun: AtomicU64::new(0),
            last_read: AtomicU64::new(0),
            last_failure: parking_lot::Mutex::default(),
            read_ended: Notify::new(),
            wanted: Notify::new(),
            keys: (0..KEY_LOCKS).map(|_| Mutex::default()).collect(),
        }))
    }

    /// See [`StateMachine::update`].
    pub async fn update<D: AsEntry, E>(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
        decide: impl FnMut(&S) -> Result<D, E>,
    ) -> Result<Result<Stamp, E>, StateError> {
        let keys: Vec<Vec<u8>> = keys.into_iter().map(|key| key.as_ref().into()).collect();
        // This comes before the locks, or in a split each caller would wait out the claims of those ahead of it.
        self.0.rule.admit().await?;
        let (earlier, mut held) = (self.0.reads_begun.load(SeqCst), Vec::new());
        for lock in BTreeSet::from_iter(keys.iter().map(|key| KeyHash::Murmur2.of(key) % KEY_LOCKS)) {
            held.push(self.0.keys[lock as usize].lock().await);
        }
        self.check_reads_after(earlier)?;
        update::run(self.0.session.clone(), &mut self.clone(), &keys, decide).await
    }

    /// Applies all that was acknowledged in the region before this call, and shows the state.
    pub async fn catch_up<T>(&self, look: impl FnOnce(&S) -> T) -> Result<T, StateError> {
        self.clone().inspect(|machine| look(&machine.state)).await
    }

    /// Waits until more entries have been applied, by this call or by another. Dropping the call loses none.
    pub async fn follow(&self) -> Result<(), StateError> {
        let place = |machine: &StateMachine<S>| {
            machine.reader.as_ref().map(|reader| reader.bookmark().context().seen)
        };
        let before = place(&*self.read().await);
        loop {
            let wanted = self.0.wanted.notified();
            let mut machine = self.0.machine.write().await;
            if before.is_some() && place(&machine).is_some_and(|now| Some(now) != before) {
                return Ok(());
            }
            tokio::select! {
                biased;
                followed = machine.follow() => return followed.map(drop),
                () = wanted => {}
            }
        }
    }

    /// See [`StateMachine::save_snapshot`].
    pub async fn save_snapshot(&self) -> Result<Snapshot, StateError> {
        self.write().await.save_snapshot().await
    }

    /// Shows the replica, unless a call may be changing it.
    #[doc(hidden)]
    pub fn peek<T>(&self, look: impl FnOnce(&StateMachine<S>) -> T) -> Option<T> {
        self.0.machine.try_read().ok().map(|machine| look(&machine))
    }

    async fn read(&self) -> RwLockReadGuard<'_, StateMachine<S>> {
        self.despite_followers(self.0.machine.read()).await
    }

    async fn write(&self) -> RwLockWriteGuard<'_, StateMachine<S>> {
        self.despite_followers(self.0.machine.write()).await
    }

    /// It queues for the lock first, so that a follower which lets go cannot take it again.
    async fn despite_followers<T>(&self, lock: impl Future<Output = T>) -> T {
        let queued = tokio::task::coop::unconstrained(lock);
        futures::future::join(queued, async { self.0.wanted.notify_waiters() }).await.0
    }

    /// Fails as the last read did, if that began after so many others. Callers that queued in an outage would otherwise
    /// each take a timeout of their own, one after another.
    fn check_reads_after(&self, earlier: u64) -> Result<(), StateError> {
        match &*self.0.last_failure.lock() {
            Some((number, error)) if *number > earlier => copy_if_passing(error).map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }

    /// Waits for a read to the end that begins after this call, and makes it if nobody else is reading.
    async fn await_read(&self, may_save: bool) -> Result<(), StateError> {
        let Inner { reading, reads_begun, last_read, last_failure, read_ended, .. } = &*self.0;
        let earlier = reads_begun.load(SeqCst);
        loop {
            let ended = read_ended.notified();
            if last_read.load(SeqCst) > earlier {
                return Ok(());
            }
            self.check_reads_after(earlier)?;
            let Ok(turn) = reading.try_lock() else {
                ended.await;
                continue;
            };
            let (_turn, mut machine) = (ReadTurn(Some(turn), read_ended), self.write().await);
            let number = reads_begun.fetch_add(1, SeqCst) + 1;
            let outcome =
                if may_save { machine.catch_up().await.map(drop) } else { machine.read_to_end().await };
            *last_failure.lock() = outcome.as_ref().err().and_then(copy_if_passing).map(|it| (number, it));
            outcome?;
            last_read.store(number, SeqCst);
        }
    }
}

fn copy_if_passing(error: &StateError) -> Option<StateError> {
    match error {
        StateError::Read(error) if error.is_retryable() => Some(error.clone().into()),
        StateError::Snapshot(error) if error.is_retryable() => Some(error.clone().into()),
        _ => None,
    }
}

impl<S> Replica<S> for SharedStateMachine<S> {
    async fn inspect<T>(&mut self, look: impl FnOnce(&StateMachine<S>) -> T) -> Result<T, StateError> {
        loop {
            self.await_read(true).await?;
            let machine = self.read().await;
            // A later read may have failed, and left the state to be restored, or half restored.
            if machine.reader.is_some() && !machine.is_replaying {
                return Ok(look(&machine));
            }
        }
    }

    async fn read_back(&mut self) -> Result<(), StateError> {
        self.await_read(false).await
    }

    async fn restores(&mut self) -> u64 {
        self.read().await.restores
    }
}

impl<S> Clone for SharedStateMachine<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
