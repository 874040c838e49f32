//! What must be the same on several nodes: a region's settings, and what the nodes' own files say.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use sennit_wire::{NodeFile, RegionSettings, Report};
use serde::Serialize;

use super::region::RegionReports;
use super::{FILE_DIFFERS, UNLEARNED};

/// What a region keeps, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SettingsStatus {
    /// How many times they have been set.
    pub revision: u64,
    pub retain_age_ms: Option<u64>,
    pub retain_bytes: Option<u64>,
    pub bucket: Option<String>,
}

impl SettingsStatus {
    pub fn new(settings: &RegionSettings, region: &str) -> Self {
        let RegionSettings { revision, retain_age_ms, retain_bytes, .. } = *settings;
        Self { revision, retain_age_ms, retain_bytes, bucket: settings.bucket_in(region) }
    }
}

impl fmt::Display for SettingsStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let age =
            self.retain_age_ms.map(|ms| humantime::format_duration(Duration::from_millis(ms)).to_string());
        let values = [age, self.retain_bytes.map(exact_size), self.bucket.clone()];
        let [age, bytes, bucket] = values.map(|value| value.unwrap_or("none".into()));
        write!(f, "retain-age {age}, retain-bytes {bytes}, bucket {bucket}")
    }
}

/// In the largest unit that divides it, so that it can be given to `sennit admin set` as it is.
fn exact_size(bytes: u64) -> String {
    let units = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")];
    let (shift, unit) =
        units.into_iter().find(|(shift, _)| bytes.trailing_zeros() >= *shift).unwrap_or((0, ""));
    format!("{}{unit}", bytes >> shift)
}

/// A region that has never been given settings, where another has some. Its founding was cut short.
pub(super) fn unset_regions(regions: &[&RegionReports]) -> Vec<String> {
    let has_some = |it: &RegionSettings| !it.is_like(&RegionSettings::default());
    let Some(peer) = regions.iter().find(|region| region.settings().is_some_and(has_some)) else {
        return Vec::new();
    };
    let unset = regions.iter().filter(|region| region.settings().is_some_and(|it| it.revision == 0));
    let describe = |region: &&RegionReports| {
        format!(
            "{} has never been given settings, and {} has some; run `sennit admin found` again, or `sennit admin set`",
            region.name, peer.name
        )
    };
    unset.map(describe).collect()
}

/// Each node that goes on with its earlier tokens or certificate.
pub(super) fn refused_files(regions: &[&RegionReports]) -> Vec<String> {
    let nodes = regions.iter().flat_map(|region| region.members());
    Vec::from_iter(nodes.flat_map(|(node, report)| {
        let describe = move |file| {
            format!("{node} has refused its new {file}, and goes on with the old; its log says why")
        };
        let unread =
            report.has_unread_files.then(|| format!("{node}{UNLEARNED}its new tokens or certificate"));
        report.refused_files.iter().map(describe).chain(unread)
    }))
}

/// Each port that has lately refused a connection. Any one token can cause that, so it leaves the cluster healthy.
pub(super) fn full_ports(regions: &[&RegionReports]) -> Vec<String> {
    let nodes = regions.iter().flat_map(|region| region.members());
    Vec::from_iter(nodes.flat_map(|(node, report)| {
        report.full_pools.iter().map(move |pool| {
            format!(
                "{node} has refused new clients in the last minute, since its pool `{pool}` is full; see its limit on \
                 open files, or add nodes"
            )
        })
    }))
}

/// Each node whose files say something else than most of those that they must agree with.
pub(super) fn differing_files(regions: &[&RegionReports]) -> Vec<String> {
    let everyone: Vec<_> = regions.iter().flat_map(|region| region.members()).collect();
    let mut problems =
        [NodeFile::Tokens, NodeFile::Cluster].map(|file| differences(file, &everyone)).concat();
    for region in regions {
        problems.extend(differences(NodeFile::Config, &region.members().collect::<Vec<_>>()));
    }
    problems
}

fn differences(file: NodeFile, nodes: &[(&str, &Report)]) -> Vec<String> {
    let settings = nodes.iter().flat_map(|(_, report)| &report.files).filter(|it| it.file == file);
    let names: BTreeSet<_> = settings.map(|setting| &setting.name).collect();
    // A newer program may have settings that an older one lacks.
    let is_upgrading = nodes.iter().any(|(_, report)| report.max_version != nodes[0].1.max_version);
    let mut problems = Vec::new();
    for name in names {
        let mut by_value = BTreeMap::<_, Vec<_>>::new();
        for (node, report) in nodes {
            let given = report.files.iter().find(|it| it.file == file && it.name == *name);
            if given.is_some() || !is_upgrading {
                by_value.entry(given.map_or("not set", |it| &it.value)).or_default().push(*node);
            }
        }
        let Some((usual, most)) = by_value.iter().max_by_key(|(_, nodes)| nodes.len()) else { continue };
        let file = match file {
            NodeFile::Config => "node.toml",
            NodeFile::Cluster => "cluster.toml",
            NodeFile::Tokens => "tokens.toml",
        };
        for (value, nodes) in by_value.iter().filter(|(value, _)| *value != usual) {
            problems.extend(nodes.iter().map(|node| {
                format!("{node}'s {file}{FILE_DIFFERS}{}'s in {name}: {value}, against {usual}", most[0])
            }));
        }
    }
    problems
}
