//! One seed, from start to finish: faults under load, then healing, then the history's verdict.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use fastrand::Rng;
use sennit_checker::Promise;
use sennit_wire::Time;

use crate::burst::{self, Burst};
use crate::check::flow::Flow;
use crate::cuts::Cuts;
use crate::faults::{BucketFaults, Fault, Faults, Growth, Operator, Recipe, Roaming};
use crate::heals::Heals;
use crate::policy::PolicyChanges;
use crate::refill::Refill;
use crate::reshapes::Reshapes;
use crate::restores::Restores;
use crate::rng::{RngExt, ms};
use crate::topics::TopicWork;
use crate::trims::TrimWork;
use crate::workload::Workload;
use crate::{
    Limits, MARKS, Shape, Transcript, Verdict, World, contention, damage, lifetimes, liveness, overrules,
    readers,
};

/// How often the flow between regions is judged, and how many times more after the last heal.
const LOOK_EVERY: Duration = ms(20);
const HEALING_LOOKS: u32 = 55;

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub seed: u64,
    /// What the seed chose, in words.
    pub choices: String,
    pub verdict: Verdict,
    pub tally: Tally,
    /// Empty unless it was asked for.
    pub trace: String,
}

/// How much one seed did, or many.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub simulated: Duration,
    pub steps: u64,
    pub marks: BTreeMap<&'static str, u64>,
    faults: BTreeMap<Fault, u64>,
    /// How often each recipe ran to completion.
    recipes: BTreeMap<Recipe, u64>,
    /// How many times `status` said healthy, and showed a lag, and was held to it.
    healthy_statuses: u64,
    lags: u64,
    /// The chances that each promise had to be seen broken.
    evidence: BTreeMap<(Promise, &'static str), u64>,
}

/// Each family has seeds of its own, so a change to one leaves the others' schedules alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// Every kind of fault, under load.
    Faults,
    /// Restores, and regions that join and are retired, against a model.
    Lifetimes,
    /// A different byte goes bad on each replica.
    Damage,
    /// Restless groups, state machines and readers, in several regions.
    Readers,
    /// Lanes are overruled as they split, between restores and changes of regions.
    Overrules,
}

pub fn run_seed(family: Family, seed: u64, trace: bool) -> Outcome {
    let (mut choices, mut tally, mut delays) = (String::new(), Tally::default(), Vec::new());
    Transcript::begin(trace);
    let panic = catch(|| match family {
        Family::Faults => simulate(seed, &mut choices, &mut tally, &mut delays),
        Family::Lifetimes => lifetimes::run(seed, &mut choices, &mut tally),
        Family::Readers => readers::run(seed, &mut choices, &mut tally),
        Family::Overrules => overrules::run(seed, &mut choices, &mut tally),
        Family::Damage => damage::run(seed, &mut choices, &mut tally),
    });
    let verdict = Verdict::of(seed, panic, &delays);
    let Transcript { marks, trace } = Transcript::take();
    Outcome { seed, choices, verdict, tally: Tally { marks, ..tally }, trace }
}

fn simulate(seed: u64, choices: &mut String, tally: &mut Tally, delays: &mut Vec<String>) {
    let mut random = Rng::with_seed(seed);
    let mut shape = Shape::random(&mut random);
    let is_gentle = shape.cluster.regions.len() > 1 && random.one_in(12) && !Operator::is_in(seed);
    shape.limits = Limits::of(seed);
    shape.cluster.stagger = [0, 0, 0, 0, 1, 1, 3][seed as usize % 7] % shape.cluster.lanes;
    shape.tuning.repair_after = ms([0, 700, 300_000][seed as usize % 3]);
    shape.tuning.max_ranges = [0, 6, 48, 48, 48][seed as usize % 5];
    // Few shapes have readers that keep up, and only with those is a heal timed as far as a reader.
    if is_gentle && random.bool() {
        (shape.client.reader_bytes, shape.client.page_bytes) = (64 << 20, 512 << 10);
    }
    let mut mix = if is_gentle { Fault::gentle_mix(&mut random) } else { Fault::random_mix(&mut random) };
    let mut length = ms(if is_gentle { 7000 } else { random.pick(&[500, 1500, 1500, 3000, 6000]) });
    let burst = burst::Kind::of(seed);
    if let Some(burst) = burst {
        mix.extend(burst.faults());
        burst.tune(&mut shape.tuning);
        length = length.max(ms(5000));
    }
    let is_roaming = Roaming::is_in(seed) && !is_gentle;
    if is_roaming {
        Roaming::prepare(&mut random, &mut shape, &mut mix);
        length = Roaming::LENGTH;
    }
    let has_operator = Operator::is_in(seed);
    let mut operator = has_operator.then(|| Operator::new(random.fork(), seed));
    operator.iter_mut().for_each(|operator| operator.prepare(&mut shape, &mut mix));
    if burst.is_some() || has_operator || is_roaming {
        // More clients than a lane remembers would rightly be told "too old" for ever.
        shape.tuning.remembered = shape.tuning.remembered.max(64);
        shape.tuning.remembered_producers = shape.tuning.remembered;
    }
    let mut trims = TrimWork::is_in(seed).then(|| TrimWork::prepare(seed, &mut shape));
    let mut bucket = BucketFaults::of(seed, &mut shape);
    if seed % 13 < 3 {
        // No seed has time to make a state of the real size.
        shape.tuning.large_state_bytes = 200;
    }
    *choices = format!("{shape}\n{length:?} of {mix:?}, surge: {burst:?}, operator: {has_operator}");
    choices.push_str(if is_roaming { ", and its lanes roam" } else { "" });

    let mut world = World::new(shape, random.u64(..));
    world.allow_unfired_faults();
    world.watch_status();
    // Some clusters meet their faults while they are still being born.
    if is_gentle || !random.one_in(6) {
        world.await_health();
        world.regions().into_iter().for_each(|region| world.declare_calm(region));
    }
    let mut workload = Workload::new(&mut world, random.fork(), length);
    workload.topics = TopicWork::of(seed, trims.as_mut().map(TrimWork::retentions));
    workload.trims = trims;
    let mut faults = Faults::new(&world, random.fork(), mix, length);
    Growth::of(seed).iter_mut().for_each(|growth| growth.plan(&world, &mut faults, length, 2));
    if is_roaming {
        faults.begin_roaming(&mut world);
    }
    let burst = burst.map(|kind| Burst::new(&mut world, random.fork(), kind, length));
    let mut flow = Flow::default();
    run_faults(
        &mut world,
        &mut workload,
        burst,
        operator.as_mut(),
        (&mut faults, bucket.as_mut()),
        &mut flow,
        length,
    );
    bucket.iter().for_each(|bucket| bucket.heal(&mut world));
    faults.heal(&mut world);
    if let Some(mut operator) = operator {
        complete_recipes(&mut world, &mut operator, &mut faults);
        tally.recipes = operator.completed;
    }

    for _ in (0..HEALING_LOOKS).take_while(|_| is_gentle) {
        flow.judge(&mut world);
        world.run_for(LOOK_EVERY);
    }
    delays.append(&mut flow.delays);
    liveness::demand(&mut world, &faults, ms(if random.one_in(16) { 5000 } else { 600 }));
    workload.topics.inspect(|topics| topics.conclude(&mut world));
    workload.trims.inspect(|trims| trims.conclude(&mut world));

    tally.add_time(&world);
    tally.add_faults(&faults);
    let status_check = world.status_check.take().unwrap_or_default();
    (tally.healthy_statuses, tally.lags) = (status_check.healthy_looks, status_check.lags_judged);
    let releases = world.checks.holdings.releases_judged;
    let objects = world.checks.archives.objects_judged();
    let losses = bucket.as_mut().map(|bucket| bucket.lose_for_good(&mut world, &faults)).unwrap_or_default();
    let restored = bucket.map_or(0, |bucket| bucket.restore(&mut world));
    let report = world.finish_with_delays(delays);
    tally.evidence = report.evidence.iter().map(|it| ((it.promise, it.what), it.count)).collect();
    tally.evidence.insert((Promise::Durable, "copies released"), releases);
    tally.evidence.insert((Promise::Durable, "drains called complete"), status_check.drains_judged);
    tally.evidence.insert((Promise::Durable, "objects committed"), objects);
    tally.evidence.insert((Promise::Durable, "entries restored from a bucket"), restored as u64);
    tally.evidence.extend(losses.into_iter().map(|(what, count)| ((Promise::Durable, what), count)));
    tally.evidence.insert((Promise::Splits, "admissions awaited during a cut"), flow.waits_judged);
    if contention::is_in(seed) {
        let timed = contention::run(seed, choices, delays);
        tally.evidence.insert((Promise::Guarded, "rivals for tags timed"), timed);
    }
    if crate::overload::is_in(seed) {
        let offered = crate::overload::run(seed, choices, delays);
        tally.evidence.insert((Promise::Durable, "appends offered in an overload"), offered);
    }
    if Restores::is_in(seed) {
        let judged = Restores::run(seed, choices);
        tally.evidence.insert((Promise::Durable, "states and groups resumed after a restore"), judged);
    }
    if Refill::is_in(seed) {
        let accepted = Refill::run(seed, choices);
        tally.evidence.insert((Promise::Durable, "losses accepted"), accepted);
    }
    if Heals::is_in(seed) {
        let timed = Heals::run(seed, choices, delays);
        tally.evidence.insert((Promise::Splits, "heals timed after a node's fault"), timed);
    }
    if Cuts::is_in(seed) {
        let timed = Cuts::run(seed, choices, delays);
        tally.evidence.insert((Promise::Splits, "lasting cuts timed inside a region"), timed);
    }
    if Reshapes::is_in(seed) {
        let judged = Reshapes::run(seed, choices);
        tally.evidence.insert((Promise::Durable, "entries in order across raises"), judged);
    }
    if PolicyChanges::is_in(seed) {
        let kept = PolicyChanges::run(seed, choices);
        tally.evidence.insert((Promise::Durable, "entries kept by a changed retention"), kept);
    }
}

fn run_faults(
    world: &mut World,
    workload: &mut Workload,
    mut burst: Option<Burst>,
    mut operator: Option<&mut Operator>,
    (faults, mut bucket): (&mut Faults, Option<&mut BucketFaults>),
    flow: &mut Flow,
    length: Duration,
) {
    let (end, mut look_at) = (world.now() + length, world.now());
    while world.now() < end {
        let burst_at = burst.as_ref().map_or(Time::NEVER, |burst| burst.next_at);
        let operator_at = operator.as_ref().map_or(Time::NEVER, |operator| operator.next_at);
        world.step(end.min(workload.next_at()).min(burst_at).min(operator_at).min(faults.next_at()));
        while let Some(notice) = world.take_notice() {
            workload.react(world, &notice);
            faults.react(world, &notice);
        }
        if world.now() >= workload.next_at() {
            workload.act(world);
        }
        if let Some(burst) = burst.as_mut().filter(|_| world.now() >= burst_at) {
            burst.act(world);
        }
        if let Some(operator) = operator.as_mut().filter(|_| world.now() >= operator_at) {
            operator.act(world, faults);
        }
        if let Some(bucket) = bucket.as_mut().filter(|bucket| world.now() >= bucket.next_at) {
            bucket.act(world);
        }
        if world.now() >= faults.next_at() {
            faults.act(world).into_iter().for_each(|region| workload.react_to_recovery(world, region));
            look_at = world.now();
        }
        if world.now() >= look_at {
            flow.judge(world);
            look_at = world.now() + LOOK_EVERY;
        }
    }
}

fn complete_recipes(world: &mut World, operator: &mut Operator, faults: &mut Faults) {
    while !operator.is_done() {
        world.run_for(operator.next_at - world.now());
        operator.supervise(world);
        world.repeat_founding();
        faults.repeat_orders(world);
        operator.act(world, faults);
    }
}

/// Runs `work`, and returns the story of its panic in place of printing it.
fn catch(work: impl FnOnce()) -> Option<String> {
    thread_local! {
        static CAUGHT: RefCell<Option<String>> = const { RefCell::new(None) };
    }
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CAUGHT.take() {
            None => usual(info),
            Some(_) => {
                let story = info.to_string();
                let (place, message) = story.split_once(":\n").unwrap_or(("", &story));
                CAUGHT.set(Some(format!("{message}\n({place})")));
            }
        }));
    });
    CAUGHT.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    CAUGHT.take().filter(|_| result.is_err())
}

impl Tally {
    pub(crate) fn add_evidence(&mut self, what: &'static str, count: usize) {
        *self.evidence.entry((Promise::Durable, what)).or_default() += count as u64;
    }

    pub(crate) fn add_faults(&mut self, faults: &Faults) {
        self.add(&Self { faults: faults.counts.clone(), ..Self::default() });
    }

    pub(crate) fn add_time(&mut self, world: &World) {
        self.simulated += Duration::from_nanos(world.now().0);
        self.steps += world.steps;
    }

    pub fn add(&mut self, other: &Self) {
        fn add_counts<K: Ord + Copy>(sum: &mut BTreeMap<K, u64>, more: &BTreeMap<K, u64>) {
            more.iter().for_each(|(key, count)| *sum.entry(*key).or_default() += count);
        }
        self.simulated += other.simulated;
        self.steps += other.steps;
        self.healthy_statuses += other.healthy_statuses;
        self.lags += other.lags;
        add_counts(&mut self.marks, &other.marks);
        add_counts(&mut self.faults, &other.faults);
        add_counts(&mut self.recipes, &other.recipes);
        add_counts(&mut self.evidence, &other.evidence);
    }

    /// The recipes that never ran to completion.
    pub fn untested_recipes(&self) -> impl Iterator<Item = Recipe> {
        Recipe::ALL.into_iter().filter(|recipe| !self.recipes.contains_key(recipe))
    }

    /// The marks in the code under test that were never reached.
    pub fn unreached(&self) -> impl Iterator<Item = &'static str> {
        MARKS.iter().copied().filter(|mark| !self.marks.contains_key(mark))
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Faults injected:")?;
        self.faults.iter().try_for_each(|(fault, count)| writeln!(f, "{count:>12}  {fault:?}"))?;
        writeln!(f, "Recipes completed:")?;
        self.recipes.iter().try_for_each(|(recipe, count)| writeln!(f, "{count:>12}  {recipe:?}"))?;
        self.untested_recipes().try_for_each(|recipe| writeln!(f, "{:>12}  {recipe:?}", "never"))?;
        writeln!(f, "Chances for a promise to be seen broken:")?;
        for ((promise, what), count) in &self.evidence {
            writeln!(f, "{count:>12}  {}: {what}", promise.title())?;
        }
        writeln!(f, "{:>12}  Status: verdicts of healthy", self.healthy_statuses)?;
        writeln!(f, "{:>12}  Status: lags with an entry missing", self.lags)?;
        writeln!(f, "Rare branches reached:")?;
        self.marks.iter().try_for_each(|(mark, count)| writeln!(f, "{count:>12}  {mark}"))?;
        self.unreached().try_for_each(|mark| writeln!(f, "{:>12}  {mark}", "never"))?;
        let (faults, seconds) = (self.faults.values().sum::<u64>(), self.simulated.as_secs_f64());
        write!(
            f,
            "{seconds:.1} s simulated ({:.1} h) in {} steps, with {faults} faults",
            seconds / 3600.0,
            self.steps
        )
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}{}", self.trace, self.choices)?;
        match &self.verdict {
            Verdict::Passed => write!(f, "{}\nSeed {} passed.", self.tally, self.seed),
            Verdict::Traced(delays) => write!(f, "{}\nSeed {} met {delays}", self.tally, self.seed),
            Verdict::Failed(failure) => write!(f, "Seed {} failed: {failure}", self.seed),
        }
    }
}
