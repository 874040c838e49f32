//! The family `lifetimes`: a cluster is restored, gains regions and loses them, and is held against a [model].
//!
//! A lifetime is a few *eras*. In each, applications [work] for some *spells*, under faults, splits and lagging uploads.
//! Then the cluster is restored from one region's bucket as that is in mid-work, or a region is lost, or one has joined.
//! Every region is then [surveyed](survey): its topics, entries, offsets and retention, the group, and the named writers.
//!
//! See journal/548.

mod erasures;
mod model;
mod survey;
mod work;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Retain, Until};
use sennit_wire::{AdminCommand, Epoch, Lane, Origin, Stamp, Stream};

use self::model::{Markers, Model, Name, Versions};
use self::survey::Survey;
use self::work::{INVOICES, NAMES, ORDERS, Task, bill, note_of};
use crate::check::archives;
use crate::faults::{Fault, Faults, Growth};
use crate::rng::{RngExt, ms};
use crate::{ObjectHarm, Output, Process, Shape, Tally, World};

const ERAS: usize = 3;
/// A read from the oldest entry fails if retention overtakes it.
const SURVEY_TRIES: usize = 5;

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    let mut random = Rng::with_seed(seed);
    let sizes = [(); 4].map(|()| random.pick(&[1, 1, 3]));
    let mut shape = Shape { trims_shards: true, ..Shape::of(&sizes, random.u16(1..=3), 3) };
    shape.cluster.stagger = random.u16(..shape.cluster.lanes);
    shape.tuning.upload_after = ms(random.pick(&[200, 500, 1000]));
    shape.storage.has_bucket = true;
    (shape.storage.compact_after, shape.storage.segment_bytes) =
        (Some(ms(random.pick(&[300, 5000]))), 64 << 10);
    shape.storage.cache_bytes = random.pick(&[0, 1 << 20]);
    shape.remote_hop = ms(random.pick(&[3, 25, 75]));
    let regions = random.pick(&[1, 2, 2, 3]);
    *choices = format!("{shape}\nof which {regions} are there at first");

    let mut world = World::with_regions(regions, shape, random.u64(..));
    world.allow_unfired_faults();
    world.judges_bucket = true;
    world.watch_deletions();
    let (processes, tasks) = Default::default();
    let model = Rc::new(RefCell::new(Model::new(seed % 3 == 2)));
    let mut this = Lifetime {
        random,
        damage: Rng::with_seed(!seed),
        has_put_back_objects: false,
        growth: Growth::of(seed),
        world,
        model,
        processes,
        tasks,
        choices,
        tally,
    };
    this.begin();
    (0..ERAS).for_each(|_| this.run_era());
    this.tally.add_time(&this.world);
}

struct Lifetime<'a> {
    random: Rng,
    growth: Option<Growth>,
    /// For damage to the bucket.
    damage: Rng,
    has_put_back_objects: bool,
    world: World,
    model: Rc<RefCell<Model>>,
    /// One for each region, while the work goes on.
    processes: Vec<Process>,
    tasks: Vec<(Origin, Output<()>)>,
    choices: &'a mut String,
    tally: &'a mut Tally,
}

impl Lifetime<'_> {
    fn tell(&mut self, what: String) {
        trace!("{what}");
        self.choices.push_str(&format!("\n{:.3?}: {what}", Duration::from_nanos(self.world.now().0)));
    }

    fn begin(&mut self) {
        self.await_health();
        self.call(Origin(0), async |mut task| {
            for name in NAMES {
                task.change_topic(name).await.expect("the cluster is healthy");
            }
            task.session
                .client()
                .create_topic_with(INVOICES, 1, Retain::Forever)
                .await
                .expect("the cluster is healthy");
        });
        self.judge();
    }

    fn run_era(&mut self) {
        let regions = self.world.regions();
        regions.iter().for_each(|region| self.begin_work(*region));
        let region = self.random.pick(&regions);
        match self.random.u32(..4) {
            0 if self.world.status().regions.len() < self.world.cluster.regions.len() => self.add_region(),
            1 if regions.len() > 1 => self.lose_region(region),
            _ => self.restore(region),
        }
        self.judge();
    }

    fn begin_work(&mut self, region: Origin) {
        self.model.borrow_mut().retain_ages.entry(region).or_default();
        let process = self.world.new_process(region);
        if self.random.bool() {
            let session = process.client().session();
            self.world.spawn(&process, async move { bill(&session, Until::Forever).await });
        }
        self.processes.push(process);
    }

    /// Returns the last spell's faults, which go on.
    fn work(&mut self) -> Faults {
        if self.damage.one_in(3) {
            self.work_with_a_harmed_object();
        }
        let mut faults = self.work_for_a_spell();
        for _ in 0..self.random.u32(..3) {
            self.heal(faults);
            let region = self.random.pick(&self.world.regions());
            if self.random.bool() {
                let lane = Lane(self.random.u16(..self.world.layout().lane_count() as u16));
                self.tell(format!("lane {lane} uploads no more"));
                self.world.hold_uploads(lane);
            } else if self.random.bool() {
                self.hold_shipping(region);
            }
            if self.random.one_in(4) {
                self.tell(format!("region {region} is cut off"));
                self.world.isolate(region);
            }
            if self.random.bool() {
                self.change_retention(region);
            }
            faults = self.work_for_a_spell();
        }
        faults
    }

    /// It may have been the last copy, so it is put back afterwards.
    fn work_with_a_harmed_object(&mut self) {
        let mut paths = self.world.paths_of(self.damage.pick(&self.world.regions()));
        paths.retain(|path| archives::parse(path).is_some());
        let Some(path) = self.damage.choice(paths) else { return };
        self.tell(format!("{path} is harmed"));
        self.world.harm_object(&path, self.damage.pick(&ObjectHarm::ALL));
        let faults = self.work_for_a_spell();
        self.world.put_back_objects();
        self.has_put_back_objects = true;
        self.heal(faults);
        self.tally.add_evidence("objects harmed", 1);
    }

    /// As in a long heal, the other regions get all of the origin's lanes but one.
    fn hold_shipping(&mut self, origin: Origin) {
        let stream =
            Stream { lane: Lane(self.random.u16(..self.world.layout().lane_count() as u16)), origin };
        self.tell(format!("{stream:?} is shipped no more"));
        self.world.drop_messages(move |it| it.shipment().is_some_and(|it| it.stream == stream));
    }

    fn work_for_a_spell(&mut self) -> Faults {
        use Fault::*;
        let length = ms(300) + self.random.up_to(ms(4000));
        let kinds = [
            Crash,
            SilentCrash,
            PowerLoss,
            Blackout,
            Pause,
            Leave,
            SlowDisk,
            RemoteStorm,
            Partition,
            Stall,
            Split,
        ];
        let count = self.random.usize(..3);
        let mix = [self.random.choose_multiple(kinds, count), vec![ConnectionReset]].concat();
        self.tell(format!("{length:.1?} of {mix:?}"));
        let mut faults = Faults::new(&self.world, self.random.fork(), mix, length);
        self.growth.iter_mut().for_each(|growth| growth.plan(&self.world, &mut faults, length, 1));
        let (end, mut task_at) = (self.world.now() + length, self.world.now());
        let longest_pause = ms(self.random.pick(&[20, 60, 200]));
        while self.world.now() < end {
            self.world.step(end.min(task_at).min(faults.next_at()));
            while let Some(notice) = self.world.take_notice() {
                faults.react(&self.world, &notice);
            }
            faults.act(&mut self.world);
            if self.world.now() >= task_at {
                task_at = self.world.now() + self.random.up_to(longest_pause);
                let process = self.processes[self.random.usize(..self.processes.len())].clone();
                let task = self.task(&process);
                self.tasks.push((process.client().origin(), self.world.spawn(&process, task.run())));
            }
        }
        faults
    }

    fn heal(&mut self, mut faults: Faults) {
        faults.heal(&mut self.world);
        self.tally.add_faults(&faults);
        self.world.all_nodes().for_each(|node| self.world.start(node));
    }

    fn end_work(&mut self, faults: Faults) {
        self.heal(faults);
        self.world.mend_all();
        self.world.clear_filter();
        let (tasks, regions) = (std::mem::take(&mut self.tasks), self.world.regions());
        self.world.outwait(|world| {
            world.repeat_founding();
            let stuck = tasks.iter().find(|(region, task)| regions.contains(region) && !task.is_ready());
            stuck.map(|(region, _)| format!("a task is stuck in region {region}"))
        });
        self.processes.drain(..).for_each(|process| self.world.kill_client(process.id));
    }

    fn change_retention(&mut self, region: Origin) {
        let age = self.random.pick(&[None, Some(ms(2000)), Some(ms(2000)), Some(ms(10_000))]);
        self.tell(format!("region {region} retains for {age:?}"));
        let before = self.call(region, async |mut task| task.mark().await).expect("the region is healed");
        self.world.change_settings(region, false, |it| it.set_retain_age(age)).expect("it is allowed");
        // No session learns of a change of settings, so the lanes are given time to reach its epoch.
        self.world.run_for(ms(1000));
        let after = self.call(region, async |mut task| task.mark().await);
        self.model
            .borrow_mut()
            .retain_ages
            .entry(region)
            .or_default()
            .changes
            .push((Markers { before, after }, age));
    }

    fn restore(&mut self, source: Origin) {
        let backed_up = Vec::from_iter(self.model.borrow().entries.values().filter_map(|it| it.stamp));
        let faults = self.work();
        let (backup, now) = (self.world.mended_copy_of_bucket(), self.world.now());
        let rehearsal = World::rehearse_restore_from(&backup, source);
        self.tell(format!("the bucket of region {source} is copied"));
        self.end_work(faults);
        if let Err(error) = rehearsal {
            let has_retention = self.model.borrow().retain_ages[&source].all().any(Option::is_some);
            assert!(
                has_retention && error.to_string().contains("retention"),
                "a sound backup is refused: {error}"
            );
            return self.tally.add_evidence("backups that retention had overtaken", 1);
        }
        self.tally.add_evidence("objects committed", self.world.checks.archives.objects_judged() as usize);
        let cut = self.world.restore_cluster(&backup, source).expect("it was rehearsed").restore.cut();
        self.tell(format!("it is restored to {cut:?}"));
        let keeps = |stamp: Stamp| stamp.epoch() <= cut[stamp.origin()];
        assert!(backed_up.into_iter().all(keeps), "the cut lacks what `status` had called backed up");
        self.model.borrow_mut().cut(Some(source), keeps);
        self.model.borrow_mut().restore(source, &self.world.regions(), now);
        self.tally.add_evidence("restores", 1);
    }

    /// By the manual's recipe: the others restart with the new file, and then it is founded.
    fn add_region(&mut self) {
        let (faults, others) = (self.work(), self.world.regions());
        self.heal(faults);
        let region = self.world.add_region();
        self.world.nodes_of(region).into_iter().for_each(|node| self.world.wipe(node));
        for node in Vec::from_iter(others.iter().flat_map(|other| self.world.nodes_of(*other))) {
            // Both ways must work, and side by side. This draws no number, so the rest of a seed stays as it was.
            if (u32::from(node.0) + u32::from(self.world.cluster.lanes)) % 3 == 0 {
                self.world.crash(node);
                self.world.start(node);
            } else {
                self.world.introduce_regions(node);
            }
            self.world.run_for(self.random.any_scale(ms(2000)));
        }
        self.tell(format!("region {region} is founded"));
        self.model.borrow_mut().found(region);
        self.world.nodes_of(region).into_iter().for_each(|node| self.world.start(node));
        self.world.outwait(|world| {
            world.repeat_founding();
            (!world.has_first_settings(region)).then(|| "the new region is not founded".into())
        });
        self.begin_work(region);
        let faults = self.work();
        self.end_work(faults);
        self.await_health();
        self.model.borrow_mut().join(region, &others, self.world.now());
        self.tally.add_evidence("regions added", 1);
    }

    /// The survivors keep what any of them has admitted, and perhaps more.
    fn lose_region(&mut self, region: Origin) {
        let faults = self.work();
        self.tell(format!("region {region} is lost"));
        let admitted = self.admitted(region);
        self.world.destroy_region(region);
        self.end_work(faults);
        self.world.outwait(|world| {
            world.regions().into_iter().for_each(|it| world.order(it, AdminCommand::Retire(region)));
            (!world.status().healthy).then(|| world.status().to_string())
        });
        self.await_health();
        let last = self.admitted(region);
        self.tell(format!("it is retired at epoch {last}"));
        assert!(last >= admitted, "the survivors have taken back an admission");
        self.model.borrow_mut().cut(None, |stamp| stamp.origin() != region || stamp.epoch() <= last);
        self.tally.add_evidence("regions retired", 1);
    }

    fn admitted(&self, origin: Origin) -> Epoch {
        let (world, lane) = (&self.world, self.world.cluster.layout().epoch_lane());
        let others = world.all_nodes().filter(|node| world.region_of(*node) != origin);
        let admitted = |node| {
            Some(world.server(node)?.store().tip(Stream { lane, origin: world.region_of(node) }).deps[origin])
        };
        others.filter_map(admitted).max().unwrap_or_default()
    }

    /// Until `status` is healthy, with no upload lag.
    fn await_health(&mut self) {
        self.world.run_for(ms(1500));
        self.world.outwait(|world| {
            let status = world.status();
            let has_settings = world.regions().into_iter().all(|region| world.has_first_settings(region));
            let is_uploaded = status.regions.iter().flat_map(|it| &it.bucket).all(|it| it.lag_ms == 0);
            (!status.healthy || !has_settings || !is_uploaded).then(|| status.to_string())
        });
    }

    fn judge(&mut self) {
        self.await_health();
        let regions = self.world.regions();
        let billing = self.random.pick(&regions);
        let billed = self.call(billing, async |task| bill(&task.session, Until::End).await);
        billed.unwrap_or_else(|error| panic!("O12: the group is unusable in region {billing}: {error}"));
        self.await_health();
        if self.model.borrow().erases {
            self.judge_erasures();
            self.await_health();
        }
        self.tell("every region is surveyed".into());
        let surveys = Vec::from_iter(regions.iter().map(|region| self.survey(*region)));
        self.judge_surveys(&surveys);
        self.judge_writers();
        self.await_health();
    }

    fn survey(&mut self, region: Origin) -> Survey {
        let mut errors = Vec::new();
        while errors.len() < SURVEY_TRIES {
            let start = self.world.all_that_is_left(region);
            match self.call(region, async |task| Survey::take(&task.session, start, task.random).await) {
                Ok(survey) => return survey,
                Err(error) => errors.push(error.to_string()),
            }
            self.world.run_for(ms(1000));
        }
        panic!("region {region} cannot be read: {errors:?}");
    }

    /// Then what they found is where the model begins.
    fn judge_surveys(&mut self, surveys: &[Survey]) {
        let model = &mut *self.model.borrow_mut();
        surveys.iter().for_each(|survey| _ = model.retain_ages.entry(survey.region).or_default());
        surveys.iter().flat_map(Survey::entries).for_each(|it| model.learn_stamp(note_of(it), it.stamp));
        model.apply_trims();
        model.expire(self.world.now());
        for survey in surveys {
            survey.judge(model);
            survey.judge_invoices();
            self.tally.add_evidence("entries surveyed", survey.entries().count());
            for name in NAMES {
                *model.name(name) =
                    Name { versions: Versions::of(survey.definition(name)), ..Name::default() };
            }
            let server = self.world.server(self.world.nodes_of(survey.region)[0]).expect("it is healthy");
            let age = server.store().settings().retain_age_ms.map(ms);
            let ages = model.retain_ages.insert(survey.region, Versions::of(age)).unwrap_or_default();
            assert!(
                ages.possible().any(|it| *it == age),
                "O5: region {} retains for {age:?}, after {ages:?}",
                survey.region
            );
        }
        model.bookmarks.clear();
    }

    /// It asks about only some names, since a region learns a name's owner by asking.
    fn judge_writers(&mut self) {
        let mut writers = std::mem::take(&mut self.model.borrow_mut().writers);
        for (name, writer) in &mut writers {
            writer.is_busy = false;
            if self.random.bool() {
                continue;
            }
            let (region, own, count) =
                (self.random.pick(&self.world.regions()), name.clone(), writer.notes.len() as u64);
            let answers = self.call(region, async move |task| {
                let client = task.session.client();
                let orders = client.topic(ORDERS).await.expect("the cluster is healthy");
                let writer = client.writer(&own).await.expect("the cluster is healthy");
                Vec::from_iter(
                    (1..=count).map(|number| writer.was_committed(number, [orders.key(&own)]).ok()),
                )
            });
            for (note, answer) in writer.notes.iter().zip(answers).filter_map(|(note, it)| Some((note, it?)))
            {
                let stamp = self.model.borrow().entries.get(note).and_then(|it| it.stamp);
                assert!(
                    answer == stamp.is_some() || (!answer && writer.unowned.contains(note)),
                    "`was_committed` told {name} {answer} of {stamp:?} in region {region}"
                );
                self.tally.add_evidence("answers to named writers", 1);
            }
        }
        self.model.borrow_mut().writers = writers;
    }

    fn task(&mut self, process: &Process) -> Task {
        Task {
            session: process.client().session(),
            random: self.random.fork(),
            model: self.model.clone(),
            began: self.world.now(),
        }
    }

    fn call<T: 'static>(&mut self, region: Origin, work: impl AsyncFnOnce(Task) -> T + 'static) -> T {
        let process = self.world.new_process(region);
        let task = self.task(&process);
        let output = self.world.block_on(&process, async move { work(task).await });
        self.world.kill_client(process.id);
        output
    }
}
