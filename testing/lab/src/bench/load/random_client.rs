//! A client that wanders between regions, and uses at random all that the main load does not.
//!
//! It judges almost nothing itself. What it does and gets goes into the history.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all, try_join_all};
use sennit::{ContextError, Pending, ReadError, Until, Writer};
use sennit_checker::{self as history, Event};
use sennit_wire::{Outage, Shard};

use super::author::{Author, Draft};
use crate::bench::BenchError;
use crate::bench::actor::{Actor, ReadStart};
use crate::bench::run::{Gate, Run, Worker};

struct RandomClient<'run> {
    run: &'run Run,
    random: Rng,
    homes: Vec<Home<'run>>,
    /// Which home it is in.
    here: usize,
    /// It keeps to a few shards, so that what it writes meets what it reads.
    shards: Vec<Shard>,
    bookmark: ReadStart,
    writer: history::Writer,
}

/// What a random client has in one region. The second client stands for a restarted or rival process.
struct Home<'run> {
    actors: [Actor; 2],
    author: Author<'run>,
}

/// One opening of a named writer.
struct Opening {
    writer: Writer,
    identity: history::Writer,
    actor: Actor,
    next_number: u64,
}

pub fn start(run: &Arc<Run>, gate: &Gate) -> Option<Worker> {
    let (roaming, gate) = (run.workload.roaming.clone()?, gate.clone());
    Some(run.spawn("roamers", async move |run| {
        let roamers =
            try_join_all((0..roaming.clients).map(|number| RandomClient::connect(run, number))).await;
        if let Some(roamers) = gate.pass(roamers).await {
            run.sleep_until(0).await;
            join_all(roamers.into_iter().map(|client| client.roam(roaming.rest))).await;
        }
    }))
}

impl<'run> RandomClient<'run> {
    async fn connect(run: &'run Run, number: usize) -> Result<Self, BenchError> {
        let mut homes = Vec::new();
        for &origin in &run.origins {
            let clients = [run.connect(origin).await?, run.connect(origin).await?];
            let actors = clients.map(|client| Actor::new(run, &client));
            homes.push(Home { actors, author: Author::new(run, origin) });
        }
        let mut random = run.random(("roamer", number));
        let mut shards = random.choose_multiple((0..run.cluster.shards).map(Shard::from), 2 + number % 4);
        shards.sort();
        let writer = history::Writer { name: run.new_name(), incarnation: 0 };
        Ok(Self { run, random, here: number % homes.len(), homes, shards, bookmark: ReadStart::END, writer })
    }

    async fn roam(mut self, rest: Duration) {
        while self.run.is_loading() {
            match self.random.u8(..23) {
                0..6 => self.append().await,
                6..9 => self.append_twice_with_a_key().await,
                9 => self.replace_a_writer().await,
                10..13 => self.move_on().await,
                20.. => self.append_unless_changed().await,
                _ => self.read().await,
            }
            tokio::time::sleep(rest.mul_f64(self.random.f64())).await;
        }
    }

    fn draft(&mut self) -> Draft {
        let width = self.random.usize(..=3).max(1);
        let mut shards = self.random.choose_multiple(self.shards.iter().copied(), width);
        shards.sort();
        self.homes[self.here].author.draft(&shards, self.random.usize(..300), None)
    }

    async fn append(&mut self) {
        let draft = self.draft();
        let Home { actors, author } = &mut self.homes[self.here];
        author.append(&actors[0], draft).await;
    }

    /// Its bookmark may be behind, or from another region, and the other random clients use the same tag.
    async fn append_unless_changed(&mut self) {
        let Some(bookmark) = self.bookmark.bookmark().cloned() else { return };
        let draft = self.draft();
        let Home { actors, author } = &mut self.homes[self.here];
        _ = author.append_unless_changed(&actors[0], draft, &bookmark).await;
    }

    /// Two clients send one entry under one key, with the second racing the first or following it.
    async fn append_twice_with_a_key(&mut self) {
        let (run, draft, delay) = (self.run, self.draft(), Duration::from_millis(self.random.u64(..8)));
        let Home { actors, author } = &mut self.homes[self.here];
        let key = actors[0].session.client().new_key();
        let attempt = async |actor: Actor, delay| {
            tokio::time::sleep(delay).await;
            run.record(|| actor.begun(&draft.shards, &draft.payload, true, None));
            let result = actor.session.append_keyed(&key, draft.shards.iter().copied(), &draft.payload).await;
            run.record(|| actor.ended_keyed(draft.id(), &result));
            result
        };
        // Either attempt may be the one that is stamped, so neither session may have a past.
        let [first, second] = actors.each_ref().map(|actor| actor.sibling(run));
        let attempts = join(attempt(first, Duration::ZERO), attempt(second, delay)).await;
        author.conclude_keyed(&draft, attempts.0.is_ok() || attempts.1.is_ok());
    }

    /// A named writer is fenced with appends in flight, and then tries one more.
    async fn replace_a_writer(&mut self) {
        let Some(mut old) = self.open_writer(0).await else { return };
        let mut appends = Vec::new();
        for _ in 0..self.random.usize(1..8) {
            appends.push(self.submit(&mut old).await);
        }
        if let Some(new) = self.open_writer(1).await {
            for (number, draft, _) in &appends {
                if let Ok(committed) = new.writer.was_committed(*number, draft.shards.iter().copied()) {
                    self.run.record(|| Event::WriterTold { id: draft.id(), committed });
                }
            }
        }
        appends.push(self.submit(&mut old).await);
        for (_, draft, pending) in appends {
            let result = pending.await;
            self.run.record(|| old.actor.ended(draft.id(), &result));
            self.homes[self.here].author.conclude(&draft, &result);
        }
    }

    async fn open_writer(&mut self, client: usize) -> Option<Opening> {
        let actor = self.homes[self.here].actors[client].sibling(self.run);
        let name = format!("bench-{}-{}", self.run.tag.0, self.writer.name);
        self.writer.incarnation += 1;
        let writer = actor.session.client().writer(&name).await.ok()?;
        self.run.record(|| Event::WriterOpened { region: actor.origin.0, writer: self.writer });
        Some(Opening { next_number: writer.next_number(), writer, identity: self.writer, actor })
    }

    async fn submit(&mut self, opening: &mut Opening) -> (u64, Draft, Pending) {
        let (number, draft) = (opening.next_number, self.draft());
        opening.next_number += 1;
        self.run.record(|| opening.actor.begun(&draft.shards, &draft.payload, false, Some(opening.identity)));
        let pending = opening.writer.submit(number, draft.shards.iter().copied(), &draft.payload).await;
        (number, draft, pending)
    }

    /// Takes its context to another region, if that region can honour it. Its bookmark comes too.
    async fn move_on(&mut self) {
        let there = self.random.usize(..self.homes.len());
        let handover = self.homes[self.here].actors[0].hand_over(self.run);
        if self.homes[there].actors[0].follow(self.run, &handover).await {
            self.here = there;
        }
    }

    /// Reads from its bookmark toward the end, and sometimes stops short.
    async fn read(&mut self) {
        let (run, actor) = (self.run, &self.homes[self.here].actors[0]);
        let batches = if self.random.bool() { usize::MAX } else { self.random.usize(..3) };
        let read = async {
            let mut reading = actor.read(run, &self.shards, self.bookmark.clone(), Until::End).await?;
            for _ in 0..batches {
                if reading.next_batch().await.transpose()?.is_none() {
                    break;
                }
            }
            Ok(reading.bookmark())
        };
        let region = run.name_of(actor.origin);
        let lacks_disks = || *run.without_disks() == Some(actor.origin);
        let lacked_disks = lacks_disks();
        match tokio::time::timeout(run.workload.patience, read).await {
            Ok(Ok(bookmark)) => self.bookmark = bookmark,
            Ok(Err(ReadError::Trimmed { .. })) if run.may_trim => self.bookmark = ReadStart::END,
            Ok(Err(
                ReadError::Unavailable(_)
                | ReadError::EndUnknown(_)
                | ReadError::Bookmark(ContextError::NotYetHere { .. } | ContextError::Unavailable),
            )) => {}
            // A client says so after three pings, and the mistake lasts about as long.
            Ok(Err(ReadError::Outage(Outage::Unfounded))) if lacked_disks || lacks_disks() => {}
            Ok(Err(error)) => run.violation(format!("a read to the end in {region} failed: {error}")),
            Err(_) => run.violation(format!("a read to the end in {region} never got there")),
        }
    }
}
