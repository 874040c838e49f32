//! Work with topics and with the newer kinds of start, which a quarter of the seeds do beside their other work.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use sennit::{Metadata, Retain, Start, Until};
use sennit_checker as history;
use sennit_wire::{Bookmark, PerOrigin, Shard, ShardSet, Stamp};

use crate::check::kept::Entry;
use crate::check::starts::Wanted;
use crate::rng::RngExt;
use crate::world::MAX_TOPIC_SHARDS;
use crate::{ReaderId, SessionId, World};

/// Few enough that regions often create the same one at once.
pub const NAMES: [&str; 3] = ["orders", "ledger", "audit"];

/// How many of its readers may be open at once.
const MAX_READERS: usize = 6;

pub struct TopicWork {
    random: Rng,
    /// What each name is created with.
    retentions: [Retain; NAMES.len()],
    readers: Vec<ReaderId>,
    /// The readers of the pieces of each bookmark that was split, and what that was for.
    splits: Vec<(Vec<ReaderId>, Vec<ShardSet>)>,
}

impl TopicWork {
    /// A seed that has retentions for its topics always has this work.
    pub fn of(seed: u64, retentions: Option<[Retain; NAMES.len()]>) -> Option<Self> {
        let random = Rng::with_seed(seed.rotate_left(32));
        let retentions = retentions.or(seed.is_multiple_of(4).then(Default::default))?;
        Some(Self { random, retentions, readers: Vec::new(), splits: Vec::new() })
    }

    pub fn act(&mut self, world: &mut World, session: SessionId) {
        let client = world.client_of(session);
        let (name, topics) = (self.random.pick(&NAMES), world.topics_of(client));
        let is_open = |id: &&ReaderId| {
            world.reading(**id).ending.is_none()
                && world.is_alive(world.client_of(world.reading(**id).session))
        };
        let may_read = self.readers.iter().filter(is_open).count() < MAX_READERS;
        match self.random.u8(..16) {
            _ if !world.is_awake(client) => {}
            0 => world.find_topic(client, name, self.random.bool()),
            number if number == 1 || topics.is_empty() && number < 9 => {
                let retain =
                    self.retentions[NAMES.iter().position(|it| *it == name).expect("it is one of them")];
                world.create_topic_with(client, name, self.random.u32(1..=MAX_TOPIC_SHARDS), retain)
            }
            2..9 => (0..self.random.u8(1..4)).for_each(|_| self.append(world, session)),
            9..14 if may_read => self.read(world, session),
            14 if may_read => self.split(world, session),
            15 => self.join(world, session),
            _ => {}
        }
    }

    /// Some of the client's topics, if it has any, and perhaps a numbered shard.
    fn some_sets(&mut self, world: &World, session: SessionId) -> Vec<ShardSet> {
        let (topics, count) = (world.topics_of(world.client_of(session)), self.random.pick(&[1, 1, 2]));
        let mut sets: Vec<_> = self.random.choose_multiple(topics.iter().map(ShardSet::from), count);
        if sets.is_empty() || self.random.one_in(3) {
            sets.push(self.random.u32(..world.cluster.shards).into());
        }
        sets
    }

    fn append(&mut self, world: &mut World, session: SessionId) {
        let key = self.random.bool().then(|| vec![self.random.u8(..); self.random.usize(..3)]);
        let headers =
            (0..self.random.pick(&[0, 0, 2])).map(|number| (format!("h{number}"), "value".into())).collect();
        let sets = self.some_sets(world, session);
        world.append_to(session, &sets, Metadata { key, headers });
    }

    fn read(&mut self, world: &mut World, session: SessionId) {
        let sets = self.some_sets(world, session);
        let is_read =
            |entry: &Entry| sets.iter().any(|set| (set.range().0..=set.range().1).contains(&entry.shard));
        // An application has only the stamps that it was given.
        let known =
            world.checks.kept.entries().filter(|it| is_read(it) && world.acknowledged_stamp(it.id).is_some());
        let entry = self.random.choice(known.collect::<Vec<_>>());
        let (start, told, wanted) = match (self.random.u8(..4), entry) {
            (0, Some(Entry { id, stamp, .. })) => {
                let places = shards_of(&sets).map(|shard| (shard, place_before(world, stamp))).collect();
                (Start::Stamp(stamp), history::Start::Entry { id: id.0 }, Wanted::After(places))
            }
            (1, Some(entry)) => {
                let time_ms = entry.time_ms.saturating_add_signed(self.random.pick(&[0, 0, 1, -50]));
                let time = SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
                (Start::Time(time), history::Start::Time, Wanted::Since { time_ms })
            }
            (2, _) => {
                let count = self.random.pick(&[0, 1, 2, 5, 30]);
                (Start::Last(count), history::Start::Last { count }, Wanted::Last(count as usize))
            }
            _ => (Start::Beginning, history::Start::Beginning, Wanted::After(BTreeMap::new())),
        };
        let until = self.random.pick(&[Until::End, Until::End, Until::End, Until::Forever]);
        let id = world.read_sets(session, sets, (start, Some(told)), until);
        world.reading_mut(id).wanted = Some(wanted);
        world.reading_mut(id).resumes =
            self.random.pick(&[None, None, Some(Until::End), Some(Until::Forever)]);
        self.readers.push(id);
    }

    /// Reads the pieces of some reader's bookmark, and may leave one of them where it is.
    fn split(&mut self, world: &mut World, session: SessionId) {
        let Some(reading) = self.random.choice(&self.readers).map(|id| world.reading(*id)) else { return };
        let Some(bookmark) = reading.bookmark.clone().filter(|it| it.ahead.0.is_empty()) else { return };
        let (sets, mut shards) = (reading.sets.clone(), reading.ids.clone());
        shards.retain(|shard| bookmark.split([shard]).is_ok());
        self.random.shuffle(&mut shards);
        let mut pieces = Vec::new();
        for shards in shards.chunks(shards.len().div_ceil(3)) {
            let piece = bookmark.split(shards).expect("they are its shards");
            pieces.push(self.resume(world, session, shards.iter().map(ShardSet::from).collect(), &[piece]));
        }
        if self.random.bool() {
            world.abandon(pieces[0]);
        }
        self.splits.push((pieces, sets));
    }

    fn join(&mut self, world: &mut World, session: SessionId) {
        let Some((pieces, sets)) = self.random.choice(&self.splits).cloned() else { return };
        let bookmarks: Vec<_> = pieces.iter().filter_map(|id| world.reading(*id).bookmark.clone()).collect();
        if shards_of(&sets).count() == pieces.iter().map(|id| world.reading(*id).ids.len()).sum::<usize>() {
            self.resume(world, session, sets, &bookmarks);
        }
    }

    /// Reads from the join of bookmarks that are each at one place.
    fn resume(
        &mut self,
        world: &mut World,
        like: SessionId,
        sets: Vec<ShardSet>,
        pieces: &[Bookmark],
    ) -> ReaderId {
        let mut places = BTreeMap::new();
        for piece in pieces {
            let mut place = piece.began;
            place.merge(&piece.delivered);
            let shards = piece.shards.iter().flat_map(|(first, last)| first.0..=last.0);
            places.extend(shards.map(|shard| (Shard(shard), place)));
        }
        let joined = Bookmark::join(pieces).expect("they share no shard");
        let start = Start::Bookmark(joined.to_string().parse().expect("a bookmark parses"));
        let wanted = match pieces.iter().map(|it| it.from_ms).min() {
            Some(time_ms @ 1..) => {
                Wanted::AfterAndSince { places, time_ms, delivered: joined.context().seen.into() }
            }
            _ => Wanted::After(places),
        };
        let session = world.new_session_on(world.client_of(like));
        let id = world.read_sets(session, sets, (start, None), Until::End);
        (world.reading_mut(id).wanted, world.reading_mut(id).bookmark) = (Some(wanted), Some(joined));
        self.readers.push(id);
        id
    }

    /// Once the regions have settled: each must have every topic and all of its entries, and so must every follower.
    pub fn conclude(&self, world: &mut World) {
        let sessions: Vec<_> = world.regions().into_iter().map(|region| world.new_session(region)).collect();
        for session in &sessions {
            NAMES.iter().for_each(|name| world.find_topic(world.client_of(*session), name, false));
        }
        world.outwait(|world| world.unfinished_operation());
        for session in sessions {
            for topic in world.topics_of(world.client_of(session)) {
                let start = (Start::Oldest, Some(history::Start::Oldest));
                world.read_sets(session, vec![(&topic).into()], start, Until::End);
            }
        }
        world.outwait(|world| world.unfinished_operation().or_else(|| straggler(world)));
    }
}

/// A follower from the beginning that lacks an entry which its region has.
fn straggler(world: &World) -> Option<String> {
    world.live_readers().into_iter().find_map(|id| {
        let reading = world.reading(id);
        let (region, Wanted::After(places)) = (world.home_of(reading.session), reading.wanted.as_ref()?)
        else {
            return None;
        };
        let admitted = world.checks.admissions.admitted_by(region);
        let is_owed = |entry: &Entry| {
            let origin = entry.stamp.origin();
            reading.ids.contains(&entry.shard)
                && (origin == region || entry.stamp.epoch() <= admitted[origin])
                && places.get(&entry.shard).is_none_or(|place| entry.stamp > place[origin])
        };
        let lacked =
            world.checks.kept.entries().find(|it| is_owed(it) && !reading.delivered.contains(&it.id))?;
        Some(format!("a follower of a topic is stuck: {id:?} lacks {lacked:?}"))
    })
}

fn shards_of(sets: &[ShardSet]) -> impl Iterator<Item = Shard> {
    sets.iter().flat_map(|set| set.possible_shards(u8::MAX).take(MAX_TOPIC_SHARDS as usize))
}

/// All that comes before an entry in its own region's order.
fn place_before(world: &World, stamp: Stamp) -> PerOrigin<Stamp> {
    let mut place = PerOrigin::default();
    for (origin, epoch) in world.checks.admissions.deps_at(stamp.origin(), stamp.epoch()).iter() {
        place[origin] = Stamp::end_of(epoch);
    }
    place[stamp.origin()] = stamp.just_before();
    place
}
