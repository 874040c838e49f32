//! A cluster under test, with its clients and their history.

mod actor;
mod load;
pub mod recorder;
pub mod s3;
mod shell;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;

pub use actor::{Actor, Begin};
use load::Load;
use recorder::Recorder;
use sennit::{Client, ClientOptions};
use sennit_checker::{Event, Header, HistoryWriter};
use sennit_lab::cluster::{Fault, LocalCluster, Plan};
use sennit_wire::{Lane, Origin, Stamp};
pub use shell::{BINARY, Ran, Running, Shell};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
pub use view::View;

pub const EAST: Origin = Origin(0);
pub const CENTRAL: Origin = Origin(1);
pub const FAR: Origin = Origin(2);

pub const SHARDS: u32 = 24;
pub const LANES: u16 = 6;
pub const EPOCH_LANE: Lane = Lane(LANES);

/// How long anything may take before it counts as stuck. It is no measure of speed.
const PATIENCE: Duration = Duration::from_secs(60);

/// Waits until the machine has room for one more cluster.
pub async fn turn() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 4).clamp(1, 6)))
    });
    TURNS.acquire().await.unwrap()
}

pub async fn patiently<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    patiently(what, poll).await;
}

pub fn all_shards() -> Vec<u32> {
    (0..SHARDS).collect()
}

/// A temporary folder that outlives a failed test.
pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("sennit-test-").unwrap())
    }

    pub fn shell(&self) -> Shell {
        Shell(self.0.path().into())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}", self.0.path().display());
        }
    }
}

pub struct Rig {
    pub cluster: LocalCluster,
    pub recorder: Recorder,
    /// Its commands find the cluster by default.
    pub shell: Shell,
    loads: BTreeMap<Origin, Load>,
    /// One for each region that has not been destroyed, with its number in the history.
    clients: BTreeMap<Origin, (Client, u64)>,
    _scratch: Scratch,
    _turn: SemaphorePermit<'static>,
}

impl Rig {
    pub async fn one_region(adjust: impl FnOnce(&mut Plan)) -> Self {
        Self::three_regions(|plan| {
            plan.regions.truncate(1);
            adjust(plan);
        })
        .await
    }

    /// Returns once every region is whole.
    pub async fn three_regions(adjust: impl FnOnce(&mut Plan)) -> Self {
        let (turn, scratch) = (turn().await, Scratch::new());
        let shell = scratch.shell();
        let mut plan = Plan::new(BINARY, shell.path(".sennit"));
        plan.set("tuning", "repair_after", "1s");
        (plan.shards, plan.lanes, plan.rtt) = (SHARDS, Some(LANES), Duration::from_millis(40));
        plan.node_config.insert("threads".into(), 1.into());
        adjust(&mut plan);
        let cluster = LocalCluster::start(plan).unwrap_or_else(|error| panic!("{error}"));
        let (loads, clients, recorder) = (BTreeMap::new(), BTreeMap::new(), Recorder::new());
        let mut rig = Self { cluster, recorder, shell, loads, clients, _scratch: scratch, _turn: turn };
        for region in rig.cluster.cluster().origins() {
            rig.join(region).await;
        }
        rig
    }

    /// Makes a region one of those that the test watches and checks.
    pub async fn join(&mut self, region: Origin) {
        let client = Client::connect(self.options(region)).await.unwrap();
        self.clients.insert(region, (client, self.recorder.number()));
        self.until_whole(region).await;
    }

    pub fn options(&self, region: Origin) -> ClientOptions {
        let options = ClientOptions::from_file(self.cluster.cluster_file()).unwrap();
        let options = self.cluster.token().into_iter().fold(options, ClientOptions::token);
        options.region(self.name(region)).timeout(PATIENCE)
    }

    pub fn client(&self, region: Origin) -> &Client {
        &self.clients[&region].0
    }

    pub fn actor(&self, region: Origin) -> Actor {
        Actor::new(&self.recorder, self.client(region), self.clients[&region].1, region)
    }

    /// A session on a client of its own.
    pub async fn actor_with(&self, region: Origin, options: ClientOptions) -> Actor {
        Actor::new(&self.recorder, &Client::connect(options).await.unwrap(), self.recorder.number(), region)
    }

    pub fn name(&self, region: Origin) -> String {
        self.cluster.cluster().regions[usize::from(region.0)].name.clone()
    }

    pub fn nodes(&self, region: Origin) -> Vec<String> {
        self.cluster.cluster().regions[usize::from(region.0)]
            .nodes
            .iter()
            .map(|node| node.name.clone())
            .collect()
    }

    /// Loads every shard of every region, and returns once that is under way.
    pub async fn loaded(mut self) -> Self {
        for region in self.regions() {
            self.load(region, all_shards(), self.options(region)).await;
        }
        self.progress().await;
        self
    }

    pub async fn load(&mut self, region: Origin, shards: Vec<u32>, options: ClientOptions) {
        self.unload(region).await;
        let (client, number) = (Client::connect(options).await.unwrap(), self.recorder.number());
        let actor = || Actor::new(&self.recorder, &client, number, region);
        self.loads.insert(region, Load::start(shards, self.recorder.clone(), actor));
    }

    pub async fn unload(&mut self, region: Origin) {
        if let Some(load) = self.loads.remove(&region) {
            patiently("the last appends to end", load.stop()).await;
        }
    }

    /// Waits until every loaded region has shown, by itself, that its writers and readers get on.
    pub async fn progress(&self) {
        let regions = self.loads.iter().map(|(region, load)| async move {
            let before = load.rounds();
            let busy = async || load.rounds().iter().zip(before).all(|(now, before)| *now >= before + 10);
            until(&format!("every writer in {} to go on", self.name(*region)), busy).await;
            self.flows(*region, *region).await;
        });
        futures::future::join_all(regions).await;
    }

    /// Appends to every loaded shard in one region, and waits for the tail of another to get there.
    pub async fn flows(&self, from: Origin, to: Origin) {
        let newest = self.probe(from, self.loads[&to].shards()).await;
        let what = format!("entries from {} to be tailed in {}", self.name(from), self.name(to));
        until(&what, async || self.has_tailed(to, newest)).await;
    }

    /// Appends to each of these shards, and returns the newest stamp.
    pub async fn probe(&self, region: Origin, shards: &[u32]) -> Stamp {
        let lists: Vec<_> = shards.iter().map(|shard| vec![*shard]).collect();
        let results = patiently("appends", self.actor(region).append_all(&lists)).await;
        results.into_iter().map(Result::unwrap).max().unwrap()
    }

    pub fn has_tailed(&self, region: Origin, stamp: Stamp) -> bool {
        self.loads[&region].has_tailed(stamp)
    }

    pub async fn view(&self, region: Origin) -> View {
        View::new(self.client(region).reports().await)
    }

    pub async fn until(&self, region: Origin, what: &str, condition: impl Fn(&View) -> bool) -> View {
        let mut last = None;
        until(what, async || condition(last.insert(self.view(region).await))).await;
        last.unwrap()
    }

    pub async fn until_whole(&self, region: Origin) -> View {
        self.until(region, &format!("{} to be whole", self.name(region)), View::is_whole).await
    }

    pub async fn until_whole_without(&self, region: Origin, node: &str) -> View {
        let replaced = |view: &View| view.is_whole() && !view.holds_a_replica(node);
        self.until(region, &format!("{node} to be replaced"), replaced).await
    }

    /// Applies a fault. The clients go on meanwhile, since they run on other threads.
    pub fn apply(&self, fault: Fault) {
        eprintln!("{fault}");
        let origin = |name| self.cluster.cluster().origin_named(name).unwrap().0;
        if let Fault::Split { from, to, .. } = &fault {
            self.recorder.record(Event::Split { between: [origin(from), origin(to)] });
        }
        self.cluster.apply(&fault).unwrap_or_else(|error| panic!("{error}"));
        if fault == Fault::Heal {
            self.recorder.record(Event::Healed);
        }
    }

    pub fn kill(&self, node: &str) {
        self.apply(Fault::Kill { node: node.into() });
    }

    pub fn restart(&self, node: &str) {
        self.apply(Fault::Restart { node: node.into(), wipe: false });
    }

    pub fn wipe(&self, node: &str) {
        self.apply(Fault::Wipe { node: node.into() });
    }

    pub fn split(&self, from: Origin, to: Origin) {
        self.apply(Fault::Split { from: self.name(from), to: self.name(to), one_way: false });
    }

    /// Kills a region and wipes its disks, with its clients in mid-flight.
    pub fn destroy(&mut self, region: Origin) {
        self.recorder.record(Event::RegionDestroyed { region: region.0 });
        self.nodes(region).iter().for_each(|node| self.kill(node));
        self.nodes(region).iter().for_each(|node| self.wipe(node));
        self.loads.remove(&region);
        self.clients.remove(&region);
    }

    /// Stops the load, lets the regions catch up, replays everything everywhere, and judges it all.
    pub async fn finish(mut self) {
        self.progress().await;
        for region in self.regions() {
            self.unload(region).await;
            self.until_whole(region).await;
        }
        let mut contexts = Vec::new();
        for actor in self.regions().into_iter().map(|region| self.actor(region)) {
            patiently("a replay", actor.replay(&all_shards(), Begin::Oldest)).await.unwrap();
            contexts.push(actor.hand_over());
        }
        for actor in self.regions().into_iter().map(|region| self.actor(region)) {
            for context in &contexts {
                patiently("the regions to catch up", actor.take_over(context)).await.unwrap();
            }
        }
        self.recorder.record(Event::Settled);
        let mut holdings = BTreeSet::new();
        for actor in self.regions().into_iter().map(|region| self.actor(region)) {
            let (stamps, _) =
                patiently("a replay", actor.replay(&all_shards(), Begin::Oldest)).await.unwrap();
            holdings.insert(BTreeSet::from_iter(stamps));
        }
        let converged = holdings.len() == 1 || self.may_trim();
        self.judge();
        assert!(converged, "the regions hold different entries");
    }

    /// Judges the history so far. No client may have had an error, and no node may have crashed.
    pub fn judge(&self) {
        let regions = self.cluster.cluster().regions.into_iter().map(|region| region.name);
        let header = Header { may_trim: self.may_trim(), ..Header::new(regions) };
        let events = self.recorder.take_events();
        let report = sennit_checker::check(&header, &events);
        if !report.is_clean() {
            let mut file = HistoryWriter::create(self.shell.path("history.jsonl"), &header).unwrap();
            events.iter().for_each(|(at, event)| file.record(*at, event).unwrap());
            file.finish().unwrap();
            panic!("{report}");
        }
        eprintln!("{report}");
        assert_eq!(self.recorder.take_errors(), BTreeMap::new(), "clients were given errors");
        for node in self.cluster.nodes() {
            let log = std::fs::read_to_string(&node.log).unwrap();
            assert!(node.exit.is_none_or(|exit| exit.success()) && !log.contains("panicked"), "{node:#?}");
        }
    }

    fn may_trim(&self) -> bool {
        let settings = &self.cluster.plan().settings;
        settings.retain_age.is_some() || settings.retain_bytes.is_some()
    }

    fn regions(&self) -> Vec<Origin> {
        self.clients.keys().copied().collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            // A second panic would abort the process, and lose every test's messages.
            match self.shell.command("status").as_std_mut().output() {
                Ok(status) => eprintln!("{}", String::from_utf8_lossy(&status.stdout)),
                Err(error) => eprintln!("cannot run `sennit status`: {error}"),
            }
            for (error, count) in self.recorder.take_errors() {
                eprintln!("clients were told {count} times: {error}");
            }
        }
    }
}
