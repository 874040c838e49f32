//! BUG-383: the parts of a bookmark share one cursor for each stream, and still give the region's order exactly.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Bookmark, Start, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{AppendId, NetworkFaults, Scope, SessionId, Shape, World};
use sennit_wire::{BookmarkPart, Epoch, Lane, Origin, Response, Shard, ShardSet, Stamp};

const EAST: Origin = Origin(0);
const SEEDS: u64 = 12;
const SHARDS: u32 = 12;
const STEP: Duration = Duration::from_millis(10);

struct Trial {
    world: World,
    random: Rng,
    writers: Vec<SessionId>,
    shards_of: BTreeMap<AppendId, Vec<u32>>,
}

fn sets(shards: impl IntoIterator<Item = u32>) -> Vec<ShardSet> {
    shards.into_iter().map(ShardSet::from).collect()
}

impl Trial {
    /// Its readers have room for less than a page, so any two parts on a lane share a cursor.
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut shape = Shape::of(&vec![3; random.usize(1..=3)], random.u16(1..=3), SHARDS);
        shape.client.reader_bytes = [1, 4 << 10, 1 << 20][random.usize(..3)];
        shape.client.page_bytes = shape.client.reader_bytes + 100;
        shape.storage.cache_bytes = [0, 64 << 20][random.usize(..2)];
        shape.trims_shards = true;
        let mut world = World::new(shape, seed);
        world.await_health();
        let writers = world.regions().into_iter().map(|region| world.new_session(region)).collect();
        Self { world, random, writers, shards_of: BTreeMap::new() }
    }

    /// Appends in every region, with a failover now and then, and a client that dies with reservations open.
    fn work(&mut self, steps: usize) {
        let Self { world, random, writers, shards_of } = self;
        let victim = random.choice(world.nodes_of(EAST)).filter(|_| random.u8(..4) == 0);
        let doomed = world.new_session(random.choice(world.regions()).unwrap());
        for step in 0..steps {
            if step == steps / 2 {
                victim.into_iter().for_each(|node| world.crash(node));
            }
            for writer in writers.iter().chain([&doomed]) {
                let count = [1, 1, 2, 3][random.usize(..4)];
                let mut shards = random.choose_multiple(0..SHARDS, count);
                shards.sort_unstable();
                shards_of.insert(world.append_sized(*writer, &shards, random.usize(8..1000)), shards);
            }
            world.run_for(if step + 1 < steps { STEP } else { Duration::from_micros(random.u64(..3000)) });
        }
        world.kill_client(world.client_of(doomed));
        victim.into_iter().for_each(|node| world.start(node));
    }

    /// Where followers in any region were, at different times, on a few shards each.
    fn pieces(&mut self) -> Vec<(Vec<u32>, Bookmark)> {
        let (all, mut left) = (Vec::from_iter(0..SHARDS), Vec::from_iter(0..SHARDS));
        let follow = |writer: &SessionId| self.world.read(*writer, &all, Start::Beginning, Until::Forever);
        let (followers, mut pieces) = (Vec::from_iter(self.writers.iter().map(follow)), Vec::new());
        self.random.shuffle(&mut left);
        while !left.is_empty() {
            self.work(8);
            let follower = self.random.choice(&followers).unwrap();
            let Some(place) = self.world.reading(*follower).bookmark.clone() else { continue };
            let shards = left.split_off(left.len().saturating_sub(self.random.usize(1..=2)));
            pieces.push((
                shards.clone(),
                place.split(sets(shards).iter().flat_map(|it| it.known_shards())).unwrap(),
            ));
        }
        followers.into_iter().for_each(|follower| self.world.abandon(follower));
        pieces
    }

    /// Follows every shard under faults, stopping and resuming now and then, and at last reads to the end.
    fn read(&mut self, mut start: Start) -> Vec<AppendId> {
        let (session, mut delivered) = (self.world.new_session(EAST), Vec::new());
        let faults = NetworkFaults { lost: 2, repeated: 5, delayed: 10, longest_delay: 3 * STEP };
        self.world.set_faults(Scope::Inside(EAST), self.random.bool().then_some(faults));
        for _ in 0..self.random.usize(..6) {
            let reader =
                self.world.read_sets(session, sets(0..SHARDS), (start.clone(), None), Until::Forever);
            let steps = self.random.usize(1..12);
            self.work(steps);
            let reading = self.world.reading(reader);
            assert_eq!(reading.ending, None);
            delivered.extend(&reading.delivered);
            let place = reading.bookmark.as_ref().filter(|_| !delivered.is_empty());
            start = place.map_or(start, |it| it.to_string().parse().unwrap());
            self.world.abandon(reader);
        }
        self.world.set_faults(Scope::Inside(EAST), None);
        self.settle();
        let reader = self.world.read_sets(session, sets(0..SHARDS), (start, None), Until::End);
        self.world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert_eq!(self.world.reading(reader).ending, Some(Ok(())));
        [&delivered[..], &self.world.reading(reader).delivered].concat()
    }

    fn settle(&mut self) {
        self.world.outwait(|world| world.unfinished_operation());
        self.world.await_health();
        self.world.run_for(Duration::from_secs(3));
    }
}

fn assert_same(seed: u64, delivered: &[AppendId], wanted: &[AppendId]) {
    let same = delivered.iter().zip(wanted).take_while(|(got, wanted)| got == wanted).count();
    assert_eq!(delivered.get(same), wanted.get(same), "seed {seed}, at {same} of {}", wanted.len());
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_joined_bookmark_gives_what_each_part_lacks_in_the_regions_order() {
    for seed in 0..SEEDS {
        let mut trial = Trial::new(seed);
        let pieces = trial.pieces();
        let joined = Bookmark::join(pieces.iter().map(|(_, piece)| piece)).unwrap();
        let delivered = trial.read(Start::Bookmark(joined.clone()));
        let (session, mut stamps) = (trial.world.new_process(EAST), Vec::new());
        let reading = session.client().session();
        let all = trial.world.block_on(&session, async move {
            let mut reader = reading.read(0..SHARDS, Start::Beginning, Until::End).await.unwrap();
            while let Some(entry) = reader.next().await {
                stamps.push(entry.unwrap().stamp);
            }
            stamps
        });
        let order = trial.world.replay(EAST, &Vec::from_iter(0..SHARDS));
        assert_eq!(order.len(), all.len());
        let lacks = |(append, stamp): &(AppendId, Stamp)| {
            let place = |shard: &u32| joined.place_on(Shard::from(*shard), stamp.origin()).unwrap();
            trial.shards_of[append].iter().any(|shard| *stamp > place(shard))
        };
        let wanted = Vec::from_iter(order.into_iter().zip(all).filter(lacks).map(|(append, _)| append));
        assert_same(seed, &delivered, &wanted);
    }
}

/// Each shard has a cutoff of its own. The order is taken from a reader of one part, before the trims.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_read_from_the_oldest_gives_all_that_many_cutoffs_leave() {
    for seed in 0..SEEDS {
        let mut trial = Trial::new(seed);
        let (session, all) = (trial.writers[0], Vec::from_iter(0..SHARDS));
        let witness = trial.world.read(session, &all, Start::Beginning, Until::Forever);
        let mut passed = BTreeMap::new();
        let mut trims = Vec::new();
        for shard in 0..SHARDS - 2 {
            trial.work(8);
            let reading = trial.world.reading(witness);
            let shard = (shard * 5) % SHARDS;
            passed.insert(shard, reading.delivered.len());
            trims.extend(reading.bookmark.clone().map(|place| (shard, place)));
        }
        trial.settle();
        trims.into_iter().for_each(|(shard, place)| trial.world.trim(session, sets([shard]), place));
        trial.settle();
        let delivered = trial.read(Start::Oldest);
        let is_left = |(place, append): &(usize, &AppendId)| {
            trial.shards_of[*append].iter().any(|shard| passed.get(shard).is_none_or(|count| place >= count))
        };
        let order = trial.world.reading(witness).delivered.iter().enumerate();
        assert_same(seed, &delivered, &Vec::from_iter(order.filter(is_left).map(|(_, append)| *append)));
    }
}

/// The reader has the room of an HTTP follower. What it holds is what dropping it frees.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_follower_of_128_parts_with_large_entries_holds_at_most_32_mb() {
    const PARTS: u32 = 128;
    let mut shape = Shape::of(&[1], 16, PARTS);
    (shape.client.reader_bytes, shape.storage.cache_bytes) = (2 << 20, 0);
    let mut world = World::healthy(shape);
    let writer = world.new_session(EAST);
    for shard in 0..PARTS {
        let append = world.append_sized(writer, &[shard], 1_000_000);
        world.await_append(append).unwrap();
    }
    // As `bookmark join` makes from readers of one shard each, all of them still before their first entry.
    let parts = (0..PARTS).map(|number| {
        let shards = vec![(Shard::from(number), Shard::from(number))];
        let mut part = BookmarkPart { shards, ..BookmarkPart::default() };
        part.began[EAST] = Stamp::new(Epoch(1), (number + 1).into(), Lane(0), EAST);
        part
    });
    let bookmark = Bookmark::from_parts(world.context_of(writer).cluster, parts).unwrap();
    let process = world.new_process(EAST);
    for taken in [1, 20] {
        let (session, start) = (process.client().session(), Start::Bookmark(bookmark.clone()));
        let reader = world.block_on(&process, async move {
            let mut reader = session.read(0..PARTS, start, Until::Forever).await.unwrap();
            for _ in 0..taken {
                reader.next().await.unwrap().unwrap();
            }
            reader
        });
        world.run_for(Duration::from_secs(3));
        let freed = async move { -allocation_counter::measure(|| drop(reader)).bytes_current };
        let held_mb = world.block_on(&process, freed) >> 20;
        assert!((1..=32).contains(&held_mb), "after {taken} entries it holds {held_mb} MB");
    }
}

/// BUG-1160. One cutoff on two lanes makes two extra parts. Lane 1 hears of no horizon, so only lane 0 drops records.
#[test]
fn a_read_from_the_oldest_hears_of_retention_before_it_shares_cursors() {
    let mut shape = Shape::of(&[3], 2, 4);
    (shape.client.reader_bytes, shape.client.page_bytes) = (4 << 10, 4 << 10);
    (shape.storage.retain_age, shape.trims_shards) = (Some(Duration::from_secs(2)), true);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.drop_messages(|it| matches!(it.to_head(), Some((Lane(1), HeadMessage::Horizons(..)))));
    let old = world.append_sized(session, &[1], 2000);
    world.await_append(old).unwrap();
    let marker = world.read(session, &[2, 3], Start::End, Until::End);
    world.run_until("a bookmark", |world| world.reading(marker).ending.is_some());
    world.trim(session, sets([2, 3]), world.reading(marker).bookmark.clone().unwrap());
    world.append_in_turn(session, 2, 3);
    world.run_for(Duration::from_secs(5));
    let new = world.append_in_turn(session, 0, 1);

    // The cutoffs come before the first pages.
    world.delay_messages(STEP, |it| matches!(it.response(), Some(Response::Read { .. })));
    let reader = world.read(session, &[0, 1, 2, 3], Start::Oldest, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).ending, Some(Ok(())));
    assert_eq!(world.reading(reader).delivered, new);
}
