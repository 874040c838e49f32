//! `sennit bench`: runs a workload, or merges the results of one that ran on several machines.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use clap::Args;
use sennit_lab::bench::{self, BenchError, Part, Results, Settings, Workload};

use crate::exit::{self, Exit};
use crate::target::Target;

/// How long deleting the nodes' data may take after Ctrl-C.
const CLEAN_UP_TIME: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Bench {
    /// The workload file. Its cluster is started, unless --cluster names one
    #[arg(required_unless_present = "merge", conflicts_with = "merge")]
    workload: Option<PathBuf>,
    /// Run for this long after the warm-up, as `30` or `10m`
    #[arg(long, value_name = "TIME", value_parser = duration)]
    duration: Option<Duration>,
    /// Appends a second, over all regions and parts
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// Use this seed in place of the file's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep the nodes' data in a new folder inside this one
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Do only this share of each region's work
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// Begin at this time, as Unix seconds or `2030-01-31T12:00:00Z`. Give every part the same
    #[arg(long, value_name = "TIME", value_parser = moment)]
    start_at: Option<SystemTime>,
    /// Save the results, for --merge
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Run nothing: combine and check the results that --out saved
    #[arg(long, value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
    /// Record all that clients send and get, and check it against every promise
    #[arg(long, value_name = "FILE", conflicts_with = "merge")]
    history: Option<PathBuf>,
    /// Write a page with plots
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
    /// Write a picture of the throughput and the p99 in each second
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
}

impl Bench {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let results = match &self.workload {
            Some(path) => tokio::select! {
                () = exit::interruption(CLEAN_UP_TIME, exit::FAILED)? => bail!("interrupted"),
                results = bench::run(self.settings(path, target)?) => results.map_err(classify)?,
            },
            None => {
                let mut parts = self.merge.iter().map(|path| Results::load(path));
                let first = parts.next().context("there is nothing to merge")??;
                parts.try_fold(first, |all, part| all.merge(part?))?
            }
        };
        let figures = results.figures(); sennit::probe::dump();
        if self.json {
            figures.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        }
        let text = if self.json { serde_json::to_string(&figures)? } else { figures.to_string() };
        writeln!(io::stdout(), "{text}")?;
        self.out.iter().try_for_each(|path| results.save(path))?;
        self.report.iter().try_for_each(|path| write(path, results.report(&figures)))?;
        self.plot.iter().try_for_each(|path| write(path, results.picture()))?;
        ensure!(figures.violations == 0, "the run found {} violations", figures.violations);
        Ok(())
    }

    fn settings(&self, path: &Path, target: &Target) -> anyhow::Result<Settings> {
        let mut workload = Workload::from_file(path).map_err(Exit::usage)?;
        workload.duration = self.duration.unwrap_or(workload.duration);
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.cluster.dir = self.dir.clone().or(workload.cluster.dir);
        self.rate.inspect(|rate| workload.set_rate(*rate));
        Ok(Settings {
            name: path.file_stem().unwrap_or_default().to_string_lossy().into(),
            workload,
            binary: std::env::current_exe()?,
            cluster: target.cluster.clone(),
            token: target.token.clone(),
            region: target.region.clone(),
            part: self.part,
            start_at: self.start_at,
            history: self.history.clone(),
        })
    }
}

fn write(path: &Path, text: String) -> anyhow::Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

fn classify(error: BenchError) -> anyhow::Error {
    match error {
        BenchError::Workload(_) | BenchError::Usage(_) => Exit::usage(error),
        _ => error.into(),
    }
}

fn duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

fn moment(text: &str) -> Result<SystemTime, humantime::TimestampError> {
    let unix = |seconds: u32| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into());
    text.parse().map(unix).or_else(|_| humantime::parse_rfc3339_weak(text))
}
