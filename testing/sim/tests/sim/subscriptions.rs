//! Readers that share a client. Each gets what it would get alone, and together they cost what they read.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Counter, Fate, Party, ReaderId, SessionId, Shape, World};
use sennit_wire::{Lane, Origin, Request, Response, Shard};

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);
const SHARDS: u32 = 12;
const SECOND: Duration = Duration::from_secs(1);

/// Two regions that both append, and readers in the first, all of one client.
struct Scene {
    world: World,
    writers: [SessionId; 2],
    session: SessionId,
    readers: Vec<ReaderId>,
    steps: u32,
}

impl Scene {
    fn new() -> Self {
        Self::of(Shape::of(&[4, 3], 3, SHARDS))
    }

    fn of(shape: Shape) -> Self {
        let mut world = World::healthy(shape);
        let (writers, session) =
            ([EAST, FAR].map(|region| world.new_session(region)), world.new_session(EAST));
        let mut scene = Self { world, writers, session, readers: Vec::new(), steps: 0 };
        scene.follow(&Vec::from_iter(0..SHARDS));
        for shard in 0..SHARDS {
            scene.follow(&[shard]);
            scene.follow(&[shard, (shard + 5) % SHARDS]);
        }
        scene.append_for(SECOND);
        scene
    }

    fn follow(&mut self, shards: &[u32]) {
        self.readers.push(self.world.read(self.session, shards, Start::Beginning, Until::Forever));
    }

    fn append_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 10 {
            self.steps += 1;
            let shards = [self.steps % SHARDS, (self.steps + 7) % SHARDS];
            let width = if self.steps.is_multiple_of(5) { 2 } else { 1 };
            for writer in self.writers {
                self.world.append_sized(writer, &shards[..width], 1000);
            }
            self.world.run_for(Duration::from_millis(10));
        }
    }

    fn count_reads(&mut self) -> Counter {
        self.world.count_messages(|it| matches!(it.request(), Some(Request::Read(_))))
    }

    fn served_bytes(&self) -> u64 {
        let servers = self.world.nodes_of(EAST).into_iter().filter_map(|node| self.world.server(node));
        servers.map(|server| server.report().totals.read_bytes).sum()
    }

    fn delivered(&self, place: usize) -> usize {
        self.world.reading(self.readers[place]).delivered.len()
    }

    /// In the end nobody reads for itself, and each has what a replay of its shards gives.
    fn finish(mut self) {
        self.append_for(4 * SECOND);
        let reads = self.count_reads();
        self.append_for(SECOND);
        assert_eq!(reads.count(), 0, "a reader has not joined again");
        self.world.run_for(SECOND);
        for reader in self.readers {
            let replayed = self.world.replay(EAST, &self.world.reading(reader).shards.clone());
            assert_eq!(self.world.reading(reader).delivered, replayed);
        }
        self.world.finish();
    }
}

#[test]
fn a_client_is_sent_each_entry_once_however_many_of_its_readers_want_it() {
    let mut scene = Scene::new();
    let before = scene.served_bytes();
    scene.append_for(2 * SECOND);
    // Each has four readers, and a fifth of them are on two shards.
    let share = (scene.served_bytes() - before) as f64 / (400.0 * 1.2 * 1000.0);
    assert!((0.9..1.2).contains(&share), "{share:.2} times the entries' bytes were sent");
    scene.finish();
}

#[test]
fn a_reader_that_stops_holds_up_no_other_and_joins_again() {
    let mut shape = Shape::of(&[4, 3], 3, SHARDS);
    shape.client.reader_bytes = 256 << 10;
    let mut scene = Scene::of(shape);
    scene.world.lag(scene.readers[0], 3 * SECOND);
    let (stopped, other, reads) = (scene.delivered(0), scene.delivered(1), scene.count_reads());
    scene.append_for(Duration::from_millis(2400));
    assert_eq!((scene.delivered(0), reads.count()), (stopped, 0));
    assert!(scene.delivered(1) >= other + 45);
    scene.append_for(SECOND);
    assert!(reads.count() > 0, "the client kept more for it than a reader may hold");
    scene.finish();
}

#[test]
fn an_entry_that_overruns_the_window_drops_only_its_own_readers() {
    let mut shape = Shape::of(&[4, 3], 3, SHARDS);
    shape.cluster.max_entry_bytes = 1 << 20;
    let mut scene = Scene::of(shape);
    let own = scene.count_reads();
    let others = scene.world.count_messages(|it| {
        let Some(Request::Read(read)) = it.request() else { return false };
        !read.selection.contains(0.into()) && !read.selection.contains(Shard::ADMISSIONS)
    });
    for writer in scene.writers.repeat(3) {
        // They share a record.
        scene.world.append_sized(writer, &[3], 100);
        scene.world.append_sized(writer, &[0], 900 << 10);
        scene.world.append_sized(writer, &[3], 100);
        scene.append_for(SECOND / 2);
    }
    assert!(
        own.count() > 0 && others.count() == 0,
        "{} reads, {} of other shards",
        own.count(),
        others.count()
    );
    scene.finish();
}

#[test]
fn readers_join_lag_and_leave_through_failovers_and_a_split() {
    let mut scene = Scene::new();
    for step in 0..12 {
        let head = scene.world.replicas(EAST, Lane(0))[0];
        match step {
            1 => scene.world.pause(head, SECOND),
            4 => scene.world.isolate(FAR),
            7 => scene.world.crash(head),
            9 => scene.world.mend_all(),
            _ => {}
        }
        scene.follow(&[step, (step + 1) % SHARDS]);
        scene.world.lag(scene.readers[step as usize], Duration::from_millis(700));
        let leaving = scene.readers.remove(step as usize + 2);
        scene.world.abandon(leaving);
        scene.append_for(SECOND / 2);
    }
    scene.finish();
}

#[test]
fn lost_and_late_messages_of_a_subscription_lose_no_entry() {
    let (mut scene, mut count) = (Scene::new(), 0);
    scene.world.filter(move |it| {
        if !matches!(
            (it.request(), it.response()),
            (Some(Request::Subscribe(_)), _) | (_, Some(Response::Update(_)))
        ) {
            return Fate::Deliver;
        }
        count += 1;
        match count % 60 {
            1 => Fate::Lose,
            30 => Fate::Delay(Duration::from_millis(40)),
            _ => Fate::Deliver,
        }
    });
    scene.append_for(4 * SECOND);
    scene.world.clear_filter();
    scene.finish();
}

#[test]
fn a_lost_request_for_a_shard_is_not_confirmed_by_the_next_request() {
    let mut scene = Scene::new();
    scene.session = scene.world.new_session(EAST);
    scene.follow(&[0]);
    scene.append_for(SECOND);
    scene.world.drop_messages(|it| matches!(it.request(), Some(Request::Subscribe(_))));
    scene.follow(&[3]);
    scene.append_for(SECOND / 20);
    scene.world.clear_filter();
    scene.follow(&[6]);
    scene.append_for(SECOND);
    scene.finish();
}

#[test]
fn a_tail_of_a_quiet_shard_is_sent_only_keep_alives() {
    let mut scene = Scene::of(Shape::of(&[4, 3], 3, SHARDS + 1));
    let session = scene.world.new_session(EAST);
    let (client, reader) =
        (scene.world.client_of(session), scene.world.read(session, &[SHARDS], Start::End, Until::Forever));
    scene.append_for(SECOND);
    let updates = scene.world.count_messages(move |it| {
        it.to == Party::Client(client)
            && matches!(it.response(), Some(Response::Update(_) | Response::Read { .. }))
    });
    scene.append_for(4 * SECOND);
    assert!(updates.count() <= 6, "it was sent {} messages", updates.count());
    let append = scene.world.append(scene.writers[1], &[SHARDS]);
    scene.append_for(Duration::from_millis(250));
    assert_eq!(scene.world.reading(reader).delivered, [append]);
}

#[test]
fn reads_from_bookmarks_take_one_page_of_each_stream_and_share_their_question_to_the_epoch_lane() {
    let mut scene = Scene::new();
    let bookmarks = Vec::from_iter(
        scene.readers[1..].iter().step_by(2).map(|it| scene.world.saved_bookmark(*it).unwrap()),
    );
    scene.append_for(2 * SECOND);
    let reads = scene.count_reads();
    let ends =
        scene.world.count_messages(|it| matches!(it.request(), Some(Request::End { lane: Lane(3), .. })));
    let polls =
        Vec::from_iter(bookmarks.iter().map(|it| scene.world.resume_reading(scene.session, it, Until::End)));
    scene.append_for(Duration::from_millis(50));
    assert!(polls.iter().all(|poll| scene.world.reading(*poll).ending == Some(Ok(()))));
    // One for each origin, and one for the admissions. A lane that lags the end may be asked again for those.
    assert!(
        reads.count() <= 4 * polls.len() && ends.count() <= 2,
        "{} reads, {} ends",
        reads.count(),
        ends.count()
    );
    scene.finish();
}

/// Each lane is read as far as its own end, so only an entry can make a poll wait for another lane's clock.
#[test]
fn a_poll_that_finds_no_fresh_entry_advances_no_clock() {
    let mut world = World::healthy(Shape::of(&[3, 3], 3, SHARDS));
    let (writers, session) = ([EAST, FAR].map(|region| world.new_session(region)), world.new_session(EAST));
    writers.into_iter().for_each(|writer| _ = world.append_in_turn(writer, 0, 2));
    world.run_for(SECOND);
    let mut poll = world.read(session, &[0], Start::Beginning, Until::End);
    world.run_for(SECOND);
    let client = Party::Client(world.client_of(session));
    let advances = world.count_messages(move |it| {
        it.from == client && matches!(it.request(), Some(Request::AdvanceClock { .. }))
    });
    for step in 0..2000 {
        writers.into_iter().for_each(|writer| _ = world.append(writer, &[1 + step % 2]));
        world.run_for(Duration::from_micros(500));
        if step % 23 == 0 {
            assert_eq!(world.reading(poll).ending, Some(Ok(())));
            poll = world.resume_reading(session, &world.saved_bookmark(poll).unwrap(), Until::End);
        }
    }
    assert_eq!(advances.count(), 0);
    world.finish();
}

/// BUG-2761: each cursor gave up joining, since its own read had kept it waiting.
#[test]
fn tails_join_though_their_own_reads_are_slow() {
    let mut scene = Scene::new();
    scene.world.delay_messages(Duration::from_millis(600), |it| {
        matches!(it.response(), Some(Response::Read { .. }))
    });
    let session = scene.world.new_session(EAST);
    let shards = Vec::from_iter(0..SHARDS);
    scene.world.read(session, &shards, Start::End, Until::Forever);
    let append_to_one_shard = |scene: &mut Scene, steps| {
        for _ in 0..steps {
            scene.world.append(scene.writers[0], &[0]);
            scene.world.run_for(Duration::from_millis(10));
        }
    };
    append_to_one_shard(&mut scene, 400);
    let reads = scene.count_reads();
    append_to_one_shard(&mut scene, 200);
    assert_eq!(reads.count(), 0);
    scene.world.clear_filter();
    scene.finish();
}

/// BUG-2761: the window ran out, and every member that had an entry meanwhile was dropped.
#[test]
fn many_tails_stay_subscribed_while_their_clients_requests_are_late() {
    let mut scene = Scene::new();
    for number in 0..300 {
        scene.world.read(scene.session, &[1 + number % (SHARDS - 1)], Start::End, Until::Forever);
    }
    let append_quickly = |scene: &mut Scene| {
        for _ in 0..300 {
            scene.world.append_sized(scene.writers[0], &[0], 3000);
            scene.world.run_for(Duration::from_millis(4));
        }
    };
    append_quickly(&mut scene);
    let overruns = scene.world.count_messages(
        |it| matches!(it.response(), Some(Response::Update(update)) if !update.overrun.is_empty()),
    );
    scene
        .world
        .delay_messages(Duration::from_millis(600), |it| matches!(it.request(), Some(Request::Subscribe(_))));
    append_quickly(&mut scene);
    assert_eq!(overruns.count(), 0);
    scene.world.clear_filter();
    scene.world.finish();
}

/// BUG-2760: beyond 1,024 epochs, it asked for each remote entry's admission by itself.
#[test]
fn a_poll_of_a_quiet_shard_that_has_waited_takes_few_reads() {
    let mut world = World::healthy(Shape::of(&[3, 3], 3, SHARDS));
    let (writer, session) = (world.new_session(FAR), world.new_session(EAST));
    for step in 0..3000 {
        world.append(writer, &[if step % 30 == 0 { 0 } else { 1 + step % (SHARDS - 1) }]);
        world.run_for(Duration::from_millis(10));
    }
    world.run_for(SECOND);
    let reads = world.count_messages(|it| matches!(it.request(), Some(Request::Read(_))));
    let poll = world.read(session, &[0], Start::Beginning, Until::End);
    world.run_for(SECOND);
    assert_eq!((world.reading(poll).delivered.len(), &world.reading(poll).ending), (100, &Some(Ok(()))));
    assert!(reads.count() <= 15, "it took {} reads", reads.count());
    world.finish();
}

/// No other entry brings its client an update, and in a busy lane its own may come before they are admitted.
#[test]
fn a_lone_tail_of_a_quiet_shard_gets_each_remote_entry_promptly() {
    let mut world = World::healthy(Shape::of(&[3, 3], 3, SHARDS));
    let (writer, session) = (world.new_session(FAR), world.new_session(EAST));
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    world.run_for(2 * SECOND);
    for appended in 1..=12 {
        for step in 0..800 {
            world.append(writer, &[if step == 100 + appended { 0 } else { 1 + step % (SHARDS - 1) }]);
            world.run_for(Duration::from_micros(500));
        }
        assert_eq!(world.reading(reader).delivered.len(), appended as usize, "an entry took over 0.35 s");
    }
    world.finish();
}
