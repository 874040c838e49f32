//! Read-then-write. A tailing reader hands its context to a writer, perhaps in another region, and
//! the writer's entry names the one that was read. No reader may then get the two the wrong way round.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use futures::future::{join_all, try_join_all};
use sennit::Client;
use sennit_wire::{Origin, Shard};
use tokio::sync::{Mutex, mpsc};

use super::author::Author;
use crate::bench::actor::{Actor, Handover};
use crate::bench::check::{Label, Place, Source};
use crate::bench::results::Count;
use crate::bench::run::{Gate, Run, Worker};

/// How many reactions may be under way in a region, and how many more may wait. Others are dropped.
const WRITERS: usize = 64;
const WAITING: usize = 256;

struct Prompt {
    context: Handover,
    cause: (Source, Place),
    shard: Shard,
}

/// The way to each region's writers.
#[derive(Clone)]
pub struct Causes(BTreeMap<Origin, mpsc::Sender<Prompt>>);

/// One reader's part: it picks causes from what it is given, at its share of the rate.
pub struct CausalTrigger {
    causes: Causes,
    random: Rng,
    gap_us: u64,
    next_us: u64,
    picked: Vec<(Source, Place)>,
}

pub fn start(run: &Arc<Run>, gate: &Gate) -> Option<(Worker, Causes)> {
    run.workload.read_then_write.as_ref()?;
    let channels = run.origins.iter().map(|origin| (*origin, mpsc::channel(WAITING)));
    let (senders, receivers): (_, Vec<_>) =
        channels.map(|(origin, (sender, receiver))| ((origin, sender), Mutex::new(receiver))).unzip();
    let gate = gate.clone();
    let worker = run.spawn("reactions", async move |run| {
        let clients = try_join_all(run.origins.iter().map(|origin| run.connect(*origin))).await;
        let Some(clients) = gate.pass(clients).await else { return };
        let regions = run.origins.iter().zip(&clients).zip(&receivers);
        let writers = regions.flat_map(|((origin, client), prompts)| {
            (0..WRITERS).map(|_| react(run, *origin, client, prompts))
        });
        join_all(writers).await;
    });
    Some((worker, Causes(senders)))
}

async fn react(run: &Run, origin: Origin, client: &Client, prompts: &Mutex<mpsc::Receiver<Prompt>>) {
    let (mut author, first) = (Author::new(run, origin), Actor::new(run, client));
    loop {
        let prompt = tokio::select! {
            biased;
            () = run.sleep_until(run.workload.end_us()) => return,
            Some(prompt) = async { prompts.lock().await.recv().await } => prompt,
        };
        // A new session has seen nothing but what it is handed.
        let actor = first.sibling(run);
        if actor.follow(run, &prompt.context).await {
            let draft =
                author.draft(&[prompt.shard], run.workload.load.payloads[0].bytes, Some(prompt.cause));
            let acknowledged = author.append(&actor, draft).await;
            author.meter.add(Count::Effects, acknowledged.into());
        }
    }
}

impl CausalTrigger {
    /// `readers` is how many share the rate, over all regions and machines.
    pub fn new(run: &Run, causes: Causes, readers: usize, random: Rng) -> Self {
        let rate = run.workload.read_then_write.as_ref().map_or(0.0, |reactions| reactions.rate);
        Self { causes, random, gap_us: (1e6 * readers as f64 / rate) as u64, next_us: 0, picked: Vec::new() }
    }

    /// Picks a delivery as a cause, if one is due.
    #[inline]
    pub fn consider(&mut self, label: &Label, now_us: u64) {
        if self.next_us <= now_us {
            self.next_us = self.next_us.max(now_us.saturating_sub(100_000)).saturating_add(self.gap_us);
            self.picked.push((label.source, label.places[0]));
        }
    }

    /// Prompts a writer for each pick. Effects go to the reader's own shards, where its like in every
    /// region can check them.
    pub fn prompt(&mut self, run: &Run, reader: &Actor, shards: &[Shard]) {
        let abroad_share = run.workload.read_then_write.as_ref().map_or(0.0, |it| it.abroad_share);
        for cause in self.picked.drain(..) {
            let others: Vec<Origin> =
                run.origins.iter().copied().filter(|other| *other != reader.origin).collect();
            let abroad = self.random.choice(others).filter(|_| self.random.f64() < abroad_share);
            if let Ok(room) = self.causes.0[&abroad.unwrap_or(reader.origin)].try_reserve() {
                let shard = shards[self.random.usize(..shards.len())];
                room.send(Prompt { context: reader.hand_over(run), cause, shard });
            }
        }
    }
}
