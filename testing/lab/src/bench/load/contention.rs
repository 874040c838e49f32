//! Many clients read, check and append under one tag. Each winner must have read the one before.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use sennit::{Client, ReadError, Until};
use sennit_wire::{Shard, Stamp};

use super::author::Author;
use crate::bench::actor::{Actor, ReadStart};
use crate::bench::readers::excuse;
use crate::bench::results::Wait;
use crate::bench::run::{Gate, Run, Worker};

struct Contest<'run> {
    run: &'run Run,
    shards: &'run [Shard],
    /// Each acknowledged entry's stamp, and how far its writer had read.
    winners: RefCell<Vec<(Stamp, Stamp)>>,
    last_win_us: Cell<u64>,
}

pub fn start(run: &Arc<Run>, gate: &Gate) -> Option<Worker> {
    let (contention, gate) = (run.workload.contention.clone()?, gate.clone());
    let origin = run.cluster.origins().next().filter(|origin| run.leads(*origin))?;
    Some(run.spawn("contenders", async move |run| {
        let connecting = stream::repeat(origin).take(contention.clients).map(|origin| run.connect(origin));
        let Some(clients): Option<Vec<Client>> = gate.pass(connecting.buffered(32).try_collect().await).await
        else {
            return;
        };
        run.sleep_until(0).await;
        let (winners, last_win_us) = Default::default();
        let contest = Contest { run, shards: &contention.shards, winners, last_win_us };
        join_all(clients.iter().map(|client| contest.contend(client))).await;
        contest.judge();
    }))
}

impl Contest<'_> {
    async fn contend(&self, client: &Client) {
        let (run, mut read_start) = (self.run, ReadStart::END);
        let (actor, mut author) = (Actor::new(run, client), Author::new(run, client.origin()));
        while run.is_loading() {
            read_start = match self.read_on(&actor, read_start.clone()).await {
                Ok(further) => further,
                Err(ReadError::Unavailable(_) | ReadError::EndUnknown(_)) => continue,
                Err(error) if excuse(run, "a contender", &error) => {
                    read_start = ReadStart::END;
                    continue;
                }
                Err(_) => return,
            };
            let bookmark = read_start.bookmark().expect("a reader leaves a bookmark");
            let draft = author.draft(self.shards, run.workload.load.payloads[0].bytes, None);
            if let Ok(stamp) = author.append_unless_changed(&actor, draft, bookmark).await {
                let since = bookmark.delivered[actor.origin].max(bookmark.began[actor.origin]);
                self.winners.borrow_mut().push((stamp, since));
                author.meter.record(Wait::ContendedGap, self.last_win_us.replace(run.now_us()), run.now_us());
            }
        }
    }

    async fn read_on(&self, actor: &Actor, read_start: ReadStart) -> Result<ReadStart, ReadError> {
        let mut reading = actor.read(self.run, self.shards, read_start, Until::End).await?;
        while reading.next_batch().await.transpose()?.is_some() {}
        Ok(reading.bookmark())
    }

    fn judge(self) {
        let mut winners = self.winners.into_inner();
        winners.sort_unstable();
        for pair in winners.windows(2).filter(|pair| pair[1].1 < pair[0].0) {
            let ((rival, _), (stamp, since)) = (pair[0], pair[1]);
            self.run.violation(format!("entry {stamp} was guarded since {since}, but {rival} has its tag"));
        }
        if winners.is_empty() {
            self.run.violation("no contender ever won".to_owned());
        }
    }
}
