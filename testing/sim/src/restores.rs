//! O12, O13 and S4: snapshots and groups across restores. One seed in sixteen runs this in a second world.
//!
//! Each region appends orders, and keeps a state machine of them that trims behind its snapshots. One runs a group that
//! bills them. The bucket is copied in mid-work, while some lanes' uploads lag and regions are split. After the restore,
//! every region's state must be that of exactly the orders inside the cut, and the group must bill each of those once.
//! The restored cluster then does the same work, and is restored in its turn.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{
    Entry, GroupError, GroupOptions, Retain, Session, Start, StateError, StateMachine, StateOptions, Topic,
    Until,
};
use sennit_storage::MemoryBucket;
use sennit_wire::{Lane, Origin, Stamp};

use crate::faults::Growth;
use crate::rng::{RngExt, ms};
use crate::{Process, Shape, World};

pub struct Restores {
    random: Rng,
    pub world: World,
    /// The orders that were acknowledged, and that no restore has cut off.
    orders: Rc<RefCell<BTreeSet<Stamp>>>,
    /// One for each region, while the work goes on.
    processes: Vec<Process>,
}

impl Restores {
    pub fn is_in(seed: u64) -> bool {
        seed % 16 == 9
    }

    /// Returns how many states and groups it judged.
    pub fn run(seed: u64, choices: &mut String) -> u64 {
        let mut random = Rng::with_seed(seed.rotate_left(40));
        let sizes = random.pick(&[&[3][..], &[3, 3], &[3, 1], &[1, 3, 1]]);
        let mut shape = Shape::of(sizes, random.u16(1..=3), 3);
        shape.tuning.upload_after = ms(random.pick(&[100, 400, 1000]));
        (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(ms(200)), 64 << 10);
        shape.storage.cache_bytes = random.pick(&[0, 1 << 20]);
        shape.remote_hop = ms(random.pick(&[3, 25, 75]));
        choices.push_str(&format!("\nand then restores of {shape}"));

        let (mut this, mut judged) = (Self::new(shape, sizes.len(), random.u64(..)), 0);
        let mut growth = Growth::of(seed);
        for _ in 0..2 {
            let regions = this.world.regions();
            this.begin_work(random.pick(&regions));
            this.work_for(ms(500) + random.up_to(ms(1000)));
            growth.iter_mut().for_each(|growth| growth.sometimes(&mut this.world, 2));
            if random.bool() {
                this.world.isolate(random.pick(&regions));
                this.work_for(random.up_to(ms(600)));
                this.world.mend_all();
            }
            if random.bool() {
                this.hold_uploads(Lane(random.u16(..this.world.layout().lane_count() as u16)));
            }
            growth.iter_mut().for_each(|growth| growth.sometimes(&mut this.world, 2));
            this.work_for(random.up_to(ms(1500)));
            this.restore(random.pick(&regions));
            regions.iter().for_each(|region| this.judge_state(*region));
            this.judge_group(random.pick(&regions));
            judged += regions.len() as u64 + 1;
        }
        judged
    }

    /// The cluster begins with the first so many of the shape's regions.
    pub fn new(mut shape: Shape, regions: usize, seed: u64) -> Self {
        (shape.storage.has_bucket, shape.trims_shards) = (true, true);
        let mut world = World::with_regions(regions, shape, seed);
        world.allow_unfired_faults();
        let mut this =
            Self { random: Rng::with_seed(seed), world, orders: Rc::default(), processes: Vec::new() };
        this.await_health();
        this
    }

    /// Starts each region's state machine, and the group in one. Then waits until the bucket has a backup.
    pub fn begin_work(&mut self, billing: Origin) {
        for region in self.world.regions() {
            let (process, every) = (self.world.new_process(region), self.random.u32(1..12));
            let session = process.client().session();
            let (own, other) = (session.clone(), process.client().session());
            self.world.block_on(&process, async move { drop((orders(&own).await, invoices(&own).await)) });
            self.world.spawn(&process, keep_state(session, every));
            if region == billing {
                self.world
                    .spawn(&process, async move { while bill(&other, Until::Forever).await.is_err() {} });
            }
            self.processes.push(process);
        }
        self.world.run_for(2 * self.world.shape.tuning.upload_after + ms(1000));
    }

    pub fn work_for(&mut self, length: Duration) {
        let end = self.world.now() + length;
        while self.world.now() < end {
            let process = &self.processes[self.random.usize(..self.processes.len())];
            let (session, known, data) =
                (process.client().session(), self.orders.clone(), self.random.u64(..));
            self.world.spawn(process, async move {
                let stamp = session.append(&orders(&session).await, data.to_string()).await;
                known.borrow_mut().insert(stamp.expect("no region is failing"));
            });
            self.world.run_for(self.random.up_to(ms(30)));
        }
    }

    /// The lane uploads nothing more, in any region.
    pub fn hold_uploads(&mut self, lane: Lane) {
        self.world.hold_uploads(lane);
    }

    /// Kills the state machines and the group, and then saves one snapshot of every order.
    pub fn end_work(&mut self, region: Origin) {
        self.world.run_for(ms(300));
        std::mem::take(&mut self.processes)
            .into_iter()
            .for_each(|process| self.world.kill_client(process.id));
        self.save_snapshot(region).expect("no other is saving");
    }

    /// Saves one snapshot of every order, and trims behind it.
    pub fn save_snapshot(&mut self, region: Origin) -> Result<(), StateError> {
        self.run_in(region, async |session| {
            tally(&session).await?.save_snapshot().await?;
            Ok(())
        })
    }

    /// Restores the cluster from the bucket as it is now.
    pub fn restore(&mut self, source: Origin) {
        let backup = self.world.bucket().clone();
        self.restore_from(&backup, source);
    }

    /// The same, from an earlier copy of the bucket.
    pub fn restore_from(&mut self, backup: &MemoryBucket, source: Origin) {
        // The orders that are in flight are acknowledged meanwhile.
        self.world.run_for(ms(300));
        self.world.clear_filter();
        self.processes.clear();
        let restored = self.world.restore_cluster(backup, source).expect("the bucket has a backup");
        assert!(restored.overtaken.is_empty(), "O13: a trim overtook the uploads: {:?}", restored.overtaken);
        let cut = restored.restore.cut();
        self.orders.borrow_mut().retain(|stamp| stamp.epoch() <= cut[stamp.origin()]);
        self.await_health();
    }

    pub fn await_health(&mut self) {
        self.world.outwait(|world| {
            let has_settings = world.regions().into_iter().all(|region| world.has_first_settings(region));
            (!world.status().healthy || !has_settings).then(|| world.status().to_string())
        });
    }

    /// Opens the state machine, and has it take an update that rests on its snapshot.
    pub fn judge_state(&mut self, region: Origin) {
        let outcome = self.run_in(region, async |session| {
            let mut machine = tally(&session).await?;
            let state = machine.state().clone();
            let stamp = machine.update(["key"], |_| Ok::<_, ()>("order")).await?;
            Ok::<_, StateError>((state, stamp.expect("it gives no reason")))
        });
        let (state, stamp) =
            outcome.unwrap_or_else(|it| panic!("O12: a restored state machine is unusable: {region}: {it}"));
        self.judge_orders("a restored state", state);
        self.orders.borrow_mut().insert(stamp);
        self.world.run_for(ms(1000));
    }

    pub fn judge_group(&mut self, region: Origin) {
        let billed = self.run_in(region, async |session| {
            bill(&session, Until::End).await?;
            let mut reader = session.read([&invoices(&session).await], Start::Beginning, Until::End).await?;
            let mut billed = Vec::new();
            while let Some(invoice) = reader.next().await.transpose()? {
                billed.extend(String::from_utf8_lossy(&invoice.data).split(' ').map(String::from));
            }
            Ok::<_, GroupError>(billed)
        });
        let billed = billed.unwrap_or_else(|it| panic!("O12: a restored group is unusable: {region}: {it}"));
        self.judge_orders("a restored group", billed);
        // So that a member in another region begins after these commits.
        self.world.run_for(ms(1000));
    }

    /// Has a member bill all that is left, and returns the orders that it was given.
    pub fn resume_group(&mut self, region: Origin) -> Result<Vec<Stamp>, GroupError> {
        self.run_in(region, async |session| {
            let options = GroupOptions { until: Until::End, ..GroupOptions::default() };
            let (mut member, mut given) =
                (session.join_group("billing", &orders(&session).await, options).await?, Vec::new());
            while let Some(batch) = member.next_batch(8).await.transpose()? {
                given.extend(batch.iter().map(|it| it.stamp));
                member.commit().await?;
            }
            member.leave().await;
            Ok(given)
        })
    }

    /// Appends one order, and waits for it.
    pub fn order(&mut self, region: Origin) -> Stamp {
        let stamp =
            self.run_in(region, async |session| session.append(&orders(&session).await, "order").await);
        let stamp = stamp.expect("no region is failing");
        self.orders.borrow_mut().insert(stamp);
        stamp
    }

    /// Whether the state machine opens. If it does, its state must be right.
    pub fn try_state(&mut self, region: Origin) -> Result<(), StateError> {
        let state =
            self.run_in(region, async |session| tally(&session).await.map(|it| it.state().clone()))?;
        self.judge_orders("a state", state);
        Ok(())
    }

    fn judge_orders(&self, what: &str, mut found: Vec<String>) {
        let mut owed = Vec::from_iter(self.orders.borrow().iter().map(Stamp::to_string));
        found.sort();
        owed.sort();
        assert!(found == owed, "O12: {what} is wrong: it has {found:?}, and not {owed:?}");
    }

    pub fn run_in<T: 'static>(
        &mut self,
        region: Origin,
        task: impl AsyncFnOnce(Session) -> T + 'static,
    ) -> T {
        let process = self.world.new_process(region);
        let session = process.client().session();
        let output = self.world.block_on(&process, async move { task(session).await });
        self.world.kill_client(process.id);
        output
    }
}

async fn orders(session: &Session) -> Topic {
    session.client().create_topic_with("orders", 3, Retain::Forever).await.expect("the region is serving")
}

async fn invoices(session: &Session) -> Topic {
    session.client().create_topic_with("invoices", 1, Retain::Forever).await.expect("the region is serving")
}

/// Its state is the stamps of all the orders.
async fn tally(session: &Session) -> Result<StateMachine<Vec<String>>, StateError> {
    let apply = |state: &mut Vec<String>, entry: &Entry| state.push(entry.stamp.to_string());
    let options = StateOptions { snapshot_every: None, trim: true };
    let machine = session.state_machine("tally", &orders(session).await, Vec::new(), apply, options).await?;
    Ok(machine.across_regions(sennit::AcrossRegions::Commuting))
}

/// A save may fail because another region's has come first, and a trim because of a split.
async fn keep_state(session: Session, every: u32) {
    let mut machine = tally(&session).await.expect("a state machine opens");
    loop {
        for _ in 0..every {
            machine.follow().await.expect("a state machine follows");
        }
        machine.save_snapshot().await.ok();
    }
}

async fn bill(session: &Session, until: Until) -> Result<(), GroupError> {
    write_invoices(session, &invoices(session).await, &orders(session).await, until).await
}

/// Each invoice lists the stamps of some orders.
pub(crate) async fn write_invoices(
    session: &Session,
    invoices: &Topic,
    orders: &Topic,
    until: Until,
) -> Result<(), GroupError> {
    let mut member =
        session.join_group("billing", orders, GroupOptions { until, ..GroupOptions::default() }).await?;
    while let Some(batch) = member.next_batch(8).await.transpose()? {
        let stamps = Vec::from_iter(batch.iter().map(|it| it.stamp.to_string()));
        member.commit_with([invoices], stamps.join(" ")).await?;
    }
    member.leave().await;
    Ok(())
}
