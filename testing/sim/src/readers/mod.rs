//! A family of seeds: restless groups, state machines, named writers and readers, in several regions.
//!
//! They run on the real SDK, and resume, cancel, rewind, time out and die at random points. Meanwhile regions are split for
//! seconds, and topics are raised, trimmed, expired, deleted and made again. See journal/560.

mod groups;
mod letters;
mod states;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Client, Entry, ReadError, Reader, Topic};
use sennit_wire::Origin;

use crate::faults::Growth;
use crate::rng::{RngExt, ms};
use crate::turns::{Turns, cancel_after};
use crate::{Output, Process, Shape, Tally, World};

const TURN: Duration = ms(50);
const ROUNDS: u32 = 8;
const MAX_SHARDS: u32 = 12;

/// That of a region which forgets. It is just enough for a live group.
const SHORT_RETENTION: Duration = ms(12_000);

/// What the programs were told.
#[derive(Default)]
struct Books {
    groups: groups::Notes,
    letters: letters::Notes,
    states: states::Notes,
}

struct Program {
    client: Client,
    random: Rng,
    turns: Turns,
    books: Rc<RefCell<Books>>,
    /// Its region has the short retention.
    forgets: bool,
}

impl Program {
    /// Rests for some turns, and returns whether to go on.
    async fn rest(&mut self, most_turns: u64) -> bool {
        self.turns.rest(self.random.u64(1..=most_turns)).await
    }

    async fn cancel_sometimes<T>(&mut self, call: impl Future<Output = T>) -> Option<T> {
        cancel_after(call, self.rest(20)).await
    }

    /// For one that is never deleted.
    async fn topic(&mut self, name: &str) -> Topic {
        loop {
            match self.client.topic(name).await {
                Err(error) if error.is_retryable() => _ = self.rest(1).await,
                found => return found.expect("the topic was made first"),
            }
        }
    }

    async fn raise(&self, name: &str) {
        if let Ok(topic) = self.client.describe_topic(name).await
            && 2 * topic.shard_count() <= MAX_SHARDS
        {
            self.client.resize_topic(name, 2 * topic.shard_count()).await.ok();
        }
    }
}

async fn read_rest(mut reader: Reader) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    while let Some(batch) = reader.next_batch().await {
        entries.extend(batch?);
    }
    Ok(entries)
}

struct Run {
    random: Rng,
    growth: Option<Growth>,
    world: World,
    turns: Turns,
    books: Rc<RefCell<Books>>,
    /// The region with the short retention, if any.
    forgetful: Option<Origin>,
    /// One for each region, which never dies.
    clerks: Vec<Process>,
    mortals: Vec<Process>,
    /// The clerks' programs, which all end.
    errands: Vec<Output<()>>,
}

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    let mut random = Rng::with_seed(seed.rotate_left(12));
    let sizes = random.pick(&[&[3, 1][..], &[1, 3], &[1, 1], &[1, 1], &[1, 1, 1], &[1, 1, 1]]);
    let mut shape = Shape { trims_shards: true, ..Shape::of(sizes, random.u16(1..=3), 3) };
    shape.remote_hop = ms(random.pick(&[3, 25, 75]));
    let forgetful = random.one_in(3).then(|| Origin(random.u8(..sizes.len() as u8)));
    *choices = format!("{shape}\nthe region that forgets: {forgetful:?}");

    let mut world = World::new(shape, random.u64(..));
    world.allow_unfired_faults();
    world.await_health();
    let clerks = world.regions().into_iter().map(|region| world.new_process(region)).collect();
    let (turns, books, mortals, errands) = Default::default();
    let mut run =
        Run { random, growth: Growth::of(seed), world, turns, books, forgetful, clerks, mortals, errands };
    run.prepare();
    (0..ROUNDS).for_each(|round| run.play(round));
    run.settle();
    run.judge_letters(tally);
    run.judge_states(tally);
    run.judge_groups(tally);
    tally.add_time(&run.world);
    run.world.finish();
}

impl Run {
    fn prepare(&mut self) {
        for region in self.world.regions() {
            let age = if self.forgetful == Some(region) { SHORT_RETENTION } else { ms(3_600_000) };
            let changed = self.world.change_settings(region, false, |it| it.set_retain_age(Some(age)));
            changed.expect("the retention is sound");
        }
        self.prepare_states();
        self.prepare_groups();
        self.world.shape.client.timeout = ms(self.random.pick(&[1500, 5000, 30_000]));
        self.clerks = self.world.regions().into_iter().map(|region| self.world.new_process(region)).collect();
        for region in self.world.regions() {
            self.send_clerk(region, Program::place_orders);
            self.send_clerk(region, Program::write_letters);
            self.send_clerk(region, Program::read_letters);
            self.send_clerk(region, Program::write_by_name);
            self.start_mortal(region, Program::keep_state);
        }
    }

    fn play(&mut self, round: u32) {
        if self.random.bool() {
            let cut_off = (!self.random.one_in(3)).then(|| self.any_region());
            trace!("readers: the region that is cut off is now {cut_off:?}");
            self.world.mend_all();
            cut_off.into_iter().for_each(|region| self.world.isolate(region));
        }
        for _ in 0..self.random.u32(4..12) {
            self.act(round);
            self.growth.iter_mut().for_each(|growth| growth.sometimes(&mut self.world, 20));
            let pause = self.random.any_scale(ms(2500));
            self.wait(pause);
        }
        if self.forgetful.is_some() && round == ROUNDS / 2 {
            self.kill_mortals();
            self.wait(SHORT_RETENTION + ms(4000));
        }
    }

    fn act(&mut self, round: u32) {
        let region = self.any_region();
        let node = self.random.pick(&self.world.nodes_of(region));
        match self.random.u32(..16) {
            0 => self.world.crash(node),
            1 => self.world.pause(node, self.random.up_to(ms(2500))),
            2..5 if !self.mortals.is_empty() => {
                let mortal = self.mortals.swap_remove(self.random.usize(..self.mortals.len()));
                self.world.kill_client(mortal.id);
            }
            5 if !self.mortals.is_empty() => {
                let id = self.mortals[self.random.usize(..self.mortals.len())].id;
                let pause = self.random.up_to(ms(5000));
                self.world.pause_client(id);
                self.wait(pause);
                self.world.resume_client(id);
            }
            6 => self.start_mortal(region, Program::keep_state),
            _ => self.act_on_group(region, round),
        }
    }

    fn settle(&mut self) {
        self.world.mend_all();
        self.wait(ms(3000));
        self.turns.close();
        let errands = std::mem::take(&mut self.errands);
        self.outwait(|_| {
            errands.iter().position(|it| !it.is_ready()).map(|it| format!("program {it} is stuck"))
        });
        self.kill_mortals();
        self.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        self.wait(ms(2000));
        self.world.shape.client.timeout = ms(30_000);
    }

    fn any_region(&mut self) -> Origin {
        self.random.pick(&self.world.regions())
    }

    fn wait(&mut self, length: Duration) {
        let end = self.world.now() + length;
        while self.world.now() < end {
            self.world.run_for(TURN);
            attend(&mut self.world, &self.turns);
        }
    }

    fn outwait(&mut self, obstacle: impl Fn(&mut World) -> Option<String>) {
        self.world.outwait(|world| {
            attend(world, &self.turns);
            obstacle(world)
        });
    }

    fn program(&mut self, process: &Process) -> Program {
        let (client, random, turns) = (process.client(), self.random.fork(), self.turns.clone());
        Program {
            forgets: self.forgetful == Some(client.origin()),
            client,
            random,
            turns,
            books: self.books.clone(),
        }
    }

    fn send_clerk(&mut self, region: Origin, task: impl AsyncFnOnce(Program) + 'static) {
        let clerk = self.clerks[usize::from(region.0)].clone();
        let program = self.program(&clerk);
        self.errands.push(self.world.spawn(&clerk, async move { task(program).await }));
    }

    fn start_mortal(&mut self, region: Origin, task: impl AsyncFnOnce(Program) + 'static) {
        let process = self.world.new_process(region);
        let program = self.program(&process);
        self.world.spawn(&process, async move { task(program).await });
        self.mortals.push(process);
    }

    fn kill_mortals(&mut self) {
        self.mortals.drain(..).for_each(|mortal| self.world.kill_client(mortal.id));
    }

    /// Runs a task in a new process, while nothing fails.
    fn call<T: 'static>(&mut self, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let process = self.world.new_process(region);
        let client = process.client();
        let output = self.world.block_on(&process, async move { task(client).await });
        self.world.kill_client(process.id);
        output
    }
}

fn attend(world: &mut World, turns: &Turns) {
    world.all_nodes().for_each(|node| world.start(node));
    turns.begin_next();
}
