//! Promise 9 after a node's fault. One seed in sixteen runs this in a second world, after its usual work.
//!
//! The usual faults overlap, so [their check](crate::check::flow) stops timing at the first that strikes a node. Here each
//! split has one, in any region, at any moment from before the cut until just after the heal. No entry is excused.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Start, Until};
use sennit_wire::{NodeId, Origin, Refusal, Time};

use crate::rng::{RngExt, ms};
use crate::{AppendId, Death, ReaderId, SessionId, Shape, World};

/// Both count from the heal, or from the fault if that is later.
const FLOW_WITHIN: Duration = ms(1000);
const ALL_WITHIN: Duration = ms(5000);

const APPEND_EVERY: Duration = ms(20);
const SPLITS: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill(Death),
    Pause,
    FullDisk,
}

struct Lag {
    reader: Origin,
    origin: Origin,
    delivered: usize,
}

pub struct Heals {
    random: Rng,
    world: World,
    /// A writer and a reader of every shard, in each region.
    clients: Vec<(Origin, SessionId, ReaderId)>,
    appends: Vec<(Origin, AppendId, Time)>,
    fault: Option<(Time, NodeId, Fault)>,
    /// The region in which this split's fault fills a disk.
    full_region: Option<Origin>,
}

impl Heals {
    pub fn is_in(seed: u64) -> bool {
        seed % 16 == 9
    }

    /// Returns how many heals it timed.
    pub fn run(seed: u64, choices: &mut String, delays: &mut Vec<String>) -> u64 {
        let mut random = Rng::with_seed(seed.rotate_left(24));
        let sizes = Vec::from_iter((0..random.usize(2..=3)).map(|_| random.pick(&[3, 4, 4, 5])));
        let lanes = random.pick(&[1, 2, 4, 8]);
        let mut shape = Shape::of(&sizes, lanes, lanes.into());
        shape.remote_hop = ms(random.pick(&[3, 25, 75, 75]));
        choices.push_str(&format!("\nand then heals in {shape}"));

        let mut world = World::new(shape, random.u64(..));
        world.allow_unfired_faults();
        world.await_health();
        let shards = Vec::from_iter(0..lanes.into());
        let clients = Vec::from_iter(world.regions().into_iter().map(|region| {
            let (writing, reading) = (world.new_session(region), world.new_session(region));
            (region, writing, world.read(reading, &shards, Start::Oldest, Until::Forever))
        }));
        let mut this = Self { random, world, clients, appends: Vec::new(), fault: None, full_region: None };
        for _ in 0..SPLITS {
            delays.extend(this.split_and_heal());
        }
        this.world.finish_with_delays(delays);
        SPLITS as u64
    }

    /// Returns its story if the first entries were late. A backlog that is late is no mere delay, and panics.
    fn split_and_heal(&mut self) -> Option<String> {
        use Fault::*;
        let (random, world) = (&mut self.random, &self.world);
        let (region, node) = (random.pick(&world.regions()), random.pick(&Vec::from_iter(world.all_nodes())));
        let fault = random.pick(&[
            Kill(Death::Crash),
            Kill(Death::SilentCrash),
            Kill(Death::PowerLoss),
            Pause,
            FullDisk,
        ]);
        let (cut_at, length) = (world.now() + ms(1000), ms(random.u64(200..3000)));
        let heal_at = cut_at + length;
        let fault_at = match random.u8(..3) {
            0 => heal_at,
            1 => cut_at + (length - ms(200)) + random.up_to(ms(500)),
            _ => world.now() + random.up_to(ms(1000) + length),
        };
        self.full_region = matches!(fault, FullDisk).then(|| world.region_of(node));
        self.fault = Some((fault_at, node, fault));
        self.load_until(cut_at);
        self.world.isolate(region);
        self.load_until(heal_at);
        self.world.mend_all();

        let story = format!(
            "region {region} healed at {heal_at:?} after {length:?}, and n{node} had {fault:?} at {fault_at:?}"
        );
        trace!("{story}");
        let (since, mut delay) = (heal_at.max(fault_at), None);
        loop {
            self.load_until(self.world.now() + APPEND_EVERY);
            let waited = self.world.now() - since;
            let Some(lag) = self.lags(cut_at..heal_at).into_iter().min_by_key(|it| it.delivered) else {
                if self.fault.is_none() {
                    break;
                }
                continue;
            };
            let Lag { reader, origin, delivered } = lag;
            let late = format!(
                "a heal was late: region {reader} has only {delivered} entries of {origin} after {waited:?}; {story}"
            );
            assert!(waited <= ALL_WITHIN, "{late}");
            if delivered == 0 && waited > FLOW_WITHIN {
                delay = Some(late);
            }
        }
        match fault {
            Kill(_) => self.world.start(node),
            Pause => self.world.resume(node),
            FullDisk => self.world.fill_disk(node, None),
        }
        self.world.await_health();
        delay
    }

    fn load_until(&mut self, end: Time) {
        while self.world.now() < end {
            for (region, session, _) in &self.clients {
                let shard = self.random.u32(..self.world.cluster.shards);
                self.appends.push((*region, self.world.append(*session, &[shard]), self.world.now()));
            }
            let next = end.min(self.world.now() + APPEND_EVERY);
            if let Some((at, node, fault)) = self.fault.take_if(|(at, ..)| *at <= next) {
                self.world.run_for(at - self.world.now());
                match fault {
                    Fault::Kill(death) => self.world.kill(node, death),
                    Fault::Pause => self.world.pause(node, 4 * ALL_WITHIN),
                    Fault::FullDisk => self.world.fill_disk(node, Some(0)),
                }
            }
            self.world.run_for(next - self.world.now());
        }
    }

    /// A head whose disk has just filled may refuse an append, which is then no entry. Any other append is owed.
    fn is_refused(&self, origin: Origin, append: AppendId) -> bool {
        self.full_region == Some(origin) && self.world.result(append) == Some(Err(Refusal::DiskFull.into()))
    }

    /// The readers that lack some of another region's appends of that time.
    fn lags(&self, during: Range<Time>) -> Vec<Lag> {
        let mut lags = Vec::new();
        for &(reader, _, id) in &self.clients {
            let seen = BTreeSet::from_iter(&self.world.reading(id).delivered);
            for &(origin, ..) in self.clients.iter().filter(|(origin, ..)| *origin != reader) {
                let appends = || {
                    self.appends.iter().filter(|(from, append, at)| {
                        *from == origin && during.contains(at) && !self.is_refused(origin, *append)
                    })
                };
                let delivered = appends().filter(|(_, append, _)| seen.contains(append)).count();
                if delivered < appends().count() {
                    lags.push(Lag { reader, origin, delivered });
                }
            }
        }
        lags
    }
}
