//! `sennit bench`: drives a cluster with a [`Workload`], measures it, and checks all that comes back.
//!
//! ```text
//! load ──appends──▶ cluster ──entries──▶ readers        each on threads of their own
//!                   ▲     │
//!               faults   monitor                        on the caller's
//! ```
//!
//! They all write to one [`Results`], which can be merged with those of other machines before it
//! is audited and turned into [`Figures`]. `docs/BENCHMARKS.md` is the guide.

mod actor;
mod check;
mod faults;
mod load;
mod monitor;
mod network;
mod progress;
mod readers;
mod recorder;
mod results;
mod run;
mod settings;
mod site;
mod status_check;
mod threads;
pub mod workload;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use faults::Nemesis;
use futures::future::{join, join_all, join3, join4, try_join_all};
use monitor::Monitor;
use results::Count;
pub use results::{Figures, Percentiles, Replay, ReplayCost, Results, Wait};
use run::{Gate, Run, Worker};
use sennit::Client;
use sennit_checker::Event;
pub use settings::{Part, Settings};
use site::Site;
use status_check::StatusCheck;
pub use threads::ThreadLoad;
pub use workload::{BadWorkload, Workload};

use crate::cluster::ClusterError;

/// An append whose outcome is unknown has been finished or aborted within this time.
const SETTLING_TIME: Duration = Duration::from_millis(2_500);

/// The gate opens this early, so that every thread is awake before its first append is due.
const WAKING_TIME: Duration = Duration::from_millis(20);

/// Why a run could not be made. What a run finds wrong is in its [`Figures`] instead.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(transparent)]
    Workload(#[from] BadWorkload),
    #[error("{0}")]
    Usage(String),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("{region} is not ready: {reason}")]
    Unreachable { region: String, reason: String },
    #[error("this part was ready {0:.1?} after the time to start; start every part again, with a later time")]
    Late(Duration),
    #[error("these results are not different parts of one run; give every part the same --start-at")]
    NotOneRun,
    #[error("{path}: {error}")]
    File { path: PathBuf, error: io::Error },
}

impl BenchError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File { path: path.into(), error }
    }
}

/// Makes one run, and shows its progress on stderr. Dropping the future calls the run off.
pub async fn run(settings: Settings) -> Result<Results, BenchError> {
    settings.check()?;
    crate::links::raise_open_file_limit();
    let mut site = Site::prepare(&settings).await?;
    let run = Arc::new(settings.new_run(&site).await?);
    if let Err(error) = conduct(&run, &site, settings.start_at).await {
        site.keep(false);
        return Err(error);
    }
    if let Some(recorder) = &run.recorder {
        eprintln!("finishing the history");
        match recorder.finish()? {
            Some(report) => take_verdict(&run, &report),
            None => {
                run.warn("this history is only a part; run `sennit check` on all the parts together".into())
            }
        }
    }
    let mut results = std::mem::take(&mut *run.results());
    results.generator_peak_rss_bytes = sennit_node::peak_rss_bytes();
    results.series = std::mem::take(&mut run.series.lock().unwrap());
    if results.violations().count > 0 {
        site.keep(run.recorder.is_some());
    }
    Ok(results)
}

async fn conduct(run: &Arc<Run>, site: &Site, start_at: Option<SystemTime>) -> Result<(), BenchError> {
    let monitors = try_join_all(run.origins.iter().map(|origin| Monitor::connect(run, *origin))).await?;
    let clients = try_join_all(run.origins.iter().map(|origin| run.connect(*origin))).await?;
    let status_check = match site.local.clone().filter(|_| run.workload.chaos.is_some()) {
        Some(cluster) => Some(StatusCheck::connect(run, cluster).await?),
        None => None,
    };
    let (gate, mut keeper) = Gate::new();
    let (writers, causes) = load::start(run, &gate);
    let mut readers = readers::start_tails(run, &gate, causes);
    readers.extend(readers::start_extras(run, &gate));
    drop(gate);
    keeper.gather().await?;

    let wait = start_at.map_or(Ok(WAKING_TIME), |at| at.duration_since(SystemTime::now()));
    let wait = wait.map_err(|passed| BenchError::Late(passed.duration()))?;
    run.start.get_or_init(|| Instant::now() + wait);
    // The run's clock reads zero until the start, so an append that is due at zero goes as the gate
    // opens. Any sooner, and another part's readers might not be there yet.
    tokio::time::sleep(wait.saturating_sub(WAKING_TIME)).await;
    sennit_wire::probe(format_args!("S"));
    keeper.open();

    let nemesis = Nemesis::new(run, site.local.clone(), &monitors);
    let watching = join3(
        progress::show(run),
        network::watch(run, site.local.as_deref()),
        join_all(monitors.iter().map(|monitor| monitor.watch(run))),
    );
    let playing = play(run, &nemesis, status_check, &clients, writers, readers);
    tokio::select! {
        _ = join(playing, threads::watch(run, site.local.as_deref())) => Ok(()),
        _ = watching => unreachable!("watching never ends"),
    }
}

/// The load and its faults, and then the steps that show everything arrived.
async fn play(
    run: &Arc<Run>,
    nemesis: &Nemesis<'_>,
    mut status_check: Option<StatusCheck>,
    clients: &[Client],
    writers: Vec<Worker>,
    readers: Vec<Worker>,
) {
    // The servers are asked once more as the last second ends.
    let last_look = run.sleep_until(run.workload.end_us() + 100_000);
    let watch_status = join_all(status_check.iter_mut().map(|check| check.watch(run)));
    let (operator, ..) = join4(nemesis.work(), join_all(writers), last_look, watch_status).await;
    let unknown = run.series.lock().unwrap().0.iter().any(|second| second.count(Count::Unknown) > 0);
    if unknown {
        tokio::time::sleep(SETTLING_TIME).await;
    }
    join_all(clients.iter().map(|client| load::append_last_entries(run, client))).await;
    join_all(readers).await;
    if let Some(operator) = operator {
        operator.finish().await;
    }
    if let Some(check) = &mut status_check {
        check.demand_health(run).await;
    }

    if run.recorder.is_some() {
        // Only tails of every shard in every region can show that the regions have caught up.
        let whole = run.origins.len() == run.cluster.regions.len() && run.part.count == 1;
        let tailed = run.workload.tail.readers > 0 && run.results().violations.count == 0;
        if whole && tailed {
            run.record(|| Event::Settled);
        }
        join_all(readers::start_final_reads(run, tailed && run.part.count == 1)).await;
    }
    nemesis.report_all_crashes();
}

fn take_verdict(run: &Run, report: &sennit_checker::Report) {
    eprintln!("{report}");
    if !report.is_clean() {
        let examples = vec![format!("the history breaks a promise:\n{report}")];
        run.results().violations.merge(check::Violations { count: report.violation_count(), examples });
    }
}
