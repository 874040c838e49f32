//! Topics that are raised and deleted under the usual faults. One seed in eight runs this in a second world.
//!
//! Programs on the real SDK append in each way that a raise must keep right, and note what they were told. Their notes are
//! then held against what every region has, what its follower got, and what a group did.

mod restless;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{
    AppendKey, Client, Conditions, Entry, GroupOptions, GroupOrder, NewEntry, ReadError, ShardSet, Start,
    Topic, Until,
};
use sennit_wire::{Origin, TopicId};

use crate::faults::{Fault, Faults, Growth};
use crate::liveness::attend;
use crate::rng::{RngExt, ms};
use crate::turns::Turns;
use crate::{Process, Shape, World};

const LENGTH: Duration = ms(2500);
const KEYS: u32 = 7;
const BATCH_ENTRIES: u32 = 9;

/// A program, and one of its entries. Its entries of one key must be in the order of their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Note {
    program: u32,
    number: u32,
}

impl Note {
    fn key(self) -> String {
        (self.number % KEYS).to_string()
    }

    fn entry(self) -> NewEntry<Vec<u8>> {
        NewEntry::new([self.program, self.number].map(u32::to_le_bytes).concat()).key(self.key())
    }

    fn of(entry: &Entry) -> Self {
        Self::in_data(&entry.data)
    }

    fn in_data(data: &[u8]) -> Self {
        let (words, _) = data.as_chunks();
        Self { program: u32::from_le_bytes(words[0]), number: u32::from_le_bytes(words[1]) }
    }
}

#[derive(Default)]
struct Books {
    turns: Turns,
    acknowledged: BTreeSet<Note>,
    refused: BTreeSet<Note>,
    followed: BTreeMap<Origin, Vec<Note>>,
    deleted: BTreeSet<TopicId>,
    raised_to: u32,
    restless: restless::Notes,
}

struct Program {
    id: u32,
    client: Client,
    /// As it was first looked up.
    topic: Topic,
    /// It has what the group has done.
    results: Topic,
    random: Rng,
    books: Rc<RefCell<Books>>,
}

impl Program {
    fn note(&self, number: u32) -> Note {
        Note { program: self.id, number }
    }

    /// Rests for some turns, and returns whether to go on.
    async fn rest(&mut self, most_turns: u64) -> bool {
        let turns = self.books.borrow().turns.clone();
        turns.rest(self.random.u64(1..=most_turns)).await
    }

    fn acknowledge(&self, numbers: impl IntoIterator<Item = u32>) {
        self.books.borrow_mut().acknowledged.extend(numbers.into_iter().map(|number| self.note(number)));
    }

    async fn raise(mut self) {
        while self.rest(80).await {
            let Ok(topic) = self.client.describe_topic("orders").await else { continue };
            let shards = topic.shard_count() * self.random.pick(&[2, 2, 3]);
            if shards <= 96 && self.client.resize_topic("orders", shards).await.is_ok() {
                let raised_to = &mut self.books.borrow_mut().raised_to;
                *raised_to = shards.max(*raised_to);
            }
        }
    }

    /// Creates, fills, raises and deletes one name. Each entry says which topic it was for.
    async fn churn(mut self) {
        while self.rest(20).await {
            self.client.create_topic("drafts", self.random.u32(1..4)).await.ok();
            let Ok(topic) = self.client.topic("drafts").await else { continue };
            let (session, data) = (self.client.session(), topic.id().to_string());
            session.append(&topic, &data).await.ok();
            let entries = read(&self.client, &topic, Start::Oldest).await.unwrap_or_default();
            assert!(entries.iter().all(|it| it.data == data), "K3: a topic has another's entries");
            if self.random.one_in(4) {
                self.client.resize_topic("drafts", 2 * topic.shard_count()).await.ok();
            } else if self.random.bool() && self.client.force_delete_topic("drafts").await.is_ok() {
                self.books.borrow_mut().deleted.insert(topic.id());
                assert!(session.append(&topic, &data).await.is_err(), "K3: a deleted topic took an append");
            }
        }
    }

    async fn pipeline(mut self) {
        let (session, mut in_flight) = (self.client.session(), Vec::new());
        while self.rest(1).await {
            for _ in 0..self.random.u32(..4) {
                in_flight.push(session.submit(&self.topic, self.note(in_flight.len() as u32).entry()).await);
            }
        }
        for (pending, number) in in_flight.into_iter().zip(0..) {
            match pending.await {
                Ok(_) => self.acknowledge([number]),
                Err(error) if error.is_definite() => {
                    _ = self.books.borrow_mut().refused.insert(self.note(number))
                }
                Err(_) => {}
            }
        }
    }

    /// Repeats each batch until it succeeds, and some of them long after.
    async fn send_batches(mut self) {
        let (session, mut done) = (self.client.session(), Vec::new());
        while self.rest(8).await {
            let index = if self.random.one_in(3) { self.random.usize(..=done.len()) } else { done.len() };
            let numbers = index as u32 * BATCH_ENTRIES..(index as u32 + 1) * BATCH_ENTRIES;
            let entries = Vec::from_iter(numbers.clone().map(|number| self.note(number).entry()));
            let key = AppendKey::undated(format!("{} {index}", self.id));
            match (session.append_batch(Some(&key), [&self.topic], &entries).await, done.get(index)) {
                (Ok(stamps), Some(first)) => assert_eq!(stamps, *first, "a batch's repeat got other stamps"),
                (Ok(stamps), None) => {
                    self.acknowledge(numbers);
                    done.push(stamps);
                }
                (Err(error), _) => {
                    let is_reused = matches!(error.cause.refusal(), Some(sennit::Refusal::KeyReused(_)));
                    assert!(!is_reused, "a batch's repeat was taken for another batch");
                }
            }
        }
    }

    /// Opens its name again after each failure, and sometimes with appends in flight.
    async fn write_by_name(mut self) {
        while self.rest(4).await {
            let Ok(writer) = self.client.writer(&self.id.to_string()).await else { continue };
            let mut in_flight = VecDeque::new();
            for number in 0.. {
                let note = self.note(number);
                match writer.was_committed(u64::from(number) + 1, [self.topic.key(note.key())]) {
                    Ok(true) => self.acknowledge([number]),
                    Ok(false) => in_flight.push_back((
                        number,
                        writer.submit(u64::from(number) + 1, [&self.topic], note.entry()).await,
                    )),
                    Err(_) => break,
                }
                if in_flight.len() > 6
                    && let Some((number, pending)) = in_flight.pop_front()
                {
                    let Ok(_) = pending.await else { break };
                    self.acknowledge([number]);
                    if self.random.one_in(40) || self.random.one_in(3) && !self.rest(2).await {
                        break;
                    }
                }
            }
        }
    }

    /// Several run under one id. Each appends the next number of one key, under a guard.
    async fn count(mut self) {
        let (session, mut next, mut start) =
            (self.client.session(), self.note(self.id % KEYS), Start::Beginning);
        while self.rest(6).await {
            let key = [self.topic.key(next.key())];
            let opened = match next.number % 2 {
                0 => session.read(key, start.clone(), Until::End).await,
                _ => session.read_only(key, start.clone(), Until::End).await,
            };
            let Ok(mut reader) = opened else { continue };
            while let Some(Ok(entry)) = reader.next().await {
                next.number += KEYS * u32::from(Note::of(&entry).program == self.id);
            }
            start = Start::Bookmark(without_filter(reader.bookmark()));
            let conditions = Conditions::new().tag(next.key()).unless_changed(&reader.bookmark());
            self.rest(10).await;
            if session.append_if([&self.topic], next.entry(), &conditions).await.is_ok() {
                self.acknowledge([next.number]);
            }
        }
    }

    async fn follow(mut self) {
        let mut reader = loop {
            match self.client.session().read([&self.topic], Start::Beginning, Until::Forever).await {
                Ok(reader) => break reader,
                Err(_) => _ = self.rest(1).await,
            }
        };
        while let Some(entry) = reader.next().await {
            let note = Note::of(&entry.expect("a follower waits out failures"));
            self.books.borrow_mut().followed.entry(self.client.origin()).or_default().push(note);
        }
    }

    async fn work_in_group(mut self) {
        loop {
            self.rest(20).await;
            let Ok(mut member) =
                self.client.session().join_group("pay", &self.topic, GroupOptions::default()).await
            else {
                continue;
            };
            while let Some(Ok(entries)) = member.next_batch(self.random.usize(1..40)).await {
                let result = Vec::from_iter(entries.iter().flat_map(|it| it.data.iter().copied()));
                member.commit_with([&self.results], result).await.ok();
            }
        }
    }
}

async fn read(client: &Client, set: impl Into<ShardSet>, start: Start) -> Result<Vec<Entry>, ReadError> {
    let (mut reader, mut entries) = (client.session().read([set], start, Until::End).await?, Vec::new());
    while let Some(batch) = reader.next_batch().await {
        entries.extend(batch?);
    }
    Ok(entries)
}

fn assert_in_order(notes: &[Note], whose: &str) {
    let mut last = BTreeMap::new();
    for note in notes {
        let before = last.insert((note.program, note.number % KEYS), note);
        assert!(before < Some(note), "K4: {whose} has {note:?} after {before:?}");
    }
}

pub struct Reshapes {
    random: Rng,
    world: World,
    faults: Faults,
    books: Rc<RefCell<Books>>,
}

impl Reshapes {
    pub fn is_in(seed: u64) -> bool {
        seed % 8 == 2
    }

    /// Returns how many entries it judged.
    pub fn run(seed: u64, choices: &mut String) -> u64 {
        use Fault::*;
        let mut random = Rng::with_seed(seed.rotate_left(24));
        let sizes = random.pick(&[&[4][..], &[3, 3], &[3, 3], &[3, 3, 3]]);
        let mut shape = Shape { trims_shards: true, ..Shape::of(sizes, random.u16(2..=5), 5) };
        shape.remote_hop = ms(random.pick(&[3, 25, 75]));
        shape.client.timeout = ms(random.pick(&[700, 3000, 30_000]));
        shape.client.batch_bytes = random.pick(&[1, 256 << 10]);
        // A program that dies takes its notes with it.
        let mut mix = Fault::random_mix(&mut random);
        mix.retain(|it| {
            !matches!(it, ClientKilled | ClientFrozen | RegionDestroyed | NodeDestroyed | NodeAdded | Drain)
        });
        // With programs the world follows no commits, so it cannot tell which disks may be damaged.
        mix.retain(|it| !matches!(it, BitFlip | Wipe | Rollback | Massacre));
        mix.push(Split);
        choices.push_str(&format!("\nand then raises and deletions under {mix:?} in {shape}"));

        let mut world = World::new(shape, random.u64(..));
        world.allow_unfired_faults();
        world.await_health();
        let faults = Faults::new(&world, random.fork(), mix, LENGTH);
        let mut this = Self { random, world, faults, books: Rc::default() };
        let tasks =
            Vec::from_iter(this.world.regions().into_iter().flat_map(|region| this.start_programs(region)));
        Growth::of(seed).iter_mut().for_each(|growth| growth.plan(&this.world, &mut this.faults, LENGTH, 3));
        this.run_faults();
        this.books.borrow().turns.close();
        this.outwait(|_| {
            tasks.iter().position(|task| !task.is_ready()).map(|it| format!("program {it} is stuck"))
        });
        this.judge()
    }

    /// Returns the outputs of those that end.
    fn start_programs(&mut self, region: Origin) -> Vec<crate::Output<()>> {
        let processes = [(); 3].map(|()| self.world.new_process(region));
        let shards = self.random.pick(&[1, 2, 2, 3]);
        let topic = self.call(&processes[0], async move |client| {
            client.create_topic("orders", shards).await.ok();
            client.topic("orders").await.expect("the cluster is healthy")
        });
        let results = self.call(&processes[0], async |client| {
            client.create_topic("done", 1).await.expect("the cluster is healthy")
        });
        // Regions that create a group in a split both work in it.
        let own = topic.clone();
        self.call(&processes[0], async move |client| {
            let options = GroupOptions { order: Some(GroupOrder::PerKey), ..GroupOptions::default() };
            if region == Origin(0) {
                client
                    .session()
                    .join_group("pay", &own, options)
                    .await
                    .expect("the cluster is healthy")
                    .leave()
                    .await;
            }
        });
        let mut outputs = Vec::new();
        for kind in [0, 1, 2, 3, 4, 5, 5, 6, 7, 7] {
            let process = &processes[self.random.usize(..processes.len())];
            let (id, client, random) =
                (10 * u32::from(region.0) + kind, process.client(), self.random.fork());
            let program = Program {
                id,
                client,
                topic: topic.clone(),
                results: results.clone(),
                random,
                books: self.books.clone(),
            };
            match kind {
                0 => outputs.push(self.world.spawn(process, program.raise())),
                1 => outputs.push(self.world.spawn(process, program.churn())),
                2 => outputs.push(self.world.spawn(process, program.pipeline())),
                3 => outputs.push(self.world.spawn(process, program.send_batches())),
                4 => outputs.push(self.world.spawn(process, program.write_by_name())),
                5 => outputs.push(self.world.spawn(process, program.count())),
                6 => _ = self.world.spawn(process, program.follow()),
                _ => _ = self.world.spawn(process, program.work_in_group()),
            }
        }
        outputs.push(self.start_restless_programs(&processes, &topic));
        outputs
    }

    fn call<T: 'static>(&mut self, process: &Process, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let client = process.client();
        self.world.block_on(process, async move { task(client).await })
    }

    fn run_faults(&mut self) {
        let Self { world, faults, .. } = self;
        let (end, mut turn_at) = (world.now() + LENGTH, world.now());
        while world.now() < end {
            world.step(turn_at.min(faults.next_at()));
            while let Some(notice) = world.take_notice() {
                faults.react(world, &notice);
            }
            if world.now() >= faults.next_at() {
                faults.act(world);
            }
            if world.now() >= turn_at {
                turn_at = world.now() + ms(15);
                self.books.borrow().turns.begin_next();
            }
        }
        faults.heal(world);
    }

    fn outwait(&mut self, obstacle: impl Fn(&mut World) -> Option<String>) {
        self.world.outwait(|world| {
            attend(world, &self.faults);
            self.books.borrow().turns.begin_next();
            obstacle(world)
        });
    }

    fn judge(mut self) -> u64 {
        self.outwait(|world| world.has_stall().then(|| "a stall goes on".into()));
        self.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        let settled_at = self.world.now() + ms(2000);
        self.outwait(|world| (world.now() < settled_at).then(String::new));
        let (books, mut all) = (self.books.clone(), BTreeSet::new());
        for region in self.world.regions() {
            let process = self.world.new_process(region);
            let (topics, entries) = self.call(&process, async |client| {
                loop {
                    let Ok(topics) = client.topics().await else { continue };
                    let orders = topics.last().expect("it is never deleted");
                    let Ok(entries) = read(&client, orders, Start::Beginning).await else { continue };
                    break (topics, entries);
                }
            });
            let notes = Vec::from_iter(entries.iter().map(Note::of));
            let followed = || books.borrow().followed.get(&region).cloned().unwrap_or_default();
            self.outwait(|_| {
                (!followed().starts_with(&notes)).then(|| "K4: a follower lacks entries".into())
            });
            assert_in_order(&notes, "the topic");
            self.outwait(|_| books.borrow().restless.obstacle(region, &notes));
            all = BTreeSet::from_iter(notes);
            let Books { acknowledged, refused, deleted, raised_to, .. } = &*books.borrow();
            assert_eq!(
                acknowledged.difference(&all).next(),
                None,
                "an entry that was said to be appended is missing"
            );
            assert_eq!(refused.intersection(&all).next(), None, "an entry that was refused is there");
            assert!(topics.iter().all(|it| !deleted.contains(&it.id())), "K3: a deleted topic is there");
            assert!(topics.last().is_some_and(|it| it.shard_count() >= *raised_to), "a raise was lost");
        }
        let (process, done) = (self.world.new_process(Origin(0)), Rc::new(RefCell::new(Vec::new())));
        let (session, results) = (process.client().session(), done.clone());
        self.world.spawn(&process, async move {
            let topic = session.client().topic("done").await.expect("the cluster is healthy");
            let mut reader =
                session.read([&topic], Start::Beginning, Until::Forever).await.expect("it waits");
            while let Some(Ok(entry)) = reader.next().await {
                results.borrow_mut().extend(entry.data.chunks(size_of::<Note>()).map(Note::in_data));
            }
        });
        self.outwait(|_| {
            (done.borrow().len() < all.len()).then(|| "the group has not done every entry".into())
        });
        assert_in_order(&done.borrow(), "the group");
        self.world.finish();
        all.len() as u64
    }
}

/// As release 0.7 made it. A program that wants only one key can then take turns to read it with a filter and without.
fn without_filter(bookmark: sennit::Bookmark) -> sennit::Bookmark {
    sennit::Bookmark { filter: Default::default(), ..bookmark }
}
