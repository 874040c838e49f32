//! Holds `sennit status` to the truth during a chaos run. The truth is what the operating system says of
//! the nodes' processes, and what a reader in each region is given.
//!
//! ```text
//! each round:   processes ─▶ Status::gather ─▶ processes ─▶ in every region, read all shards to the end
//! ```
//!
//! A read to the end gives all that was readable when it began. So an entry that its own region gave in an
//! earlier round, and that another lacks after this one, was missing when the status was taken. And what a
//! region gave in an earlier round was not. Those two facts bound the lag from below and from above.
//!
//! Lag also counts [bookkeeping](super::bookkeeping), which no reader is given. That alone is learnt from nodes' reports.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use sennit::status::Lag;
use sennit::{Bookmark, Client, ReadError, Start, Status, Until};
use sennit_wire::{Epoch, EpochVector, Lane, Origin};
use tokio::time::{sleep, timeout};

use super::BenchError;
use super::bookkeeping::Bookkeeping;
use super::run::Run;
use crate::cluster::LocalCluster;

const ROUND_EVERY: Duration = Duration::from_millis(250);
/// A region that is down holds up a round for no longer than this, for its reports and again for its read.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// Lag may be off by this much, and too large by a twentieth besides. It covers the time from an entry's
/// writing, which is what lag counts from, to its commit, which is all that a reader can see.
const TOLERANCE: Duration = Duration::from_millis(500);
/// If status is healthy for this long on end, then every lane must have taken some of the load.
const STEADY_FOR: Duration = Duration::from_secs(3);

pub(super) struct StatusCheck {
    cluster: Arc<LocalCluster>,
    /// All three are indexed by origin.
    clients: Vec<Client>,
    regions: Vec<RegionReader>,
    bookkeeping: Vec<Bookkeeping>,
    healthy_since: Option<Instant>,
    healthy_verdicts: u64,
    /// How many lags were bounded from below by more than the tolerance.
    long_lags: u64,
    /// The pairs of regions and the lanes that a lie has been reported about, so that each is told once.
    reported: BTreeSet<String>,
}

/// What one region's reads to the end have given.
struct RegionReader {
    origin: Origin,
    bookmark: Option<Bookmark>,
    /// The newest epoch of each origin that an entry has come from.
    newest: EpochVector,
    /// When each lane last gave a local entry.
    lanes_heard: Vec<Instant>,
    /// Each read that reached the end.
    reads: Vec<FinishedRead>,
}

struct FinishedRead {
    began: Instant,
    ended: Instant,
    newest_local: Epoch,
}

impl RegionReader {
    /// Returns whether it reached the end.
    async fn catch_up(&mut self, client: &Client) -> bool {
        let (began, layout) = (Instant::now(), client.cluster().layout());
        let read = async {
            let start = self.bookmark.clone().map_or(Start::Oldest, Start::Bookmark);
            let mut reader = client.session().read(0..layout.shards, start, Until::End).await?;
            while let Some(entries) = reader.next_batch().await {
                for entry in entries? {
                    let origin = entry.origin();
                    self.newest[origin] = self.newest[origin].max(entry.stamp.epoch());
                    if origin == self.origin {
                        // An added lane counts for the founding lane that it came from.
                        let lane = layout.founding_ancestor(entry.stamp.lane());
                        self.lanes_heard[usize::from(lane.0)] = Instant::now();
                    }
                }
                self.bookmark = Some(reader.bookmark());
            }
            Ok::<_, ReadError>(())
        };
        match timeout(ANSWER_TIMEOUT, read).await {
            Ok(Ok(())) => {
                let newest_local = self.newest[self.origin];
                self.reads.push(FinishedRead { began, ended: Instant::now(), newest_local });
                return true;
            }
            Ok(Err(ReadError::Trimmed { .. })) => self.bookmark = None,
            Ok(Err(_)) | Err(_) => {}
        }
        false
    }

    /// A time by which some local entry after `epoch` had surely been committed.
    fn surely_written_by(&self, epoch: Epoch) -> Option<Instant> {
        self.reads.iter().find(|read| read.newest_local > epoch).map(|read| read.ended)
    }

    /// A time at which no local entry after `epoch` had been committed yet.
    fn surely_unwritten_at(&self, epoch: Epoch) -> Option<Instant> {
        self.reads.iter().rfind(|read| read.newest_local <= epoch).map(|read| read.began)
    }
}

impl StatusCheck {
    pub async fn connect(run: &Run, cluster: Arc<LocalCluster>) -> Result<Self, BenchError> {
        let connect = async |origin| {
            let options = run.options.clone().region(run.name_of(origin)).timeout(ANSWER_TIMEOUT);
            Client::connect(options).await.map_err(|error| run.unreachable(origin, error))
        };
        let reader = |origin| RegionReader {
            origin,
            bookmark: None,
            newest: EpochVector::default(),
            lanes_heard: vec![Instant::now(); run.cluster.lanes.into()],
            reads: Vec::new(),
        };
        Ok(Self {
            cluster,
            clients: try_join_all(run.cluster.origins().map(connect)).await?,
            regions: run.cluster.origins().map(reader).collect(),
            bookkeeping: run.cluster.origins().map(|_| Bookkeeping::default()).collect(),
            healthy_since: None,
            healthy_verdicts: 0,
            long_lags: 0,
            reported: BTreeSet::new(),
        })
    }

    /// Judges the status over and over, for as long as there is load.
    pub async fn watch(&mut self, run: &Run) {
        run.sleep_until(0).await;
        while run.is_loading() {
            tokio::join!(self.judge_round(run), sleep(ROUND_EVERY));
        }
    }

    /// To be called once every fault has been undone.
    pub async fn demand_health(&mut self, run: &Run) {
        let deadline = Instant::now() + run.workload.patience;
        loop {
            let status = self.judge_round(run).await;
            if status.healthy && status.lag.iter().all(|lag| lag.lag_ms == 0) {
                break;
            } else if Instant::now() > deadline {
                return run.violation(format!("status did not become healthy and free of lag:\n{status}"));
            }
            sleep(ROUND_EVERY).await;
        }
        let Self { healthy_verdicts, long_lags, .. } = self;
        eprintln!("status was checked: {healthy_verdicts} verdicts of healthy, {long_lags} long lags");
    }

    /// The nodes whose processes are dead or frozen.
    fn stopped_nodes(&self) -> BTreeSet<String> {
        let stopped = self.cluster.nodes().into_iter().filter(|node| node.pid.is_none() || node.paused);
        stopped.map(|node| node.name).collect()
    }

    async fn judge_round(&mut self, run: &Run) -> Status {
        let had: Vec<_> = self.regions.iter().map(|region| region.newest).collect();
        let admitted: Vec<_> = self.bookkeeping.iter().map(|it| it.admitted).collect();
        let (stopped_before, asked) = (self.stopped_nodes(), Instant::now());
        let gather = async {
            let status = Status::gather(&self.clients).await;
            (status, Instant::now(), &stopped_before & &self.stopped_nodes())
        };
        let looks = join_all(self.clients.iter().map(Client::reports));
        let ((status, answered, stopped), looks) = tokio::join!(gather, looks);
        for ((bookkeeping, client), reports) in self.bookkeeping.iter_mut().zip(&self.clients).zip(looks) {
            let lane = client.cluster().layout().epoch_lane();
            let replicas = reports.iter().flat_map(|(_, report)| report).flat_map(|it| &it.replicas);
            bookkeeping.record(asked, replicas.filter(|it| it.lane == lane));
        }
        let reads =
            self.regions.iter_mut().zip(&self.clients).map(|(region, client)| region.catch_up(client));
        let has_ended = join_all(reads).await;

        let mut lies = Vec::new();
        for lag in status.lag.iter().filter(|lag| !lag.estimated) {
            let [from, to] =
                [&lag.from, &lag.to].map(|name| run.cluster.origin_named(name).expect("a region"));
            let (origin, to) = (&self.regions[usize::from(from.0)], usize::from(to.0));
            let written = origin.surely_written_by(self.regions[to].newest[from]).filter(|_| has_ended[to]);
            let least = written.map_or(Duration::ZERO, |by| asked.saturating_duration_since(by));
            let unwritten = self.bookkeeping[usize::from(from.0)].surely_unwritten_at(
                admitted[to][from].max(had[to][from]),
                origin.surely_unwritten_at(had[to][from]),
            );
            let most = unwritten.map(|at| answered.saturating_duration_since(at));
            self.long_lags += u64::from(least > TOLERANCE);
            let subject = format!("{} to {}", lag.from, lag.to);
            lies.extend(judge_lag(&status, lag, least, most).map(|lie| (subject, lie)));
        }
        self.healthy_since = status.healthy.then(|| self.healthy_since.unwrap_or(answered));
        if let Some(since) = self.healthy_since {
            self.healthy_verdicts += 1;
            lies.extend(judge_nodes(run, &status, &stopped));
            let is_steady = asked.saturating_duration_since(since) >= STEADY_FOR && run.is_loading();
            for region in self.regions.iter().filter(|it| is_steady && has_ended[usize::from(it.origin.0)]) {
                for (lane, heard) in (0..).map(Lane).zip(&region.lanes_heard) {
                    if asked.saturating_duration_since(*heard) >= STEADY_FOR {
                        let subject = format!("{}'s lane {lane}", run.name_of(region.origin));
                        lies.push((
                            subject,
                            format!("it is healthy, and took no appends for {STEADY_FOR:?}"),
                        ));
                    }
                }
            }
        }
        for (subject, lie) in lies.into_iter().filter(|(subject, _)| self.reported.insert(subject.clone())) {
            run.violation(format!("status is wrong about {subject}: {lie}\n{status}"));
        }
        status
    }
}

/// The true age of the oldest missing entry or bookkeeping is from `least` to `most`.
fn judge_lag(status: &Status, lag: &Lag, least: Duration, most: Option<Duration>) -> Option<String> {
    let told = Duration::from_millis(lag.lag_ms);
    if told + TOLERANCE < least {
        Some(format!("it shows a lag of {told:?}, and an entry has been missing for {least:?}"))
    } else if let Some(most) = most.filter(|most| told > (*most + TOLERANCE).mul_f64(1.05)) {
        Some(format!("it shows a lag of {told:?}, and nothing that is missing is older than {most:?}"))
    } else if status.healthy && least > Status::MAX_HEALTHY_LAG + TOLERANCE {
        Some(format!("it is healthy, and an entry has been missing for {least:?}"))
    } else {
        None
    }
}

/// For a status that says healthy. `stopped` were down for all the time that it took.
fn judge_nodes(run: &Run, status: &Status, stopped: &BTreeSet<String>) -> Vec<(String, String)> {
    let members = || status.nodes.iter().filter(|node| !node.forgotten);
    let down = members().filter(|node| stopped.contains(&node.name));
    let down = down.map(|node| (node.name.clone(), "it is healthy, and the node is not running".into()));
    let tuning = run.workload.cluster.node.get("tuning");
    let replicas = tuning.and_then(|tuning| tuning.get("replicas")?.as_integer()).unwrap_or(3) as usize;
    let short = status.lanes.iter().chain(&status.epoch_lanes).filter_map(|lane| {
        let running = BTreeSet::from_iter(lane.replicas.iter().filter(|node| !stopped.contains(*node))).len();
        let wanted = replicas.min(members().filter(|node| node.region == lane.region).count());
        let lie = || format!("it is healthy, and the lane has {running} running replicas");
        (running < wanted).then(|| (format!("{}'s lane {}", lane.region, lane.lane), lie()))
    });
    down.chain(short).collect()
}
