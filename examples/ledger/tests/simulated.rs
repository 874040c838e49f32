//! The example's own code in the simulator (promises 15 and 16). `crates/cli/tests/processes/ledger.rs` runs the program.

#[allow(dead_code)]
#[path = "../src/main.rs"]
mod example;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use example::Ledger;
use fastrand::Rng;
use futures::StreamExt;
use futures::channel::mpsc;
use sennit::{AcrossRegions, Client, Entry, Origin, Retain, StateError, StateMachine, StateOptions};
use sennit_sim::{Death, NetworkFaults, Party, Process, Scope, Shape, World};

const REGIONS: [&str; 3] = ["east", "central", "far"];

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Every replica checks every state that it passes through.
fn checked_apply(ledger: &mut Ledger, entry: &Entry) {
    let paid = ledger.paid.len();
    example::apply(ledger, entry);
    assert_eq!(ledger.paid.len(), paid + 1, "{:?} was applied twice", entry.data);
    let overdrawn = ledger.balances.iter().find(|(name, balance)| **balance < 0 && !name.ends_with("/bank"));
    assert_eq!(overdrawn, None, "after {:?}", entry.data);
}

async fn open(client: &Client, options: StateOptions) -> Option<StateMachine<Ledger>> {
    let topic = client.create_topic_with("transfers", 3, Retain::Forever).await;
    let topic = topic.inspect_err(|error| assert!(error.is_retryable(), "{error}")).ok()?;
    let opened =
        client.session().state_machine("ledger", &topic, Ledger::default(), checked_apply, options).await;
    let owner = |_: &Ledger, key: &[u8]| String::from_utf8_lossy(key).split('/').take(1).collect();
    Some(opened.inspect_err(check_passes).ok()?.across_regions(AcrossRegions::owners(owner)))
}

/// Above all, no replica is ever left with entries trimmed and no snapshot that covers them.
fn check_passes(error: &StateError) {
    assert!(error.is_retryable() || error.is_unknown(), "{error}");
}

/// What each transfer's attempts were told. None is an attempt that was never answered, or whose outcome is unknown.
type Answers = Rc<RefCell<BTreeMap<String, Vec<Option<&'static str>>>>>;

/// Between transfers it follows, and that call is dropped whenever one comes.
async fn work(
    client: Client,
    options: StateOptions,
    mut lines: mpsc::UnboundedReceiver<String>,
    answers: Answers,
) {
    let Some(mut ledger) = open(&client, options).await else { return };
    loop {
        let line = tokio::select! {
            biased;
            line = lines.next() => line,
            followed = ledger.follow() => {
                followed.inspect_err(check_passes).ok();
                continue;
            }
        };
        let Some(line) = line else { return };
        answers.borrow_mut().entry(line.clone()).or_default().push(None);
        let answer = match example::pay(&mut ledger, &line).await {
            Ok(answer) => answer,
            Err(error) => match error.downcast().inspect(check_passes).unwrap() {
                error if error.is_unknown() => continue,
                _ => "failed",
            },
        };
        *answers.borrow_mut().get_mut(&line).unwrap().iter_mut().find(|it| it.is_none()).unwrap() =
            Some(answer);
    }
}

struct Bank {
    world: World,
    random: Rng,
    workers: Vec<(Origin, Process, mpsc::UnboundedSender<String>)>,
    asked: Vec<(Origin, String)>,
    answers: Answers,
}

impl Bank {
    fn hire(&mut self, region: Origin) {
        let (process, (sender, lines)) = (self.world.new_process(region), mpsc::unbounded());
        let options = StateOptions { snapshot_every: Some(self.random.u64(1..8)), trim: true };
        self.world.spawn(&process, work(process.client(), options, lines, self.answers.clone()));
        self.workers.push((region, process, sender));
    }

    /// Has two or three workers withdraw from one account at once. Some requests are repeats.
    fn ask(&mut self, region: Origin) {
        let random = &mut self.random;
        let from = random.choice(["bank", "ann", "ann", "ann"]).unwrap();
        let from = format!("{}/{from}", REGIONS[usize::from(region.0)]);
        for (_, process, lines) in self.workers.iter().filter(|(home, ..)| *home == region) {
            let (to, amount) = (random.choice(REGIONS).unwrap(), random.u32(1..100));
            let to = format!("{to}/{}", if from.ends_with("bank") || random.bool() { "ann" } else { "bank" });
            let line = match self.asked.iter().rfind(|(home, _)| *home == region) {
                Some((_, line)) if random.u8(..4) == 0 => line.clone(),
                _ => format!("t{} {from} {to} {amount}", self.asked.len()),
            };
            self.asked.push((region, line.clone()));
            let lines = lines.clone();
            self.world.spawn(process, async move { lines.unbounded_send(line).ok() });
        }
    }

    /// Restores a fresh replica. Returns its ledger, and whether it has a snapshot.
    fn audit(&mut self, region: Origin) -> (Ledger, bool) {
        let process = self.world.new_process(region);
        let client = process.client();
        self.world.block_on(&process, async move {
            let machine = open(&client, StateOptions { snapshot_every: None, trim: false }).await.unwrap();
            let Ledger { balances, paid } = machine.state();
            let snapshot = client.session().describe_snapshot("ledger").await.unwrap();
            (Ledger { balances: balances.clone(), paid: paid.clone() }, snapshot.is_some())
        })
    }
}

/// Workers die, pause and lose their answers, while nodes fail and regions split.
fn survive(seed: u64) {
    let (mut random, mut shape) = (Rng::with_seed(seed), Shape::plain(3));
    shape.client.timeout = ms([300, 700, 30_000][random.usize(..3)]);
    shape.storage.retain_age = random.bool().then_some(ms(2000));
    // A snapshot then has several chunks.
    shape.cluster.max_entry_bytes = 1024;
    let mut world = World::new(shape, seed);
    world.await_health();
    world.allow_unfired_faults();
    let mut bank =
        Bank { world, random, workers: Vec::new(), asked: Vec::new(), answers: Answers::default() };
    let mut down = None;
    for _ in 0..100 {
        let region = Origin(bank.random.u8(..3));
        bank.workers.retain(|(_, process, lines)| bank.world.is_alive(process.id) && !lines.is_closed());
        while bank.workers.iter().filter(|(home, ..)| *home == region).count() < 3 {
            bank.hire(region);
        }
        bank.ask(region);
        let Bank { world, random, workers, .. } = &mut bank;
        world.run_for(Duration::from_micros(random.u64(..8000)));
        let local: Vec<_> = workers.iter().filter(|(home, ..)| *home == region).collect();
        let (worker, nodes) = (random.choice(local).unwrap().1.id, world.nodes_of(region));
        match random.u8(..16) {
            0 | 1 => world.kill_client(worker),
            2 => world.freeze_client(worker),
            3 => world.pause_client(worker),
            4 | 5 => workers.iter().for_each(|(_, process, _)| world.resume_client(process.id)),
            6 | 7 => nodes.into_iter().for_each(|node| world.cut(Party::Node(node), Party::Client(worker))),
            8 | 9 => world.isolate(region),
            10 | 11 => world.mend_all(),
            12 => {
                let weather = NetworkFaults { lost: 5, repeated: 5, delayed: 5, longest_delay: ms(1000) };
                world.set_faults(Scope::Inside(region), random.bool().then_some(weather));
            }
            _ => match down.take() {
                Some(node) => world.start(node),
                None => {
                    down = random.choice(nodes);
                    world.kill(down.unwrap(), random.choice([Death::Crash, Death::PowerLoss]).unwrap());
                }
            },
        }
        world.run_for(ms(random.u64(..300)));
    }
    down.into_iter().for_each(|node| bank.world.start(node));
    bank.world.mend_all();
    bank.world.regions().into_iter().for_each(|region| bank.world.set_faults(Scope::Inside(region), None));
    bank.workers.iter().for_each(|(_, process, _)| bank.world.resume_client(process.id));
    bank.world.run_for(ms(10_000));
    bank.workers.iter().for_each(|(_, process, _)| bank.world.kill_client(process.id));
    bank.world.run_for(ms(3000));

    let (ledger, has_snapshot) = bank.audit(Origin(0));
    for region in [1, 2].map(Origin) {
        let (other, _) = bank.audit(region);
        assert_eq!((&other.balances, &other.paid), (&ledger.balances, &ledger.paid));
    }
    let mut balances = BTreeMap::<String, i64>::new();
    for words in ledger.paid.iter().map(|line| line.split(' ').collect::<Vec<_>>()) {
        *balances.entry(words[1].into()).or_default() -= words[3].parse::<i64>().unwrap();
        *balances.entry(words[2].into()).or_default() += words[3].parse::<i64>().unwrap();
    }
    assert_eq!(balances, ledger.balances);
    let answers = bank.answers.take();
    let told = |answer| {
        BTreeSet::from_iter(answers.iter().filter(|it| it.1.contains(&answer)).map(|it| it.0.clone()))
    };
    assert!(told(Some("paid")).is_subset(&ledger.paid), "a payment was lost");
    assert!(ledger.paid.is_subset(&(&told(Some("paid")) | &told(None))), "a refused payment was made");
    let [declined, unknown] = [Some("declined"), None].map(|answer| told(answer).len());
    println!("seed {seed}: {} paid, {declined} declined, {unknown} unknown", ledger.paid.len());
    assert!(has_snapshot && declined > 0, "the run tested little");
}

#[test]
fn no_account_is_overdrawn_whatever_fails() {
    survive(0);
}

/// `SEEDS=1000` runs more.
#[test]
#[ignore = "long; .ci/run runs it"]
fn no_account_is_overdrawn_over_many_seeds() {
    (1..std::env::var("SEEDS").map_or(30, |count| count.parse().unwrap())).for_each(survive);
}

#[test]
fn the_example_has_at_most_fifty_lines() {
    assert!(include_str!("../src/main.rs").lines().count() <= 50);
}
