//! One region's clients, who keep at it until they are told to stop.
//!
//! The rate is modest, and the variety is the point: pipelined and atomic appends, writes that follow
//! reads, tailing, and reads to the end.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fastrand::Rng;
use sennit::{Entry, ReadError, Until};
use sennit_wire::{PerOrigin, Stamp};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::actor::{Actor, Begin};
use super::recorder::Recorder;

const PAUSE: Duration = Duration::from_millis(10);

pub struct Load {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

struct Shared {
    shards: Vec<u32>,
    recorder: Recorder,
    stopping: watch::Sender<bool>,
    /// How many rounds each of the three kinds of writer has completed.
    rounds: [AtomicU64; 3],
    /// The newest entry that the reader of all the shards has been given.
    tailed: Mutex<PerOrigin<Stamp>>,
}

impl Load {
    /// Each call of `actor` gives a new session.
    pub fn start(shards: Vec<u32>, recorder: Recorder, mut actor: impl FnMut() -> Actor) -> Self {
        let (stopping, rounds, tailed) = Default::default();
        let shared = Arc::new(Shared { shards, recorder, stopping, rounds, tailed });
        let mut tasks = JoinSet::new();
        for seed in 0..2 {
            tasks.spawn(shared.clone().pipeline(actor(), Rng::with_seed(seed)));
            tasks.spawn(shared.clone().append_atomically(actor(), Rng::with_seed(seed + 2)));
        }
        tasks.spawn(shared.clone().read_then_write(actor(), Rng::with_seed(4)));
        for count in [shared.shards.len(), 3, 1] {
            tasks.spawn(shared.clone().tail(actor(), count));
        }
        Self { shared, tasks }
    }

    pub fn shards(&self) -> &[u32] {
        &self.shared.shards
    }

    pub fn rounds(&self) -> [u64; 3] {
        self.shared.rounds.each_ref().map(|rounds| rounds.load(Ordering::Relaxed))
    }

    pub fn has_tailed(&self, stamp: Stamp) -> bool {
        self.shared.tailed.lock().unwrap()[stamp.origin()] >= stamp
    }

    /// Returns once every append in flight has ended.
    pub async fn stop(self) {
        self.shared.stopping.send_replace(true);
        self.tasks.join_all().await;
    }
}

impl Shared {
    async fn pipeline(self: Arc<Self>, actor: Actor, mut random: Rng) {
        while self.go_on().await {
            let lists: Vec<_> = (0..16).map(|_| self.choose(&mut random, 1)).collect();
            self.count_round(0, actor.append_all(&lists).await);
        }
    }

    async fn append_atomically(self: Arc<Self>, actor: Actor, mut random: Rng) {
        while self.go_on().await {
            let lists = [2, 2, 3, 5].map(|width| self.choose(&mut random, width));
            self.count_round(1, actor.append_all(&lists).await);
        }
    }

    /// Reads shard A to its end, writes B, and then writes A.
    async fn read_then_write(self: Arc<Self>, actor: Actor, mut random: Rng) {
        let (a, mut begin) = (&self.shards[..1], Begin::Oldest);
        while self.go_on().await {
            match actor.replay(a, begin).await {
                Ok((_, reached)) => begin = reached,
                Err(error) => return self.recorder.complain(&error),
            }
            self.count_round(2, [actor.append(&self.choose(&mut random, 1)).await, actor.append(a).await]);
        }
    }

    async fn tail(self: Arc<Self>, actor: Actor, count: usize) {
        let follow = async {
            let mut reading = actor.read(&self.shards[..count], Begin::Oldest, Until::Forever).await?;
            while let Some(Entry { stamp, .. }) = reading.next().await? {
                if count == self.shards.len() {
                    self.tailed.lock().unwrap()[stamp.origin()] = stamp;
                }
            }
            Ok::<_, ReadError>(())
        };
        let mut stopping = self.stopping.subscribe();
        tokio::select! {
            Err(error) = follow => self.recorder.complain(&error),
            _ = stopping.wait_for(|stopping| *stopping) => {}
        }
    }

    async fn go_on(&self) -> bool {
        sleep(PAUSE).await;
        !*self.stopping.borrow()
    }

    fn choose(&self, random: &mut Rng, width: usize) -> Vec<u32> {
        random.choose_multiple(self.shards.iter().copied(), width)
    }

    fn count_round(&self, kind: usize, results: impl IntoIterator<Item = Result<Stamp, impl ToString>>) {
        results.into_iter().filter_map(Result::err).for_each(|error| self.recorder.complain(&error));
        self.rounds[kind].fetch_add(1, Ordering::Relaxed);
    }
}
