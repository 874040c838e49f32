//! What to run, on which cluster, and which share of it falls to this process.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Mutex;
use std::time::SystemTime;

use sennit::{ClientOptions, ConnectError};
use sennit_checker::{Header, Retention};
use sennit_wire::Origin;

use super::check::{Tag, mix};
use super::recorder::Recorder;
use super::results::{Heading, Results};
use super::run::Run;
use super::site::Site;
use super::{BenchError, Workload};

/// How far apart the clocks of a run's machines are taken to be, when their histories are checked.
const CLOCK_UNCERTAINTY_NS: u64 = 50_000_000;

#[derive(Clone, Debug)]
pub struct Settings {
    /// What to call the run.
    pub name: String,
    pub workload: Workload,
    /// The `sennit` program, to run nodes with.
    pub binary: PathBuf,
    /// The file or URL of a cluster to use, in place of the one that the workload describes.
    pub cluster: Option<PathBuf>,
    pub token: Option<String>,
    /// The only region to work in. With `start_at`, other processes must see to all the others.
    pub region: Option<String>,
    pub part: Part,
    /// When the warm-up begins. Every process of one run has the same.
    pub start_at: Option<SystemTime>,
    pub history: Option<PathBuf>,
}

/// One of several equal shares of a region's work. It is written from `1/N` to `N/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(super) index: u8,
    pub(super) count: u8,
}

impl Default for Part {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(number, count)| (number.parse(), count.parse())) {
            Some((Ok(number @ 1..), Ok(count))) if number <= count => Ok(Self { index: number - 1, count }),
            _ => Err("a part looks like 2/3, of at most 255"),
        }
    }
}

impl Settings {
    pub(super) fn check(&self) -> Result<(), BenchError> {
        if self.cluster.is_none() && (self.region.is_some() || self.part.count > 1) {
            return Err(BenchError::Usage(
                "--region and --part share out the work on a --cluster; name one".into(),
            ));
        }
        if self.part.count > 1 && self.start_at.is_none() {
            return Err(BenchError::Usage("--part needs --start-at, the same for every part".into()));
        }
        Ok(self.workload.check()?)
    }

    pub(super) async fn new_run(&self, site: &Site) -> Result<Run, BenchError> {
        let usage = |error: ConnectError| BenchError::Usage(error.to_string());
        let (workload, path) = (self.workload.clone(), &site.cluster_file);
        let options = ClientOptions::from_file_or_url(path).map_err(usage)?;
        let token = site.local.as_ref().map_or_else(|| self.token.clone(), |local| local.token());
        let options = token.into_iter().fold(options, ClientOptions::token);
        let options =
            self.region.iter().fold(options, ClientOptions::region).discover().await.map_err(usage)?;
        let options = options.tune(|tuning| {
            tuning.batches_in_flight = workload.load.batches_in_flight.unwrap_or(tuning.batches_in_flight);
            tuning.linger = workload.load.linger.unwrap_or(tuning.linger);
            tuning.batch_bytes = workload.load.batch_bytes.unwrap_or(tuning.batch_bytes);
        });
        let cluster = options.cluster().expect("the cluster has been discovered").clone();
        workload.check_against(&cluster)?;

        let unknown = |name| BenchError::Usage(format!("{} has no region {name}", path.display()));
        let origins: Vec<Origin> = match &self.region {
            Some(name) => vec![cluster.origin_named(name).ok_or_else(|| unknown(name))?],
            None => cluster.origins().collect(),
        };
        let writing = cluster.origins().filter(|origin| self.start_at.is_some() || origins.contains(origin));
        let writers: Vec<_> =
            writing.flat_map(|origin| (0..self.part.count).map(move |part| (origin, part))).collect();
        let began = self.start_at.unwrap_or_else(SystemTime::now).duration_since(SystemTime::UNIX_EPOCH);
        let heading = Heading {
            name: self.name.clone(),
            tag: Tag::new(mix(began.unwrap_or_default().as_nanos() as u64) as u32, workload.load.filler),
            seed: workload.seed,
            warm_up_s: workload.warm_up.as_secs() as usize,
            duration_s: workload.duration.as_secs() as usize,
            flat_out: workload.load.flat_out,
            regions: cluster.regions.iter().map(|region| region.name.clone()).collect(),
            writers: writers.clone(),
        };

        let may_trim = site.local.is_none() || workload.cluster.trims();
        let alone = writers.len() == origins.len();
        let streams = cluster.regions.len() * cluster.layout().all_lanes().count();
        let header = Header {
            may_trim,
            retention: if site.local.is_some() { workload.retention(streams) } else { Retention::default() },
            bounds: workload.bounds,
            clock_uncertainty_ns: if alone { 0 } else { CLOCK_UNCERTAINTY_NS },
            ..Header::new(&heading.regions)
        };
        let first_name = (u64::from(origins[0].0) << 8 | u64::from(self.part.index)) << 40;
        let always = workload.chaos.is_some() || workload.roaming.is_some();
        let history = self.history.clone().or_else(|| always.then(|| site.folder().join("history.jsonl")));
        let recorder = history.map(|path| Recorder::create(&path, header, alone, first_name)).transpose()?;

        let (tag, parts) = (heading.tag, origins.iter().map(|origin| (*origin, self.part.index)).collect());
        let (series, start, sources_made, without_disks) = Default::default();
        let (part, results) = (self.part, Mutex::new(Results { heading, parts, ..Results::default() }));
        Ok(Run {
            workload,
            cluster,
            options,
            origins,
            part,
            writers,
            tag,
            may_trim,
            recorder,
            series,
            results,
            start,
            sources_made,
            without_disks,
        })
    }
}
