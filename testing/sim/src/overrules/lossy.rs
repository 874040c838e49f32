//! Overrules that lose entries: one lane's nodes go back to old disks, from before a split or from the midst of one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit_wire::{AdminCommand, Origin, Stream};

use super::model::{self, Model, SHARDS};
use super::{EAST, count_overrule, overrule_waiting_lanes, pick_lane};
use crate::faults::Growth;
use crate::rng::{RngExt, ms};
use crate::{BucketFault, Process, Shape, Tally, World};

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    let mut random = Rng::with_seed(seed);
    let sizes = [random.pick(&[7, 9]), random.pick(&[1, 3]), 1];
    let mut shape = Shape::of(&sizes, random.u16(1..=3), SHARDS);
    shape.cluster.stagger = random.u16(..shape.cluster.lanes);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (random.bool(), ms(300));
    shape.client.stops_on_rollback = random.bool();
    shape.remote_hop = ms(random.pick(&[3, 25, 75]));
    let regions = random.pick(&[1, 1, 2]);
    *choices = format!("{shape}\nof which {regions} are there at first");

    let mut world = World::with_regions(regions, shape, random.u64(..));
    world.allow_unfired_faults();
    let (model, processes) = Default::default();
    let mut this = Eras { random, growth: Growth::always(seed), world, model, processes, choices, tally };
    this.await_health();
    for era in 0..3 {
        this.processes =
            Vec::from_iter(this.world.regions().into_iter().map(|it| this.world.new_process(it)));
        this.work_for(ms(500));
        match this.random.u8(..3) {
            _ if era != 1 => this.overrule(),
            0 | 1 if this.world.shape.storage.has_bucket => this.restore(),
            0 if regions > 1 => this.lose_region(Origin(1)),
            _ => this.add_region(),
        }
        this.judge();
    }
    this.tally.add_time(&this.world);
}

struct Eras<'a> {
    random: Rng,
    growth: Growth,
    world: World,
    model: Rc<RefCell<Model>>,
    /// One for each region, while the work goes on.
    processes: Vec<Process>,
    choices: &'a mut String,
    tally: &'a mut Tally,
}

impl Eras<'_> {
    fn tell(&mut self, what: String) {
        trace!("{what}");
        self.choices.push_str(&format!("\n{:.3?}: {what}", Duration::from_nanos(self.world.now().0)));
    }

    fn work_for(&mut self, length: Duration) {
        let end = self.world.now() + length;
        while self.world.now() < end {
            let process = &self.processes[self.random.usize(..self.processes.len())];
            self.world.spawn(
                process,
                model::append(process.client().session(), self.model.clone(), self.random.fork()),
            );
            self.world.run_for(self.random.up_to(ms(30)));
        }
    }

    /// What comes next may meet any step of a split.
    fn work_and_grow(&mut self, rarity: u32) {
        self.growth.sometimes(&mut self.world, rarity);
        let length = self.random.up_to(ms(1200));
        self.work_for(length);
    }

    fn end_work(&mut self) {
        self.processes.drain(..).for_each(|process| self.world.kill_client(process.id));
    }

    fn overrule(&mut self) {
        self.work_and_grow(2);
        // The region would stop if another region or its bucket had what it loses.
        let east = Vec::from_iter(self.world.nodes_of(EAST).into_iter().map(crate::Party::Node));
        self.world.drop_messages(move |it| {
            it.shipment().is_some_and(|it| it.stream.origin == EAST) && !east.contains(&it.to)
        });
        self.world.set_bucket_fault(EAST, BucketFault::DOWN);
        self.work_for(ms(100));
        let mut disks = self.world.back_up_region(EAST);
        self.model.borrow_mut().is_at_risk = true;
        self.tell(format!("the disks are copied, with {:?}", self.world.layout().splits()));
        self.work_and_grow(2);

        let lane = pick_lane(&self.world, &mut self.random);
        let members = self.world.replicas(EAST, lane);
        disks.retain(|(node, _)| members.contains(node));
        self.tell(format!("lane {lane}'s {members:?} go back, with {:?}", self.world.layout().splits()));
        self.world.roll_back(&disks);
        self.work_for(ms(1000));
        self.world.run_for(ms(3000));
        self.world.set_bucket_fault(EAST, BucketFault::default());
        self.world.clear_filter();
        let (mut overruled, mut order_at) = (BTreeSet::new(), self.world.now());
        self.world.outwait(|world| {
            if world.now() >= order_at {
                order_at = world.now() + ms(4000);
                overruled.extend(overrule_waiting_lanes(world));
            }
            (!world.status().healthy).then(|| world.status().to_string())
        });
        self.tell(format!("{overruled:?} were overruled"));
        overruled.into_iter().for_each(|lane| count_overrule(&self.world, lane, self.tally));

        // The old clients go on if they can, beside a new one.
        self.processes.push(self.world.new_process(EAST));
        self.model.borrow_mut().is_at_risk = false;
        self.work_and_grow(3);
    }

    fn restore(&mut self) {
        self.work_and_grow(1);
        let source = self.random.pick(&self.world.regions());
        let restored = self.world.restore_cluster(&self.world.bucket().clone(), source);
        let cut = restored.expect("the backup is sound").restore.cut();
        self.tell(format!("region {source}'s bucket is restored to {cut:?}"));
        self.model.borrow_mut().cut(|stamp| stamp.epoch() <= cut[stamp.origin()]);
        self.tally.add_evidence("restores", 1);
    }

    fn add_region(&mut self) {
        self.work_and_grow(1);
        let (old, region) = (self.world.regions(), self.world.add_region());
        self.tell(format!("region {region} is founded"));
        for node in Vec::from_iter(old.into_iter().flat_map(|it| self.world.nodes_of(it))) {
            self.world.introduce_regions(node);
        }
        self.work_and_grow(2);
        self.tally.add_evidence("regions added", 1);
    }

    fn lose_region(&mut self, region: Origin) {
        self.work_and_grow(1);
        self.tell(format!("region {region} is lost"));
        self.end_work();
        self.world.destroy_region(region);
        self.world.outwait(|world| {
            world.order(EAST, AdminCommand::Retire(region));
            (!world.status().healthy).then(|| world.status().to_string())
        });
        self.await_health();
        let epoch_lane = Stream { lane: self.world.layout().epoch_lane(), origin: EAST };
        let head = self.world.replicas(EAST, epoch_lane.lane)[0];
        let last = self.world.server(head).expect("it is healthy").store().tip(epoch_lane).deps[region];
        self.model.borrow_mut().cut(|stamp| stamp.origin() != region || stamp.epoch() <= last);
        self.tally.add_evidence("regions retired", 1);
    }

    /// Until `status` is healthy, nothing lags, and no lane is about to split.
    fn await_health(&mut self) {
        self.world.run_for(ms(2500));
        self.world.outwait(|world| {
            world.repeat_founding();
            let status = world.status();
            let has_settings = world.regions().into_iter().all(|region| world.has_first_settings(region));
            let is_uploaded = status.regions.iter().flat_map(|it| &it.bucket).all(|it| it.lag_ms == 0);
            let has_grown = status.regions.iter().all(|it| it.retired || it.growing.is_none());
            let has_copied = status.lag.iter().all(|it| it.entries == 0);
            (!(status.healthy && has_settings && is_uploaded && has_grown && has_copied))
                .then(|| status.to_string())
        });
    }

    fn judge(&mut self) {
        self.end_work();
        self.await_health();
        let mut surveys = Vec::new();
        for region in self.world.regions() {
            let process = self.world.new_process(region);
            let replays = self.world.block_on(&process, model::survey(process.client().session()));
            surveys.push((
                region,
                replays.unwrap_or_else(|error| panic!("region {region} cannot be read: {error}")),
            ));
            self.world.kill_client(process.id);
        }
        let gaps = self.model.borrow_mut().judge(&surveys);
        self.tally.add_evidence("shards with gaps", gaps);
    }
}
