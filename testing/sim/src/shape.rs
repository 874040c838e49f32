//! The shape of a world: its regions, its settings, and the speed of its hardware.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use sennit_protocol::Tuning;
use sennit_storage::{Options, Placement};
use sennit_wire::{Cluster, ClusterId, NodeId, NodeInfo, Region, RegionSettings};

use crate::Limits;
use crate::rng::{RngExt, ms};

/// A world has one bucket, whatever a region calls it.
pub(crate) const BUCKET_URL: &str = "s3://simulated";

const REGION_NAMES: [&str; 4] = ["east", "central", "far", "south"];

#[derive(Clone, Debug)]
pub struct Shape {
    /// Its nodes must be numbered from zero, without gaps.
    pub cluster: Cluster,
    pub tuning: Tuning,
    /// Its retention and its bucket are given to each region as [settings](Self::settings), and not to its nodes.
    pub storage: Options,
    pub client: sennit::machine::Tuning,
    /// A message inside a region takes from half of this to all of it.
    pub local_hop: Duration,
    pub remote_hop: Duration,
    /// The longest that a healthy disk takes over a job.
    pub disk_job: Duration,
    /// The longest that a process takes to wake. Inputs that arrive meanwhile are one burst.
    pub reaction: Duration,
    pub limits: Limits,
    /// The longest payload.
    pub entry_bytes: usize,
    /// One shard in this many has payloads that compress. The others' do not.
    pub text_shard_in: Option<u64>,
    /// Whether clients trim shards, or give topics a retention of their own.
    pub trims_shards: bool,
    /// Whether the machines' wall clocks begin alike, so that their intervals are in phase.
    pub clocks_agree: bool,
}

impl Shape {
    /// Regions of three nodes with the default settings, and six shards in three lanes.
    pub fn plain(regions: usize) -> Self {
        Self::of(&vec![3; regions], 3, 6)
    }

    /// What the operator gives each region once it is founded.
    pub fn settings(&self) -> RegionSettings {
        let Options { retain_age, retain_bytes, has_bucket, .. } = self.storage;
        let bucket = has_bucket.then(|| BUCKET_URL.into());
        let mut settings = RegionSettings { retain_bytes, bucket, ..RegionSettings::default() };
        settings.set_retain_age(retain_age);
        settings
    }

    /// What a node's own file says.
    pub(crate) fn node_storage(&self) -> Options {
        Options { retain_age: None, retain_bytes: None, has_bucket: false, ..self.storage.clone() }
    }

    /// Regions of these sizes, with the default settings.
    pub fn of(region_sizes: &[u16], lanes: u16, shards: u32) -> Self {
        let mut ids = (0..).map(NodeId);
        let mut region = |(name, size): (&str, &u16)| {
            let node = |(number, id)| {
                let name = format!("{name}-{number}");
                NodeInfo { id, address: format!("{name}:1"), name, ..NodeInfo::default() }
            };
            Region { name: name.into(), nodes: (1..=*size).zip(&mut ids).map(node).collect() }
        };
        let regions = REGION_NAMES.into_iter().zip(region_sizes).map(&mut region).collect();
        Self {
            cluster: Cluster {
                id: ClusterId(1),
                shards,
                lanes,
                stagger: 0,
                max_entry_bytes: 1 << 20,
                authority: None,
                kafka: Default::default(),
                regions,
            },
            tuning: Tuning::default(),
            storage: Options { reserve_bytes: 256 << 10, ..Options::default() },
            client: sennit::machine::Tuning::default(),
            local_hop: Duration::from_micros(200),
            remote_hop: ms(75),
            disk_job: ms(1),
            reaction: Duration::from_micros(50),
            limits: Limits::default(),
            entry_bytes: 64,
            text_shard_in: None,
            trims_shards: false,
            clocks_agree: false,
        }
    }

    /// Small limits are the likely ones, so that a short run meets them.
    pub fn random(random: &mut Rng) -> Self {
        let regions = random.pick(&[1, 1, 1, 1, 1, 1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4]);
        let is_odd = random.one_in(10);
        let sizes: &[u16] = if is_odd { &[1, 2, 3, 5, 8] } else { &[3, 3, 3, 3, 4, 4, 5, 6] };
        let sizes: Vec<_> = (0..regions).map(|_| random.pick(sizes)).collect();
        let lanes = random.pick(&[1, 2, 2, 2, 3, 3, if is_odd { 8 } else { 4 }]);
        let mut shape = Self::of(&sizes, lanes, u32::from(lanes) + random.u32(..6));

        let zones = random.pick(&[0, 0, 2, 3]);
        for node in
            shape.cluster.regions.iter_mut().flat_map(|region| &mut region.nodes).filter(|_| zones > 0)
        {
            node.zone = format!("zone-{}", random.u8(..zones));
        }
        let (replicas, min_replicas) = match is_odd {
            true => random.pick(&[(1, 1), (2, 1), (3, 1), (3, 2), (5, 3)]),
            false => random.pick(&[(3, 2), (3, 2), (3, 2), (3, 2), (3, 2), (3, 3), (2, 2), (4, 2)]),
        };
        shape.tuning = Tuning {
            replicas,
            min_replicas,
            relay_above_bytes_per_s: random.pick(&[0, 20_000, 8 << 20]),
            epoch: ms(random.pick(&[2, 10, 10, 40, 100, 100])),
            round: Duration::from_micros(random.pick(&[0, 4000, 4000, 20_000])),
            failure_timeout: ms(random.pick(&[100, 200, 400, 400])),
            remembered: random.pick(&[1, 3, 16, 1 << 16, 1 << 16]),
            unsynced_copy_bytes: random.pick(&[1, 2000, 2 << 20]),
            ..Tuning::default()
        };
        shape.tuning.remembered_producers = shape.tuning.remembered;
        shape.storage.segment_bytes = random.pick(&[16 << 10, 64 << 10, 256 << 10, 1 << 20]);
        shape.storage.cache_bytes = random.pick(&[0, 4 << 10, 64 << 10, 64 << 20, 64 << 20]);
        if shape.storage.segment_bytes == 256 << 10 {
            shape.storage.placement = Placement::ByChecksum;
        }
        match random.u8(..8) {
            0 => {
                shape.storage.retain_bytes = Some(random.pick(&[128 << 10, 512 << 10]));
                // A split fills this with entries that retention may not drop.
                shape.storage.max_bytes = random.bool().then_some(1 << 20);
            }
            1 => shape.storage.retain_age = Some(ms(random.pick(&[400, 2000]))),
            _ => {}
        }
        shape.client = sennit::machine::Tuning {
            timeout: ms(random.pick(&[700, 3000, 30_000])),
            resend_after: ms(random.pick(&[20, 400, 400])),
            batches_in_flight: random.pick(&[1, 2, 8]),
            batch_bytes: random.pick(&[1, 200, 256 << 10]),
            reader_bytes: random.pick(&[1, 4 << 10, 64 << 20]),
            page_bytes: random.pick(&[100, 512 << 10]),
            ..shape.client
        };
        shape.local_hop = Duration::from_micros(random.pick(&[100, 500, 3000]));
        shape.remote_hop = ms(random.pick(&[3, 25, 75, 75]));
        shape.disk_job = Duration::from_micros(random.pick(&[300, 2000, 10_000]));
        shape.reaction = Duration::from_micros(random.pick(&[20, 300, 2000]));
        shape.entry_bytes = random.pick(&[8, 64, 900, 3000]);
        // From a copy of the generator, so that each seed has the faults that it had before there was compaction.
        shape.storage.compact_after = Some(ms(random.clone().pick(&[100, 100, 500, 20_000])));
        shape.text_shard_in = Some(random.clone().u64(..) % 3 + 1);
        shape
    }

    /// False if a node copies only one record for each sync of a slow disk. That is fewer than can be
    /// written.
    pub fn copies_keep_up(&self) -> bool {
        self.tuning.unsynced_copy_bytes > 1 || self.disk_job < ms(10)
    }

    /// False too if a reader fetches only a few records for each round trip.
    pub fn keeps_up(&self) -> bool {
        self.copies_keep_up() && self.client.reader_bytes.min(self.client.page_bytes) >= 64 << 10
    }

    pub fn may_trim(&self) -> bool {
        self.storage.retain_age.is_some() || self.storage.retain_bytes.is_some() || self.trims_shards
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            cluster,
            tuning,
            storage,
            client,
            local_hop,
            remote_hop,
            disk_job,
            reaction,
            limits,
            entry_bytes,
            text_shard_in,
            trims_shards,
            clocks_agree: _,
        } = self;
        let sizes: Vec<_> = cluster.regions.iter().map(|region| region.nodes.len()).collect();
        writeln!(f, "regions of {sizes:?} nodes, {} shards in {} lanes", cluster.shards, cluster.lanes)?;
        writeln!(f, "servers: {tuning:?}\nstorage: {storage:?}\nclients: {client:?}")?;
        if *limits != Limits::default() {
            writeln!(f, "{limits:?}")?;
        }
        write!(f, "hops {local_hop:?} and {remote_hop:?}, disks {disk_job:?}, waking {reaction:?}, ")?;
        if let Some(shards) = text_shard_in {
            write!(f, "text on one shard in {shards}, ")?;
        }
        write!(f, "entries up to {entry_bytes} bytes{}", if *trims_shards { ", with trims" } else { "" })
    }
}
