//! Promises 7, 8 and 9 while a link inside a region stays cut. One seed in sixteen runs this in a second world.
//!
//! The usual faults soon heal, and overlap, so nothing there times a region that has to live with a cut.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Start, Until};
use sennit_wire::{Origin, Time};

use crate::rng::{RngExt, ms};
use crate::{AppendId, Party, ReaderId, SessionId, Shape, World};

/// For a dead client's appends, and so for a live one's, which may be behind them.
const LOCAL_WITHIN: Duration = ms(2000);
const FLOW_WITHIN: Duration = ms(1000);
const ALL_WITHIN: Duration = ms(5000);

const APPEND_EVERY: Duration = ms(40);
const CUTS: usize = 2;

/// A writer and a reader of every shard.
struct Clients {
    region: Origin,
    writer: SessionId,
    reader: ReaderId,
    appends: Vec<(Time, AppendId)>,
    /// What the other region appended in the last split.
    backlog: BTreeSet<AppendId>,
}

pub struct Cuts {
    random: Rng,
    world: World,
    clients: Vec<Clients>,
    story: String,
}

impl Cuts {
    pub fn is_in(seed: u64) -> bool {
        seed % 16 == 12
    }

    /// Returns how many cuts it timed.
    pub fn run(seed: u64, choices: &mut String, delays: &mut Vec<String>) -> u64 {
        let mut random = Rng::with_seed(seed.rotate_left(28));
        let sizes = [random.u16(3..=6), random.u16(3..=5)];
        let lanes = random.pick(&[2, 4, 8]);
        let mut shape = Shape::of(&sizes, lanes, lanes.into());
        shape.remote_hop = ms(random.pick(&[3, 25, 75]));
        choices.push_str(&format!("\nand then lasting cuts in {shape}"));

        let mut world = World::new(shape, random.u64(..));
        world.await_health();
        let shards = Vec::from_iter(0..lanes.into());
        let clients = Vec::from_iter(world.regions().into_iter().map(|region| {
            let (writer, reading) = (world.new_session(region), world.new_session(region));
            let reader = world.read(reading, &shards, Start::Oldest, Until::Forever);
            Clients { region, writer, reader, appends: Vec::new(), backlog: BTreeSet::new() }
        }));
        let mut this = Self { random, world, clients, story: String::new() };
        for _ in 0..CUTS {
            this.cut_as_a_client_dies();
            delays.extend(this.split_and_heal());
            this.world.mend_all();
            this.world.await_health();
        }
        this.world.finish_with_delays(delays);
        CUTS as u64
    }

    fn cut_as_a_client_dies(&mut self) {
        let lead = ms(self.random.u64(200..1000));
        self.load_for(lead);
        let region = self.random.pick(&self.world.regions());
        let doomed = self.world.new_session(region);
        for _ in 0..self.random.u8(5..30) {
            self.append(doomed);
            self.world.run_for(self.random.up_to(ms(2)));
        }
        let mut nodes = self.world.nodes_of(region);
        self.random.shuffle(&mut nodes);
        let links = &[(nodes[0], nodes[1]), (nodes[1], nodes[0])][..self.random.usize(1..=2)];
        links.iter().for_each(|(from, to)| self.world.cut(Party::Node(*from), Party::Node(*to)));
        self.world.freeze_client(self.world.client_of(doomed));
        self.story = format!("{links:?} were cut at {:?}", self.world.now());
        trace!("{}", self.story);
        let length = LOCAL_WITHIN + self.random.up_to(ms(4000));
        self.load_for(length);
        self.world.kill_client(self.world.client_of(doomed));
    }

    /// Returns its story if the first entries were late.
    fn split_and_heal(&mut self) -> Option<String> {
        let [east, far] = [0, 1].map(|region| self.world.nodes_of(Origin(region)));
        let pairs =
            east.iter().flat_map(|one| far.iter().map(|other| (Party::Node(*one), Party::Node(*other))));
        let links = Vec::from_iter(pairs.flat_map(|(one, other)| [(one, other), (other, one)]));
        let (split_at, length) = (self.world.now(), ms(self.random.u64(200..3000)));
        links.iter().for_each(|(from, to)| self.world.cut(*from, *to));
        self.load_for(length);
        links.iter().for_each(|(from, to)| self.world.mend(*from, *to));

        let (healed_at, mut delay) = (self.world.now(), None);
        for (writing, reading) in [(0, 1), (1, 0)] {
            let appends =
                self.clients[writing].appends.iter().filter(|(at, _)| (split_at..healed_at).contains(at));
            let backlog = BTreeSet::from_iter(appends.map(|(_, append)| *append));
            self.clients[reading].backlog = backlog;
        }
        while let Some(arrived) = self.clients.iter().filter_map(|it| it.arrived_if_behind(&self.world)).min()
        {
            let waited = self.world.now() - healed_at;
            let late = format!(
                "a heal was late: {arrived} entries came in {waited:?} from {healed_at:?}; {}",
                self.story
            );
            assert!(waited <= ALL_WITHIN, "{late}");
            if arrived == 0 && waited > FLOW_WITHIN {
                delay = Some(late);
            }
            self.load_for(APPEND_EVERY);
        }
        delay
    }

    fn append(&mut self, session: SessionId) -> AppendId {
        let count = self.random.usize(1..=3);
        let shards = self.random.choose_multiple(0..self.world.cluster.shards, count);
        if self.random.bool() {
            self.world.append(session, &shards)
        } else {
            self.world.append_keyed(session, &shards)
        }
    }

    /// Every append must be acknowledged, and read in its own region, in time.
    fn load_for(&mut self, length: Duration) {
        let end = self.world.now() + length;
        while self.world.now() < end {
            for place in 0..self.clients.len() {
                let append = self.append(self.clients[place].writer);
                self.clients[place].appends.push((self.world.now(), append));
            }
            self.world.run_for(APPEND_EVERY);
            let (world, ages) = (&self.world, LOCAL_WITHIN..LOCAL_WITHIN + APPEND_EVERY);
            for Clients { region, reader, appends, .. } in &self.clients {
                for (at, append) in appends.iter().filter(|(at, _)| ages.contains(&(world.now() - *at))) {
                    assert!(
                        world.acknowledged_stamp(*append).is_some()
                            && world.reading(*reader).delivered.contains(append),
                        "a cut link held up region {region}'s append of {at:?}; {}",
                        self.story
                    );
                }
            }
        }
    }
}

impl Clients {
    /// How much of the backlog the reader has, unless that is all of it.
    fn arrived_if_behind(&self, world: &World) -> Option<usize> {
        let arrived =
            world.reading(self.reader).delivered.iter().filter(|it| self.backlog.contains(it)).count();
        (arrived < self.backlog.len()).then_some(arrived)
    }
}
