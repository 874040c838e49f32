//! The status for people: a few lines for each region, and then whatever is wrong.

use std::fmt;

use super::{BucketStatus, NodeStatus, RegionStatus, Status};

/// One dead node can trouble every lane, and the first few lines tell the story.
pub(super) const MAX_LINES: usize = 12;

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.regions.iter().try_for_each(|region| self.write_region(f, region))?;
        if !self.lag.is_empty() {
            writeln!(f, "lag")?;
            let pairs: Vec<_> = self.lag.iter().map(|lag| format!("{} to {}", lag.from, lag.to)).collect();
            let width = pairs.iter().map(String::len).max().unwrap_or_default();
            for (pair, lag) in pairs.iter().zip(&self.lag) {
                let age = match (lag.estimated, lag.lag_ms) {
                    (true, 0) => "unknown".into(),
                    (true, lag_ms) => format!("~{lag_ms} ms"),
                    (false, lag_ms) => format!("{lag_ms} ms"),
                };
                write!(f, "  {pair:width$}  {age:>9}  {:>9} entries", lag.entries)?;
                lag.cause.iter().try_for_each(|cause| write!(f, "  {cause}"))?;
                writeln!(f)?;
            }
            writeln!(f)?;
        }
        if !self.topics.is_empty() {
            let shown = self.topics.iter().take(MAX_LINES).map(|it| format!("{} ({})", it.name, it.shards));
            let more = if self.topics.len() > MAX_LINES { ", and more; see `sennit topic list`" } else { "" };
            writeln!(f, "topics, with their shards\n  {}{more}\n", shown.collect::<Vec<_>>().join(", "))?;
        }
        if !self.groups.is_empty() {
            writeln!(f, "groups")?;
            self.groups.iter().take(MAX_LINES).try_for_each(|group| writeln!(f, "  {group}"))?;
            let more =
                if self.groups.len() > MAX_LINES { "  and more; see `sennit group list`\n" } else { "" };
            writeln!(f, "{more}")?;
        }
        self.erasure.iter().try_for_each(|erasure| writeln!(f, "{erasure}\n"))?;
        write!(f, "{}", if self.healthy { "healthy" } else { "not healthy" })?;
        for lines in [&self.problems, &self.warnings] {
            lines.iter().take(MAX_LINES).try_for_each(|line| write!(f, "\n  {line}"))?;
            if lines.len() > MAX_LINES {
                write!(f, "\n  and {} more; --json lists them all", lines.len() - MAX_LINES)?;
            }
        }
        Ok(())
    }
}

impl Status {
    fn write_region(&self, f: &mut fmt::Formatter<'_>, region: &RegionStatus) -> fmt::Result {
        if region.retired {
            return writeln!(f, "{}: retired\n", region.name);
        }
        let lanes = || self.lanes.iter().chain(&self.epoch_lanes).filter(|lane| lane.region == region.name);
        let serving = lanes().filter(|lane| lane.waiting.is_none() && !region.rolled_back).count();
        let data_lanes = || lanes().filter(|lane| !lane.shards.is_empty());
        let local: u64 = data_lanes().map(|lane| lane.entries).sum();
        let entries = local + data_lanes().map(|lane| lane.remote_entries).sum::<u64>();
        write!(
            f,
            "{}: {serving} of {} lanes serving, {entries} entries ({local} appended here), ",
            region.name,
            lanes().count()
        )?;
        match &region.leader {
            _ if region.rolled_back => writeln!(f, "STOPPED: it has lost entries")?,
            Some(leader) => writeln!(f, "controller led by {leader}")?,
            None if !region.founded => writeln!(f, "not founded")?,
            None => writeln!(f, "no controller")?,
        }
        region.settings.iter().try_for_each(|settings| writeln!(f, "  settings: {settings}"))?;
        if !region.trimmed.is_empty() {
            let parts: Vec<_> = region
                .trimmed
                .iter()
                .map(|(from, entries)| format!("{entries} entries from {from}"))
                .collect();
            writeln!(f, "  trimmed: the oldest {}", parts.join(", "))?;
        }
        if let Some(BucketStatus { lag_ms, errors, scrub_age_ms, has_accepted_loss }) = region.bucket {
            let lag = match (lag_ms, has_accepted_loss) {
                (0, false) => "has everything".into(),
                (0, true) => "lacks only the accepted losses".into(),
                _ => format!("{lag_ms} ms behind"),
            };
            let scrub = match scrub_age_ms {
                Some(age_ms) => format!("every object read in the last {} s", age_ms.div_ceil(1000)),
                None => "not yet scrubbed whole".into(),
            };
            writeln!(f, "  bucket: {lag}, {errors} errors, {scrub}")?;
        }
        let width = self.nodes.iter().map(|node| node.name.len()).max().unwrap_or_default();
        for node in self.nodes.iter().filter(|node| node.region == region.name) {
            writeln!(f, "  {:width$}  {}  {}", node.name, node.address, condition(node))?;
        }
        writeln!(f)
    }
}

fn condition(node: &NodeStatus) -> String {
    if !node.up {
        let down = if node.excluded { "DOWN, excluded" } else { "DOWN" };
        return if node.forgotten { "forgotten" } else { down }.into();
    }
    let (used_mib, free_mib) = (node.disk_used_bytes >> 20, node.disk_free_bytes >> 20);
    let notes =
        [(node.draining, ", draining"), (node.forgotten, ", forgotten"), (node.disk_full, ", DISK FULL")];
    let notes: String = notes.iter().filter(|(applies, _)| *applies).map(|(_, note)| *note).collect();
    let weight = match node.weight > 1.0 {
        true => format!(", has been late and gets {:.0}% of a share", 100.0 / node.weight),
        false => String::new(),
    };
    format!(
        "up, heads {} of its {} lanes, {used_mib} MiB used, {free_mib} MiB free{weight}{notes}",
        node.heads, node.replicas
    )
}
