//! The program in `examples/ledger`, with its workers killed and the regions split (promises 15 and 16).

#[allow(dead_code)]
#[path = "../../../../examples/ledger/src/main.rs"]
mod example;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use example::Ledger;
use futures::future::join_all;
use sennit::{Entry, ReadError, Retain, Start, StateOptions, Until};
use sennit_lab::cluster::Fault;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

use crate::ledger_program::program;
use crate::rig::{CENTRAL, EAST, FAR, Rig, Running, patiently, until};

const REGIONS: [&str; 3] = ["east", "central", "far"];

#[derive(Default)]
struct Progress {
    is_over: AtomicBool,
    paid: [AtomicUsize; 3],
    kills_in_mid_transfer: AtomicUsize,
}

/// Asks a worker for transfers, and kills it at random moments. An unanswered one is asked of the next worker.
async fn customer(rig: &Rig, region: usize, number: usize, progress: &Progress) -> BTreeMap<String, String> {
    let (here, mut answers, mut worker) = (REGIONS[region], BTreeMap::new(), None);
    while !progress.is_over.load(SeqCst) {
        let (id, there) = (format!("t{number}-{}", answers.len()), REGIONS[fastrand::usize(..3)]);
        let line = match fastrand::u8(..8) {
            0 | 1 => format!("{id} {here}/bank {there}/ann 100"),
            2 => format!("{id} {here}/ann {there}/ann {}", fastrand::u32(1..100)),
            _ => format!("{id} {here}/ann {there}/bank {}", fastrand::u32(1..100)),
        };
        let answer = loop {
            let running = worker.get_or_insert_with(|| {
                let mut command = Command::new(program());
                command.arg(here).current_dir(&rig.shell.0).kill_on_drop(true);
                command.stdin(Stdio::piped()).stdout(Stdio::piped());
                Running::spawn(command)
            });
            running.child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
            let life = if fastrand::u8(..8) == 0 {
                Duration::from_millis(fastrand::u64(..20))
            } else {
                Duration::MAX
            };
            match timeout(life, running.line()).await {
                Ok(answer) => break answer.expect("a worker ends only when it is killed"),
                Err(_) => worker = None,
            }
            progress.kills_in_mid_transfer.fetch_add(1, SeqCst);
        };
        progress.paid[region].fetch_add(usize::from(answer.ends_with(": paid")), SeqCst);
        answers.insert(line.clone(), answer.strip_prefix(&format!("{line}: ")).unwrap().into());
    }
    answers
}

fn checked_apply(ledger: &mut Ledger, entry: &Entry) {
    let paid = ledger.paid.len();
    example::apply(ledger, entry);
    assert_eq!(ledger.paid.len(), paid + 1, "{:?} was applied twice", entry.data);
    let overdrawn = ledger.balances.iter().find(|(name, balance)| **balance < 0 && !name.ends_with("/bank"));
    assert_eq!(overdrawn, None, "after {:?}", entry.data);
}

/// BUG-4123.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn the_ledger_keeps_every_transfer() {
    let rig = Rig::one_region(|_| {}).await;
    let mut command = Command::new(program());
    command.current_dir(&rig.shell.0).kill_on_drop(true).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut worker = Running::spawn(command);
    for number in 0..1000 {
        let line = format!("t{number} east/bank east/ann 1\n");
        worker.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        assert!(worker.line().await.unwrap().ends_with(": paid"));
    }
    let session = rig.client(EAST).session();
    assert!(session.describe_snapshot("ledger").await.unwrap().is_some());
    let topic = session.client().topic("transfers").await.unwrap();
    let (mut reader, mut count) = (session.read([&topic], Start::Beginning, Until::End).await.unwrap(), 0);
    while reader.next().await.transpose().unwrap().is_some() {
        count += 1;
    }
    assert_eq!(count, 1000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn no_account_is_overdrawn_while_workers_and_nodes_are_killed_and_the_regions_split() {
    let (rig, progress) = (Rig::three_regions(|_| {}).await, Progress::default());
    let sessions = [EAST, CENTRAL, FAR].map(|region| rig.client(region).session());
    let (mut auditors, mut trimmers) = (Vec::new(), Vec::new());
    for session in &sessions {
        let topic = session.client().create_topic_with("transfers", 8, Retain::Forever).await.unwrap();
        let options = StateOptions { snapshot_every: None, trim: false };
        auditors.push(
            session.state_machine("ledger", &topic, Ledger::default(), checked_apply, options).await.unwrap(),
        );
        // The program keeps its history, so another replica trims under it.
        let options = StateOptions { snapshot_every: Some(100), trim: true };
        trimmers.push(
            session.state_machine("ledger", &topic, Ledger::default(), checked_apply, options).await.unwrap(),
        );
    }
    let audits = auditors.iter_mut().chain(&mut trimmers).map(async |auditor| {
        while !progress.is_over.load(SeqCst) {
            timeout(Duration::from_millis(100), auditor.follow()).await.ok().transpose().unwrap();
        }
    });
    let go_on = async || {
        let paid = || progress.paid.each_ref().map(|count| count.load(SeqCst));
        let before = paid();
        until("every region to pay", async || paid().iter().zip(before).all(|(now, was)| *now >= was + 100))
            .await;
    };
    let faults = async {
        for (alone, other, third) in [(FAR, EAST, CENTRAL), (EAST, CENTRAL, FAR), (CENTRAL, FAR, EAST)] {
            [other, third].into_iter().for_each(|other| rig.split(alone, other));
            go_on().await;
            rig.kill(&rig.nodes(alone)[0]);
            go_on().await;
            rig.restart(&rig.nodes(alone)[0]);
            rig.apply(Fault::Heal);
            go_on().await;
        }
        progress.is_over.store(true, SeqCst);
    };
    let customers = join_all((0..9).map(|number| customer(&rig, number % 3, number, &progress)));
    let (answers, ..) = tokio::join!(customers, join_all(audits), faults);

    let answers: BTreeMap<_, _> = answers.into_iter().flatten().collect();
    let told =
        |wanted| BTreeSet::from_iter(answers.iter().filter(|it| it.1 == wanted).map(|it| it.0.clone()));
    let (paid, declined, mut balances) = (told("paid"), told("declined"), BTreeMap::<String, i64>::new());
    for words in paid.iter().map(|line| line.split(' ').collect::<Vec<_>>()) {
        *balances.entry(words[1].into()).or_default() -= words[3].parse::<i64>().unwrap();
        *balances.entry(words[2].into()).or_default() += words[3].parse::<i64>().unwrap();
    }
    let kills = progress.kills_in_mid_transfer.into_inner();
    println!("{} paid, {} declined, {kills} workers killed", paid.len(), declined.len());
    assert!(paid.len() + declined.len() == answers.len() && !declined.is_empty() && kills > 0);
    for auditor in &mut auditors {
        auditor.catch_up().await.unwrap();
    }
    for ((auditor, session), region) in auditors.iter_mut().zip(&sessions).zip(REGIONS) {
        for other in &sessions {
            patiently("the heal", session.follow(&other.context())).await.unwrap();
        }
        let ledger = auditor.catch_up().await.unwrap();
        assert_eq!((&ledger.balances, &ledger.paid), (&balances, &paid), "in {region}");

        // A new worker has only a snapshot and the entries after it to go on.
        let topic = session.client().topic("transfers").await.unwrap();
        let mut reader = session.read([&topic], Start::Beginning, Until::End).await.unwrap();
        let first = reader.next().await;
        assert!(
            matches!(first, Some(Err(ReadError::Trimmed { .. }))),
            "nothing was trimmed in {region}: {first:?}"
        );
        let mut fresh = Command::new(program());
        let printed =
            fresh.arg(region).current_dir(&rig.shell.0).stdin(Stdio::null()).output().await.unwrap();
        assert_eq!(String::from_utf8_lossy(&printed.stdout), format!("{balances:?}\n"), "in {region}");
    }
}
