//! Atomic appends when their clients and their lanes die, and what a cluster does with nothing to do.

use std::time::Duration;

use rustix::process::Signal;
use sennit::Until;
use sennit_checker::{Event, Outcome};
use sennit_wire::Lane;
use tokio::io::AsyncWriteExt;

use crate::rig::recorder::{digest, opaque, payload};
use crate::rig::{Begin, EAST, LANES, Rig, Running, all_shards, until};

/// A `sennit append` process, with more atomic appends in flight than it has had answers to.
struct Doomed {
    process: Running,
    number: u64,
    ids: Vec<u64>,
}

impl Doomed {
    async fn start(rig: &Rig, shards: [u32; 3]) -> Self {
        let process =
            rig.shell.spawn(&format!("append --json --shard {},{},{}", shards[0], shards[1], shards[2]));
        let mut doomed = Self { process, number: rig.recorder.number(), ids: Vec::new() };
        for lines in [1, 400] {
            let text: String = (0..lines).map(|_| doomed.begin(rig, shards) + "\n").collect();
            doomed.process.child.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
            assert!(doomed.hear(rig).await);
        }
        doomed
    }

    fn begin(&mut self, rig: &Rig, shards: [u32; 3]) -> String {
        let id = rig.recorder.number();
        let data = payload(id, 100);
        self.ids.push(id);
        rig.recorder.record(Event::AppendBegun {
            id,
            session: self.number,
            client: self.number,
            region: EAST.0,
            shards: shards.iter().map(|shard| u64::from(*shard)).collect(),
            digest: digest(data.as_bytes()),
            keyed: false,
            writer: None,
        });
        data
    }

    /// Records the next acknowledgement, if there is one.
    async fn hear(&mut self, rig: &Rig) -> bool {
        let Some(line) = self.process.line().await else { return false };
        let Ok(line) = serde_json::from_str::<serde_json::Value>(&line) else { return false };
        let id = self.ids[line["line"].as_u64().unwrap() as usize - 1];
        let outcome = Outcome::Acknowledged(opaque(line["stamp"].as_str().unwrap().parse().unwrap()));
        rig.recorder.record(Event::AppendEnded { id, session: self.number, outcome });
        true
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn clients_that_die_or_freeze_in_mid_append_block_nobody() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let mut frozen = Vec::new();
    for round in 0..4 {
        let mut killed = Doomed::start(&rig, [0, 1 + round, 11]).await;
        killed.process.signal(Signal::KILL);
        rig.recorder.record(Event::ClientDied { client: killed.number });
        while killed.hear(&rig).await {}

        let paused = Doomed::start(&rig, [0, 2 + round, 13]).await;
        paused.process.signal(Signal::STOP);
        rig.recorder.record(Event::ClientPaused { client: paused.number });
        frozen.push(paused);
        rig.progress().await;
    }
    // Two wake to find that the heads have changed. The other two never do.
    rig.restart(&rig.until_whole(EAST).await.replicas(Lane(0))[0]);
    for mut woken in frozen.drain(..2) {
        rig.recorder.record(Event::ClientResumed { client: woken.number });
        woken.process.signal(Signal::CONT);
        drop(woken.process.child.stdin.take());
        while woken.hear(&rig).await {}
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_lane_down_for_good_the_others_go_on() {
    // With one replica, a lane is lost with its node.
    let mut rig = Rig::one_region(|plan| {
        plan.nodes = usize::from(LANES) + 1;
        plan.set("tuning", "replicas", 1);
        plan.set("tuning", "min_replicas", 1);
    })
    .await;
    let view = rig.until_whole(EAST).await;
    let victim = view.replicas(Lane(0));
    let lane_of = |shard: u32| Lane(shard as u16 % LANES);
    let living: Vec<u32> =
        all_shards().into_iter().filter(|shard| view.replicas(lane_of(*shard)) != victim).collect();
    let (entangled, free) = living.split_at(2);
    rig.load(EAST, free.into(), rig.options(EAST)).await;
    rig.progress().await;

    // Many writers, so that both lanes are deciding some of these appends when one of them dies.
    let mut writers = tokio::task::JoinSet::new();
    for number in 0..8 {
        let (actor, shards) = (rig.actor_with(EAST, rig.options(EAST)).await, [0, entangled[number % 2]]);
        writers.spawn(async move { while actor.append(&shards).await.is_ok() {} });
    }
    rig.progress().await;
    rig.kill(&victim[0]);
    rig.progress().await;

    // An open slot holds back only its shard's readers, and status names that shard.
    rig.probe(EAST, entangled).await;
    for shard in entangled {
        let actor = rig.actor(EAST);
        let sent = actor.submit(&[*shard]).await;
        let mut tail = actor.read(&[*shard], Begin::Oldest, Until::Forever).await.unwrap();
        let named = until("status to name the shard", async || {
            let status = rig.shell.run("status --json").await.stdout;
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            status["held_shards"].as_array().unwrap().iter().any(|held| held["shard"] == *shard)
        });
        let ids = [sent.id];
        tokio::select! {
            () = tail.until_given(&ids) => {}
            () = named => {}
        }
    }
    rig.unload(EAST).await;
    rig.actor(EAST).replay(free, Begin::Oldest).await.unwrap();
    rig.judge();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn an_idle_cluster_writes_nothing_even_while_it_is_read() {
    let mut rig = Rig::three_regions(|plan| plan.nodes = 3).await.loaded().await;
    let regions: Vec<_> = rig.cluster.cluster().origins().collect();
    let mut tails = tokio::task::JoinSet::new();
    for region in &regions {
        rig.unload(*region).await;
        let mut tail = rig.actor(*region).read(&all_shards(), Begin::End, Until::Forever).await.unwrap();
        tails.spawn(async move { while tail.next().await.unwrap().is_some() {} });
    }
    let written_bytes = async || {
        let mut total = 0;
        for region in &regions {
            total += rig.view(*region).await.reports().map(|report| report.disk.written_bytes).sum::<u64>();
        }
        total
    };
    until("three seconds without a write", async || {
        let before = written_bytes().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        written_bytes().await == before
    })
    .await;
    rig.finish().await;
}
