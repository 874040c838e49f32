//! The reader against a seeded model of servers, checked against the order worked out by brute force.
//!
//! `SEEDS=100000 cargo test --release -p sennit --test merge` runs more.

mod region;
mod subscriber;
mod world;

use std::collections::BTreeSet;
use std::task::Poll;

use sennit::machine::{FindDeps, Follow, OpenReader, Operation, ReaderCore, SessionState, Tuning};
use sennit::{ContextError, ReadError, Start, Until};
use sennit_wire::{Bookmark, BookmarkPart, Context, Epoch, Lane, Origin, Record, Shard, Stamp, Time};

use crate::region::Region;
use crate::world::{World, data_of};

/// Far more steps than any wait here should take.
const PATIENCE: usize = 200_000;

struct Trial {
    world: World,
    region: Region,
    session: SessionState,
    shards: Vec<Shard>,
    /// How many more of the world's steps may append.
    busy_steps: usize,
    delivered: Vec<Stamp>,
}

fn for_each_seed(origins: std::ops::RangeInclusive<u8>, mut test: impl FnMut(Trial)) {
    for seed in 0..std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut world = World::new(seed, fastrand::Rng::with_seed(!seed).u8(origins.clone()));
        let surely = world.random.u32(..world.layout.shards);
        let shards = (0..world.layout.shards).filter(|shard| *shard == surely || world.random.u8(..3) > 0);
        let shards = shards.map(Shard::from).collect();
        (0..world.random.usize(..600)).for_each(|_| world.step(true));
        let region = Region::new(&mut world, Origin(0));
        test(Trial {
            session: region.client.session(),
            world,
            region,
            shards,
            busy_steps: 600,
            delivered: Vec::new(),
        });
    }
}

impl Trial {
    fn step(&mut self) {
        for _ in 0..self.world.random.usize(..4) {
            self.world.step(self.busy_steps > 0);
            self.busy_steps = self.busy_steps.saturating_sub(1);
        }
        self.region.step(&mut self.world);
    }

    fn move_to(&mut self, origin: Origin) {
        self.region = Region::new(&mut self.world, origin);
        self.session = self.region.client.session();
    }

    fn run<E: Operation>(&mut self, operation: E) -> E::Output {
        let mut running = self.region.client.begin(self.region.now, operation);
        loop {
            match running.poll(&mut self.region.client, self.region.now) {
                Some(output) => return output,
                None => self.step(),
            }
        }
    }

    fn open(&mut self, start: Start, until: Until) -> ReaderCore {
        self.run(OpenReader::new(&self.session, self.shards.clone(), start, until)).unwrap()
    }

    /// Reads until `is_done`, or until the reader ends.
    fn read(
        &mut self,
        reader: &mut ReaderCore,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), ReadError> {
        for _ in 0..PATIENCE {
            if is_done(self) {
                return Ok(());
            }
            match reader.poll(&mut self.region.client, self.region.now) {
                Poll::Ready(None) => return Ok(()),
                Poll::Ready(Some(entry)) => {
                    let entry = entry?;
                    assert_eq!(entry.data, data_of(entry.stamp));
                    assert_eq!(entry.shards(), &self.world.entries[&entry.stamp].0[..]);
                    assert_eq!(self.session.context().seen[entry.origin()], entry.stamp);
                    self.delivered.push(entry.stamp);
                }
                Poll::Pending => self.step(),
            }
        }
        panic!("the reader is stuck after {} entries", self.delivered.len());
    }

    fn order(&self) -> Vec<Stamp> {
        self.world.order(self.region.origin, &self.shards)
    }

    /// Reads while the world is busy, lets it settle, and reads on until the region's last entry.
    fn read_everything(
        &mut self,
        reader: &mut ReaderCore,
        skipped: &BTreeSet<Stamp>,
    ) -> Result<Vec<Stamp>, ReadError> {
        self.read(reader, |trial| trial.busy_steps == 0)?;
        self.world.settle();
        let expected: Vec<_> = self.order().into_iter().filter(|stamp| !skipped.contains(stamp)).collect();
        self.read(reader, |trial| expected.is_empty() || trial.delivered.last() == expected.last())?;
        Ok(expected)
    }

    /// The local entries on the reader's shards that have been acknowledged.
    fn acknowledged(&self) -> Vec<Stamp> {
        let is_acknowledged =
            |stamp: &Stamp| stamp.origin() == self.region.origin && self.world.entries[stamp].1;
        self.order().into_iter().filter(is_acknowledged).collect()
    }
}

#[test]
fn a_follower_gets_the_regions_order_through_holds_and_tiny_buffers() {
    let mut rewinds = 0;
    for_each_seed(1..=4, |mut trial| {
        let mut reader = trial.open(Start::Oldest, Until::Forever);
        let expected = trial.read_everything(&mut reader, &BTreeSet::new()).unwrap();
        assert_eq!(trial.delivered, expected);
        rewinds += trial.region.rewinds;
    });
    assert!(rewinds > 0, "no cursor ever looked ahead");
}

#[test]
fn holds_that_are_all_slow_do_not_make_a_reader_fetch_its_stream_over_and_over() {
    let mut world = World::with_slow_holds();
    let mut region = Region::with_page_bytes(&mut world, Origin(0), 1000);
    region.loss = 0;
    let (session, shards) = (region.client.session(), vec![Shard(1)]);
    let mut trial = Trial { session, world, region, shards, busy_steps: 0, delivered: Vec::new() };
    let mut reader = trial.open(Start::Oldest, Until::End);
    trial.read(&mut reader, |_| false).unwrap();
    assert_eq!(trial.delivered, trial.order());
    let records = trial.world.sites[0].lanes[1].records.iter();
    let stream_bytes: usize = records.flat_map(Record::chunks).map(|run| run.bytes.len()).sum();
    assert!(trial.region.served_bytes < 3 * stream_bytes, "{} of {stream_bytes}", trial.region.served_bytes);
}

#[test]
fn a_region_that_is_cut_off_holds_up_nobody() {
    for_each_seed(2..=3, |mut trial| {
        trial.world.cut_off = Some(Origin(trial.world.random.u8(..2)));
        let mut reader = trial.open(Start::Oldest, Until::Forever);
        let expected = trial.read_everything(&mut reader, &BTreeSet::new()).unwrap();
        assert_eq!(trial.delivered, expected);
    });
}

#[test]
fn a_region_that_is_added_during_a_read_is_merged_in() {
    for_each_seed(1..=2, |mut trial| {
        let mut reader = trial.open(Start::Oldest, Until::Forever);
        trial.read(&mut reader, |trial| trial.busy_steps < 400).unwrap();
        trial.world.add_region();
        let expected = trial.read_everything(&mut reader, &BTreeSet::new()).unwrap();
        assert_eq!(trial.delivered, expected);
    });
}

#[test]
fn a_bookmark_moves_between_regions_with_nothing_skipped_or_repeated() {
    for_each_seed(1..=3, |mut trial| {
        let (mut start, mut earlier) = (Start::Oldest, BTreeSet::new());
        for _ in 0..5 {
            let mut reader = trial.open(start, Until::Forever);
            let wanted = trial.world.random.usize(..40);
            trial
                .read(&mut reader, |trial| trial.delivered.len() == wanted || trial.busy_steps == 0)
                .unwrap();
            let rest: Vec<_> = trial.order().into_iter().filter(|stamp| !earlier.contains(stamp)).collect();
            assert_eq!(trial.delivered, rest[..trial.delivered.len()]);
            earlier.extend(trial.delivered.drain(..));
            start = Start::Bookmark(reader.bookmark().to_string().parse().unwrap());
            let next = Origin(trial.world.random.u8(..trial.world.sites.len() as u8));
            trial.move_to(next);
            trial.busy_steps = 200;
        }
        let mut reader = trial.open(start, Until::Forever);
        let expected = trial.read_everything(&mut reader, &earlier).unwrap();
        assert_eq!(trial.delivered, expected);
    });
}

/// BUG-383: each cursor holds a record, however large.
#[test]
fn a_bookmark_of_more_parts_than_a_reader_has_room_for_gets_one_cursor_for_each_stream() {
    for_each_seed(1..=3, |mut trial| {
        let page_bytes = [2, 100, 1000, 1 << 20][trial.world.random.usize(..4)];
        let tuning = Tuning { page_bytes, reader_bytes: page_bytes - 1, ..Tuning::default() };
        trial.region = Region::with_tuning(&mut trial.world, Origin(0), tuning);
        trial.session = trial.region.client.session();
        // Each shard starts at some entry of each origin, or a little beyond.
        let stamps = Vec::from_iter(trial.world.entries.keys().copied());
        let parts = Vec::from_iter(trial.shards.iter().map(|shard| {
            let mut part = BookmarkPart { shards: vec![(*shard, *shard)], ..BookmarkPart::default() };
            for _ in 0..stamps.len().min(4) {
                let stamp = stamps[trial.world.random.usize(..stamps.len())];
                let beyond = Stamp::end_of(Epoch(stamp.epoch().0 + trial.world.random.u64(..3)));
                part.began[stamp.origin()] = if trial.world.random.bool() { stamp } else { beyond };
            }
            part
        }));
        let bookmark = Bookmark::from_parts(trial.session.context().cluster, parts.into_iter()).unwrap();
        let mut reader = trial.open(Start::Bookmark(bookmark.clone()), Until::Forever);
        trial.read(&mut reader, |trial| trial.busy_steps == 0).unwrap();
        trial.world.settle();
        let is_skipped = |stamp: &Stamp| {
            let places = trial.world.entries[stamp].0.iter().map(|it| bookmark.place_on(*it, stamp.origin()));
            places.flatten().all(|place| *stamp <= place)
        };
        let skipped = trial.order().into_iter().filter(is_skipped).collect();
        let expected = trial.read_everything(&mut reader, &skipped).unwrap();
        assert_eq!(trial.delivered, expected);
        let streams = trial.world.layout.data_lane_count() * trial.world.sites.len();
        assert!(trial.region.cursors() <= streams + 1, "{} cursors", trial.region.cursors());
    });
}

#[test]
fn a_read_to_the_end_has_all_that_was_acknowledged_or_delivered_before() {
    for_each_seed(1..=3, |mut trial| {
        let mut follower = trial.open(Start::Oldest, Until::Forever);
        trial.read(&mut follower, |trial| trial.busy_steps < 300).unwrap();
        let owed = [std::mem::take(&mut trial.delivered), trial.acknowledged()].concat();
        trial.move_to(Origin(0));
        let mut reader = trial.open(Start::Oldest, Until::End);
        trial.read(&mut reader, |_| false).unwrap();
        trial.world.settle();
        assert_eq!(trial.delivered, trial.order()[..trial.delivered.len()]);
        assert!(owed.iter().all(|stamp| trial.delivered.contains(stamp)));
    });
}

#[test]
fn a_read_to_the_end_has_what_a_followed_context_names() {
    for_each_seed(2..=3, |mut trial| {
        let Some(&stamp) = trial.acknowledged().last() else { return };
        let mut context = trial.session.context();
        context.seen[Origin(0)] = stamp;
        trial.move_to(Origin(1));
        trial.run(Follow::new(&trial.session, context)).unwrap();
        let mut reader = trial.open(Start::Oldest, Until::End);
        while let Poll::Pending | Poll::Ready(Some(Ok(_))) =
            reader.poll(&mut trial.region.client, trial.region.now)
        {
            trial.step();
        }
        assert!(reader.bookmark().delivered[Origin(0)] >= stamp);
    });
}

#[test]
fn a_tail_skips_the_past_and_misses_nothing_after_it_opens() {
    for_each_seed(1..=3, |mut trial| {
        let past = trial.acknowledged();
        let reader = trial.open(Start::End, Until::Forever);
        let (began, existing) = (reader.bookmark().began, trial.world.entries.clone());
        // Its bookmark has only bounds, and must still work anywhere.
        let next = Origin(trial.world.random.u8(..trial.world.sites.len() as u8));
        trial.move_to(next);
        let mut reader = trial.open(Start::Bookmark(reader.bookmark()), Until::Forever);
        trial.read(&mut reader, |trial| trial.busy_steps == 0).unwrap();
        trial.world.settle();
        let skipped: BTreeSet<_> =
            trial.order().into_iter().filter(|stamp| *stamp <= began[stamp.origin()]).collect();
        let expected = trial.read_everything(&mut reader, &skipped).unwrap();
        assert_eq!(trial.delivered, expected);
        assert!(past.iter().all(|stamp| skipped.contains(stamp)));
        let is_single = |stamp: &&Stamp| trial.world.entries[stamp].0.len() == 1;
        assert!(skipped.iter().filter(is_single).all(|stamp| existing.contains_key(stamp)));
    });
}

#[test]
fn the_bookmark_of_a_tail_in_a_quiet_cluster_resumes_abroad() {
    for_each_seed(2..=3, |mut trial| {
        trial.busy_steps = 0;
        trial.world.settle();
        let bookmark = trial.open(Start::End, Until::Forever).bookmark();
        trial.move_to(Origin(1));
        let mut reader = trial.open(Start::Bookmark(bookmark), Until::End);
        trial.read(&mut reader, |_| false).unwrap();
        assert_eq!(trial.delivered, []);
    });
}

/// Each stream is trimmed to a place of its own, with no horizon, as in a region that was added or restored.
#[test]
fn the_oldest_start_moves_past_what_was_trimmed() {
    for_each_seed(1..=3, |mut trial| {
        (0..6).for_each(|_| trial.world.trim(Origin(0)));
        trial.busy_steps = 0;
        trial.world.settle();
        let mut reader = trial.open(Start::Oldest, Until::End);
        if let Err(error) = trial.read(&mut reader, |_| false) {
            assert!(matches!(error, ReadError::Holes { .. }), "{error}");
            trial.delivered.clear();
            reader = trial.open(Start::Remains, Until::End);
            trial.read(&mut reader, |_| false).unwrap();
        }
        let is_kept = |stamp: &Stamp| {
            let first = trial.delivered.iter().find(|first| first.origin() == stamp.origin());
            *stamp >= *first.unwrap_or(&reader.bookmark().began[stamp.origin()].plus(1))
        };
        assert_eq!(trial.delivered, trial.order().into_iter().filter(is_kept).collect::<Vec<_>>());
    });
}

#[test]
fn trimming_ahead_of_a_reader_is_an_error_and_never_a_skip() {
    let mut errors = 0;
    for_each_seed(1..=3, |mut trial| {
        let start = Start::Bookmark(trial.open(Start::Oldest, Until::Forever).bookmark());
        trial.world.trim(Origin(0));
        let mut reader = trial.open(start, Until::Forever);
        match trial.read_everything(&mut reader, &BTreeSet::new()) {
            Ok(expected) => assert_eq!(trial.delivered, expected),
            Err(ReadError::Trimmed { .. }) => errors += 1,
            Err(other) => panic!("{other}"),
        }
        assert_eq!(trial.delivered, trial.order()[..trial.delivered.len()]);
    });
    assert!(errors > 0);
}

#[test]
fn a_remote_entry_whose_admission_was_trimmed_is_an_error() {
    let mut errors = 0;
    for_each_seed(2..=3, |mut trial| {
        trial.world.settle();
        let mut bookmark = trial.open(Start::End, Until::Forever).bookmark();
        (bookmark.began[Origin(1)], trial.busy_steps) = (Stamp::ZERO, 0);
        trial.world.settle();
        (0..8).for_each(|_| trial.world.trim(Origin(0)));
        trial.world.sites[0].trimmed.retain(|stream, _| stream.origin == Origin(0));
        let mut expected = trial.order();
        expected.retain(|stamp| *stamp > bookmark.began[stamp.origin()]);
        let mut reader = trial.open(Start::Bookmark(bookmark), Until::End);
        match trial.read(&mut reader, |_| false) {
            Ok(()) => assert_eq!(trial.delivered, expected),
            Err(ReadError::Trimmed { region }) => errors += usize::from(region == "r1"),
            Err(other) => panic!("{other}"),
        }
    });
    assert!(errors > 0);
}

#[test]
fn an_idle_follower_only_renews_its_reads() {
    for_each_seed(1..=3, |mut trial| {
        trial.region.loss = 0;
        let mut reader = trial.open(Start::Oldest, Until::Forever);
        trial.read_everything(&mut reader, &BTreeSet::new()).unwrap();
        let quiet_from = Time(trial.region.now.0 + 3_000_000_000);
        trial.read(&mut reader, |trial| trial.region.now > quiet_from).unwrap();
        let before = trial.region.requests;
        trial.read(&mut reader, |trial| trial.region.now.0 > quiet_from.0 + 1_900_000_000).unwrap();
        let (cursors, pings) = (trial.world.layout.data_lane_count() * trial.world.sites.len() + 1, 6);
        assert!(trial.region.requests - before <= cursors + pings);
    });
}

#[test]
fn links_are_those_of_the_entrys_epoch() {
    for_each_seed(1..=3, |mut trial| {
        trial.world.settle();
        let Some(stamp) = trial.world.random.clone().choice(trial.order()) else { return };
        assert_eq!(
            trial.run(FindDeps::new(stamp)),
            Ok(trial.world.site(stamp.origin()).epochs[&stamp.epoch()])
        );
    });
}

#[test]
fn a_context_or_bookmark_that_cannot_be_honoured_gets_a_clear_error_and_moves_no_clock() {
    let mut world = World::new(1, 2);
    let region = Region::new(&mut world, Origin(0));
    let (session, shards) = (region.client.session(), vec![Shard(0)]);
    let mut trial = Trial { session, world, region, shards, busy_steps: 100, delivered: Vec::new() };
    let empty = trial.session.context();
    let mut follow = |place, lane, origin| {
        let (mut context, stamp) = (empty.clone(), Stamp::new(Epoch(1 << 40), 1, Lane(lane), Origin(origin)));
        context.seen[Origin(place)] = stamp;
        trial.run(Follow::new(&trial.session, context)).unwrap_err()
    };
    for (place, lane, origin) in [(0, 0, 0), (1, 0, 0), (1, 257, 1), (5, 0, 5)] {
        assert!(matches!(follow(place, lane, origin), ContextError::Forged(_)));
    }
    // The other region may have grown to lane 99 since this one last heard from it.
    for lane in [0, 99] {
        assert!(matches!(follow(1, lane, 1), ContextError::NotYetHere { region, .. } if region == "r1"));
    }
    let foreign = Context { cluster: Default::default(), ..empty.clone() };
    assert_eq!(trial.run(Follow::new(&trial.session, foreign.clone())), Err(ContextError::OtherCluster));
    assert!(trial.region.client.after().epoch() < Epoch(1000));
    assert_eq!(trial.session.context(), empty);

    let mut bookmark = trial.open(Start::Oldest, Until::End).bookmark();
    let mut open =
        |shards, start| trial.run(OpenReader::new(&trial.session, shards, start, Until::End)).err();
    assert_eq!(open(vec![], Start::Oldest), Some(ReadError::NoShards));
    assert_eq!(open(vec![Shard(99)], Start::Oldest), Some(ReadError::UnknownShard(Shard(99))));
    bookmark.cluster = foreign.cluster;
    let other_cluster = ReadError::Bookmark(ContextError::OtherCluster);
    assert_eq!(open(vec![Shard(0)], Start::Bookmark(bookmark.clone())), Some(other_cluster));
    bookmark.shards[0].1 = Shard(1);
    assert_eq!(open(vec![Shard(0)], Start::Bookmark(bookmark)), Some(ReadError::OtherShards));
}
