//! `sennit status`: nodes, lanes, and the lag between regions.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Args;
use sennit::{Client, ConnectError};
use tokio::time::sleep;

use crate::progress::{Progress, describe_wait};
use crate::target::Target;

pub const POLL_EVERY: Duration = Duration::from_millis(100);

/// How long a lane may take to move before it counts against the cluster's health.
const MOVE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
#[command(after_help = "It covers every region, and exits with 0 only if all are healthy.")]
pub struct Status {
    /// Wait up to this long for the cluster to be healthy
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait: Option<Duration>,
    /// Wait up to this long for the nodes to check a slow bucket [default: 2]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    bucket_wait: Option<Duration>,
    #[command(flatten)]
    excuses: Excuses,
    /// Print it all as one JSON object
    #[arg(long)]
    json: bool,
}

/// What a rolling restart need not wait for, since it is the cure.
#[derive(Args, Clone, Copy, Default)]
pub struct Excuses {
    /// Call the cluster healthy even if full disks make it refuse appends
    #[arg(long)]
    excuse_full_disks: bool,
    /// Call the cluster healthy even if the nodes' files differ, as they do during a rolling restart
    #[arg(long)]
    excuse_differing_files: bool,
}

impl Status {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let status =
            wait_for_health(target, self.wait.unwrap_or_default(), self.bucket_wait, self.excuses).await?;
        let text = if self.json { serde_json::to_string(&status)? } else { status.to_string() };
        // The exit status is an answer too, even for a reader that has stopped listening.
        let _ = writeln!(io::stdout(), "{text}");
        if let Some(advice) =
            crate::grow::advice_for(target.cluster()?.layout(), &status).filter(|_| !self.json)
        {
            let _ = writeln!(io::stderr(), "{advice}");
        }
        if !status.nodes.iter().any(|node| node.up) {
            explain_silence(target).await?;
        }
        ensure!(status.healthy, "the cluster is not healthy");
        Ok(())
    }
}

/// Returns the first healthy status, or else the last one.
pub async fn wait_for_health(
    target: &Target,
    wait: Duration,
    bucket_wait: Option<Duration>,
    excuses: Excuses,
) -> anyhow::Result<sennit::Status> {
    let (start, mut progress) = (Instant::now(), Progress::start());
    // A `dev` that was started a moment ago may not have written the file, or begun to listen.
    while start.elapsed() < wait && target.is_absent() {
        progress.report("waiting for the cluster to start".into());
        sleep(POLL_EVERY).await;
    }
    target.any_origin()?;
    let (clients, mut first_answered) = (target.start_all()?, None);
    let bucket_wait = bucket_wait.unwrap_or(sennit::Status::CHECK_TIMEOUT);
    loop {
        let mut status = sennit::Status::gather_checked(&clients, bucket_wait).await;
        // A slow bucket must not use up the time that a lane has to move.
        let looked = first_answered.get_or_insert_with(Instant::now).elapsed();
        if excuses.excuse_differing_files {
            status.excuse_differing_files();
        }
        if excuses.excuse_full_disks {
            status.excuse_full_disks();
        }
        #[cfg(feature = "testing")]
        if let Some(region) = region_being_founded(target) {
            status.problems.push(format!("`sennit dev` has yet to give {region} its settings"));
            status.healthy = false;
        }
        let is_moving = status.may_be_moving_lanes() && looked < MOVE_TIMEOUT;
        if status.healthy || (start.elapsed() >= wait && !is_moving) {
            status.gather_topics(&clients).await;
            status.gather_groups(&clients).await;
            return Ok(status);
        }
        progress.report(describe_wait(&status));
        sleep(POLL_EVERY).await;
    }
}

/// A region of `dev`'s serves a moment before it has its settings, and its nodes cannot know that any will follow.
#[cfg(feature = "testing")]
fn region_being_founded(target: &Target) -> Option<String> {
    let file = target.file().ok()?;
    let (folder, regions) = (file.parent()?, target.cluster().ok()?.regions);
    regions
        .into_iter()
        .map(|it| it.name)
        .find(|name| sennit_lab::cluster::unfounded_marker(folder, name).exists())
}

/// Nodes that turn us away look the same as dead ones, so ask whether that is what happened.
async fn explain_silence(target: &Target) -> anyhow::Result<()> {
    let options = target.options(target.any_origin()?)?;
    match Client::connect(options.connect_timeout(Duration::from_millis(500))).await {
        Err(error @ (ConnectError::Rejected { .. } | ConnectError::Untrusted { .. })) => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let bare = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    bare.or_else(|| sennit_wire::parse_duration(text).ok()).ok_or("give a number of seconds, such as 30")
}
