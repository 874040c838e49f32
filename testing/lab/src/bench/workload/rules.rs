//! What makes a workload one that can be run.

use std::time::Duration;

use sennit_wire::{Cluster, MAX_ATOMIC_SHARDS};

use super::{BadWorkload, Contention, FaultKind, ReaderKind, Recipe, Target, Workload};
use crate::bench::check::MIN_PAYLOAD_BYTES;

fn require(holds: bool, rule: &str) -> Result<(), BadWorkload> {
    if holds { Ok(()) } else { Err(BadWorkload(rule.into())) }
}

impl Workload {
    pub fn check(&self) -> Result<(), BadWorkload> {
        let whole_seconds = self.warm_up.subsec_nanos() == 0 && self.duration.subsec_nanos() == 0;
        require(whole_seconds, "warm_up and duration must be whole seconds")?;
        let fits = !self.duration.is_zero() && self.warm_up.saturating_add(self.duration).as_secs() <= 86_400;
        require(fits, "a run must last from a second to a day")?;
        self.check_load()?;
        self.check_faults()?;
        require((1..=64).contains(&self.tail.copies), "tail.copies must be from 1 to 64")?;
        require(self.tail.readers <= 256, "tail.readers must be at most 256")?;
        require(
            self.read_then_write.is_none() || self.tail.readers > 0,
            "read_then_write needs tail.readers",
        )?;
        let contends =
            |it: &Contention| (1..=10_000).contains(&it.clients) && it.shards.len() <= MAX_ATOMIC_SHARDS;
        require(
            self.contention.as_ref().is_none_or(contends),
            "contention takes 1 to 10,000 clients, and at most 16 shards",
        )?;
        let reads = self.reader.iter().all(|reader| reader.rate.is_none_or(|rate| rate >= 1.0));
        require(reads, "a reader's rate must be at least 1")?;
        for reader in &self.reader {
            require((1..=100_000).contains(&reader.count), "a reader's count must be from 1 to 100,000")?;
            require(
                (1..=reader.count.min(1000)).contains(&reader.clients.unwrap_or(reader.count)),
                "a reader's clients must be from 1 to its count, and at most 1000",
            )?;
            require(
                !reader.every_region || reader.region.is_none(),
                "a reader takes region or every_region, not both",
            )?;
            require(
                reader.pause.is_none_or(|it| it.at < it.until),
                "a reader's pause must end after it begins",
            )?;
            require(reader.width != Some(0), "a reader's width must be at least 1")?;
            require(
                reader.kind != ReaderKind::Poll || reader.rate.is_some(),
                "a reader that polls needs a rate",
            )?;
        }
        self.check_names(&self.cluster.regions, self.cluster.shards)
    }

    /// Checks what the workload names against the cluster that it is to run on.
    pub fn check_against(&self, cluster: &Cluster) -> Result<(), BadWorkload> {
        let regions: Vec<String> = cluster.regions.iter().map(|region| region.name.clone()).collect();
        self.check_names(&regions, cluster.shards)?;
        let fits = self.load.payloads.iter().all(|payload| payload.bytes <= cluster.max_entry_bytes as usize);
        require(fits, &format!("the cluster takes no payload over {} bytes", cluster.max_entry_bytes))?;
        self.fault.iter().try_for_each(|spec| match &spec.node {
            Some(Target::Named(name)) => require(
                cluster.nodes().any(|(_, node)| node.name == *name),
                &format!("there is no node {name}"),
            ),
            _ => Ok(()),
        })
    }

    fn check_load(&self) -> Result<(), BadWorkload> {
        let load = &self.load;
        let mut amounts = [load.rate, load.zipf]
            .into_iter()
            .chain(load.shares.values().copied())
            .chain(load.curve.iter().map(|point| point.factor))
            .chain(self.burst.iter().map(|burst| burst.factor))
            .chain(self.hot_spot.iter().map(|hot_spot| hot_spot.rate))
            .chain(self.read_then_write.iter().map(|reactions| reactions.rate));
        require(
            amounts.all(|amount| (0.0..=1e9).contains(&amount)),
            "rates and factors must be from 0 to 1e9",
        )?;
        let abroad_share = self.read_then_write.as_ref().map_or(0.0, |reactions| reactions.abroad_share);
        let shares = [load.atomic_share, abroad_share].iter().all(|share| (0.0..=1.0).contains(share));
        require(shares, "atomic_share and abroad_share must be from 0 to 1")?;
        let widths = load.atomic_shards.iter().all(|width| (2..=MAX_ATOMIC_SHARDS).contains(width));
        require(widths && !load.atomic_shards.is_empty(), "atomic_shards must list widths from 2 to 16")?;
        let sizes =
            load.payloads.iter().all(|payload| payload.bytes >= MIN_PAYLOAD_BYTES && payload.share > 0.0);
        let rule =
            format!("payloads must list sizes of at least {MIN_PAYLOAD_BYTES} bytes, with shares above 0");
        require(sizes && !load.payloads.is_empty(), &rule)?;
        require(
            load.connections.max(load.clients.unwrap_or(0)) <= 100_000,
            "there are too many connections",
        )?;
        require(
            load.curve.is_sorted_by_key(|point| point.at),
            "the curve's points must be in order of time",
        )?;
        require(load.step >= Duration::from_micros(10), "step must be at least 10us")?;
        let mut periods = (self.burst.iter().map(|burst| burst.every))
            .chain(self.fault.iter().map(|spec| spec.every))
            .chain([load.skew_moves_every])
            .flatten();
        require(
            periods.all(|period| period.as_millis() >= 100),
            "nothing may repeat more often than every 100ms",
        )
    }

    fn check_faults(&self) -> Result<(), BadWorkload> {
        for spec in &self.fault {
            let (kind, at) = (spec.fault, spec.at);
            let needs = if kind.needs_node() { "needs a" } else { "takes no" };
            require(kind.needs_node() == spec.node.is_some(), &format!("the fault at {at:?} {needs} node"))?;
            let plain = spec.from.is_none() && !spec.one_way;
            require(plain || kind == FaultKind::Split, "only a split takes `from` and `one_way`")?;
            require(
                !spec.own_region_only || kind == FaultKind::Isolate,
                "only isolate takes `own_region_only`",
            )?;
            let plain = spec.sync_delay.is_none() && spec.mb_per_s.is_none();
            require(
                plain || kind == FaultKind::SlowDisk,
                "only slow_disk takes `sync_delay` and `mb_per_s`",
            )?;
            require(spec.every.is_none() || spec.lasts.is_some(), "a fault with `every` needs `lasts`")?;
        }
        let Some(chaos) = &self.chaos else { return Ok(()) };
        require(self.fault.is_empty(), "chaos cannot keep within the promises beside a timeline of faults")?;
        require(self.cluster.nodes >= 3, "chaos needs at least three nodes in a region")?;
        let rots = chaos.faults.contains(&FaultKind::Corrupt);
        require(
            chaos.recipes.is_empty() || !rots,
            "chaos cannot keep within the promises with recipes and `corrupt`",
        )?;
        let has_witness = self.cluster.regions.len() > 1;
        require(
            has_witness || !chaos.recipes.contains(&Recipe::RestoreRegion),
            "restore_region needs two regions",
        )?;
        require(!chaos.faults.is_empty(), "chaos.faults must list some")
    }

    fn check_names(&self, regions: &[String], shards: u32) -> Result<(), BadWorkload> {
        let named = (self.load.curve.iter().map(|point| &point.region))
            .chain(self.burst.iter().map(|burst| &burst.region))
            .chain(self.hot_spot.iter().map(|hot_spot| &hot_spot.region))
            .chain(self.greedy.iter().map(|greedy| &greedy.region))
            .chain(self.reader.iter().map(|reader| &reader.region))
            .chain(self.fault.iter().flat_map(|spec| [&spec.region, &spec.from]));
        for name in named.flatten().chain(self.load.shares.keys()) {
            let complaint = format!("there is no region {name}; the regions are {}", regions.join(", "));
            require(regions.contains(name), &complaint)?;
        }
        let loaded = regions.iter().any(|region| self.load.shares.get(region) != Some(&0.0));
        require(loaded, "there must be a region with a share of the load")?;

        require(
            self.load.atomic_includes.is_none_or(|it| it.0 < shards.into()),
            "atomic_includes names no shard",
        )?;
        let complaint =
            format!("a list of shards must ascend, and name some from 0 to {}", shards.max(1) - 1);
        let listed = self.reader.iter().filter_map(|reader| reader.shards.as_ref());
        let listed = listed.chain(self.contention.iter().map(|contention| &contention.shards));
        for list in listed.chain(self.hot_spot.iter().map(|hot_spot| &hot_spot.shards)) {
            require(
                list.is_sorted_by(|a, b| a < b) && list.last().is_some_and(|last| last.0 < shards.into()),
                &complaint,
            )?;
        }
        self.fault.iter().try_for_each(|spec| match spec.node {
            Some(Target::Head(shard) | Target::Follower(shard)) => {
                require(shard.0 < shards.into(), &format!("there is no shard {shard}"))
            }
            _ => Ok(()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shipped_workload_is_sound() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/workloads");
        let files = ["", "targets", "drills", "../scenes", "../scenes/fleets"]
            .map(|it| std::fs::read_dir(format!("{folder}/{it}")).unwrap());
        let paths = files.into_iter().flatten().map(|file| file.unwrap().path());
        let paths: Vec<_> = paths
            .filter(|path| path.extension() == Some("toml".as_ref()) && !path.ends_with("pass.toml"))
            .collect();
        assert!(paths.iter().any(|path| path.ends_with("kestrel.toml")));
        paths.iter().for_each(|path| drop(Workload::from_file(path).unwrap()));
    }

    #[test]
    fn the_guides_example_is_sound() {
        let guide = include_str!("../../../../../docs/reference/workloads.md");
        Workload::parse(guide.split("```").find_map(|block| block.strip_prefix("toml")).unwrap()).unwrap();
    }

    #[test]
    fn a_mistake_is_named() {
        for (text, complaint) in [
            ("[load]\nrates = 1", "unknown field `rates`"),
            ("[load]\nrate = -1", "from 0 to"),
            ("[load]\npayloads = [{ bytes = 8 }]", "at least 36 bytes"),
            ("[greedy]\nregion = 'moon'", "no region moon"),
            ("[[hot_spot]]\nshards = [400]\nrate = 1", "from 0 to 399"),
            ("[[fault]]\nfault = 'kill'\nat = '1s'", "needs a node"),
            ("[[fault]]\nfault = 'kill'\nat = '1s'\nnode = 'the boss'", "controller leader"),
        ] {
            let error = Workload::parse(text).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
