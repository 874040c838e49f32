//! Keeps appends in the order in which their calls began, while some of them wait.
//!
//! A call may wait for room, for a raise, for a lookup or for its runtime, and those that wait are woken in any order. So a call
//! takes a place in a FIFO queue when it first waits, and is submitted only from the front. Later calls take places behind it.
//! While nobody waits there is no queue, and a call pays one atomic load.
//!
//! Each shard has its own queue, so that a slow lane holds up no other. A raise gives keys new shards. So a topic's queues stay
//! with the count that they began with until all are empty, and each stands for every shard that has come out of its own.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use sennit_wire::Shard;

/// Where an append goes, as far as its order is concerned.
#[derive(Clone, Copy)]
pub struct Route {
    /// A numbered shard, or the first of a topic.
    pub family: Shard,
    /// The key's hash, or the shard's number in its topic.
    pub number: u32,
    /// The count that places the topic's keys, or 1 if that is not known.
    pub modulus: u32,
}

impl Route {
    pub fn whole(family: Shard) -> Self {
        Self { family, number: 0, modulus: 1 }
    }
}

/// The waiting calls of one session, or of one named writer.
#[derive(Debug, Default)]
pub struct Turns {
    has_waiters: AtomicBool,
    /// None is empty.
    families: Mutex<BTreeMap<Shard, Family>>,
}

#[derive(Debug)]
struct Family {
    modulus: u32,
    next_serial: u64,
    waiters: BTreeMap<Place, Option<Waker>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    queue: u32,
    serial: u64,
}

impl Family {
    fn front(&self, queue: u32) -> Option<Place> {
        let first = self.waiters.range(Place { queue, serial: 0 }..).next();
        first.map(|(place, _)| *place).filter(|place| place.queue == queue)
    }
}

impl Turns {
    #[inline]
    pub fn has_waiters(&self) -> bool {
        self.has_waiters.load(Ordering::Relaxed)
    }

    /// Whether an append on this route would overtake one that waits.
    pub fn is_taken(&self, Route { family, number, .. }: Route) -> bool {
        self.families.lock().get(&family).is_some_and(|it| it.front(number % it.modulus).is_some())
    }

    /// Begins a call. `route` is asked only if the call needs a place.
    #[inline]
    pub fn begin<R: Fn() -> Route>(&self, route: R) -> Turn<'_, R> {
        let place = self.has_waiters().then(|| self.join(route()));
        Turn { turns: self, route, place }
    }

    fn join(&self, Route { family: id, number, modulus }: Route) -> (Shard, Place) {
        let mut families = self.families.lock();
        let family =
            families.entry(id).or_insert(Family { modulus, next_serial: 0, waiters: BTreeMap::new() });
        let place = Place { queue: number % family.modulus, serial: family.next_serial };
        family.next_serial += 1;
        family.waiters.insert(place, None);
        self.has_waiters.store(true, Ordering::Relaxed);
        (id, place)
    }

    fn poll_front(&self, (id, place): (Shard, Place), waker: &Waker) -> Poll<()> {
        let mut families = self.families.lock();
        let family = families.get_mut(&id).expect("it has a waiter");
        if family.front(place.queue) == Some(place) {
            return Poll::Ready(());
        }
        family.waiters.insert(place, Some(waker.clone()));
        Poll::Pending
    }

    /// Returns the waker of the call that has come to the front.
    fn leave(&self, (id, place): (Shard, Place)) -> Option<Waker> {
        let mut families = self.families.lock();
        let family = families.get_mut(&id).expect("it has a waiter");
        family.waiters.remove(&place);
        let next = family.front(place.queue).and_then(|front| family.waiters.get_mut(&front)?.take());
        if family.waiters.is_empty() {
            families.remove(&id);
        }
        self.has_waiters.store(!families.is_empty(), Ordering::Relaxed);
        next
    }
}

/// One call's place, if it has needed one. Dropping it lets the next call go.
pub struct Turn<'a, R> {
    turns: &'a Turns,
    route: R,
    place: Option<(Shard, Place)>,
}

impl<R: Fn() -> Route> Turn<'_, R> {
    /// Runs a step of the call, and takes a place if that waits.
    #[inline]
    pub async fn hold<T>(&mut self, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        poll_fn(|context| {
            let polled = step.as_mut().poll(context);
            if polled.is_pending() && self.place.is_none() {
                self.place = Some(self.turns.join((self.route)()));
            }
            polled
        })
        .await
    }

    /// Waits until every earlier call on its route has been submitted, or has ended.
    #[inline]
    pub async fn come(&mut self) {
        if let Some(place) = self.place {
            let turns = self.turns;
            poll_fn(|context| turns.poll_front(place, context.waker())).await;
        }
    }

    #[inline]
    pub fn has_place(&self) -> bool {
        self.place.is_some()
    }
}

impl<R> Drop for Turn<'_, R> {
    #[inline]
    fn drop(&mut self) {
        if let Some(next) = self.place.and_then(|place| self.turns.leave(place)) {
            next.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn waiting(turns: &Turns, number: u32, modulus: u32) -> Turn<'_, impl Fn() -> Route> {
        let mut turn = turns.begin(move || Route { family: Shard(0), number, modulus });
        assert!(turn.hold(std::future::pending::<()>()).now_or_never().is_none());
        turn
    }

    #[test]
    fn a_call_waits_only_for_those_of_its_shard_even_after_a_raise() {
        let turns = Turns::default();
        let (first, cancelled) = (waiting(&turns, 6, 2), waiting(&turns, 6, 2));
        let (mut moved, mut apart) = (waiting(&turns, 6, 4), waiting(&turns, 7, 4));
        assert!(apart.come().now_or_never().is_some());
        drop(cancelled);
        assert!(moved.come().now_or_never().is_none());
        drop(first);
        assert!(moved.come().now_or_never().is_some());
        drop((moved, apart));
        assert!(!turns.has_waiters());
    }
}
