//! Runs an application that is written against [`Client`] in a simulator, which owns the machine and the clock.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::SystemTime;

use futures::future::{BoxFuture, LocalBoxFuture, RemoteHandle};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sennit_wire::{Cluster, Origin, Time};

use crate::shared::{Shared, Simulation};
use crate::{Client, Tuning, machine};

/// An application's tasks. They must wait only on the client.
pub struct Application {
    client: Client,
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
}

impl Application {
    pub fn new(cluster: Arc<Cluster>, origin: Origin, started: SystemTime) -> Self {
        // This machine only holds the place of the simulator's, between polls.
        let mut shared = Shared::new(machine::ClientCore::new(cluster.clone(), origin, Tuning::default(), 0));
        shared.is_simulated = true;
        shared.state.lock().simulation =
            Some(Simulation { now: Time::default(), started, spawned: Vec::new(), abroad: Vec::new() });
        Self { client: Client::new(Arc::new(shared), cluster, origin, None), tasks: FuturesUnordered::new() }
    }

    /// It works only inside the tasks.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Lets it reach the other application's region, through that application, whose waker this is.
    pub fn reach(&self, other: &Self, waker: Waker) {
        let mut state = self.client.shared().state.lock();
        state.simulation.as_mut().expect("it is simulated").abroad.push((other.client.clone(), waker));
    }

    /// The task begins at the next poll.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.tasks.push(Box::pin(task));
    }

    /// Lends the tasks the machine, and runs those that have been woken.
    pub fn poll(&mut self, machine: &mut machine::ClientCore, now: Time, waker: &Waker) {
        self.swap(machine, now).into_iter().for_each(|task| self.tasks.push(task));
        while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(&mut Context::from_waker(waker)) {}
        for task in self.swap(machine, now) {
            self.tasks.push(task);
            waker.wake_by_ref();
        }
    }

    /// Returns the tasks that were spawned since the last swap.
    fn swap(&self, machine: &mut machine::ClientCore, now: Time) -> Vec<BoxFuture<'static, ()>> {
        let mut state = self.client.shared().state.lock();
        std::mem::swap(&mut state.machine, machine);
        let simulation = state.simulation.as_mut().expect("it is simulated");
        simulation.now = now;
        std::mem::take(&mut simulation.spawned)
    }
}

/// See [`Client::run_in`].
pub(crate) fn run_in<F>(
    client: &Client,
    region: Origin,
    work: impl FnOnce(Client) -> F,
) -> Option<RemoteHandle<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    let abroad = client.shared().state.lock().simulation.as_ref()?.abroad.clone();
    let (there, waker) = abroad.into_iter().find(|(it, _)| it.origin() == region)?;
    let (task, output) = work(there.clone()).remote_handle();
    there.shared().spawn(task);
    waker.wake();
    Some(output)
}
