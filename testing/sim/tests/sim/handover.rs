//! What holds for a shard as a split moves it to another lane (X1, X3 and X4).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::{
    AppendKey, Bookmark, Conditions, Context, ContextError, Entry, NewEntry, ProducerId, ReadError,
    RecordSequence, Refusal, Run, Session, ShardSet, Start, Until,
};
use sennit_protocol::messages::{AtomicMessage, ControlMessage, HeadMessage, ToParticipant};
use sennit_sim::{Envelope, Output, Party, Process, Shape, World};
use sennit_wire::{AdminCommand, Epoch, Lane, NodeId, Origin, Request, Response, Stamp};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);
const SHARDS: u32 = 8;
/// It goes from the parent to the child at 3 lanes, and on again at 7.
const MOVED: u32 = 6;
const PARENT: Lane = Lane(0);
const CHILD: Lane = Lane(3);

fn shape(sizes: &[u16]) -> Shape {
    Shape { trims_shards: true, ..Shape::of(sizes, 2, SHARDS) }
}

fn call<T: 'static>(
    world: &mut World,
    process: &Process,
    task: impl AsyncFnOnce(Session) -> T + 'static,
) -> T {
    let session = process.client().session();
    world.block_on(process, async move { task(session).await })
}

fn start<T: 'static>(
    world: &mut World,
    process: &Process,
    task: impl AsyncFnOnce(Session) -> T + 'static,
) -> Output<T> {
    let session = process.client().session();
    world.spawn(process, async move { task(session).await })
}

fn wait<T>(world: &mut World, output: &Output<T>) -> T {
    world.run_until("a task to end", |_| output.is_ready());
    output.take().unwrap()
}

/// One that has met its region.
fn connect(world: &mut World, region: Origin) -> Process {
    let process = world.new_process(region);
    world.run_for(SECOND / 4);
    process
}

fn new_key(world: &mut World, process: &Process) -> AppendKey {
    call(world, process, async |it| it.client().new_key())
}

fn has_heard_of_split(world: &mut World, process: &Process) -> bool {
    call(world, process, async |it| it.client().layout().added_lanes() > 0)
}

fn grow(world: &mut World, lanes: u16) {
    order(world, lanes);
    world.outwait(|world| {
        let status = world.status();
        (!status.regions.iter().all(|it| it.lanes == lanes && it.growing.is_none()))
            .then(|| status.to_string())
    });
}

fn order(world: &mut World, lanes: u16) {
    world.order(EAST, AdminCommand::Grow { lanes });
}

async fn read(
    session: &Session,
    sets: impl IntoIterator<Item = impl Into<ShardSet>>,
    start: Start,
) -> (Vec<Entry>, Bookmark) {
    let (mut reader, mut entries) = (session.read(sets, start, Until::End).await.unwrap(), Vec::new());
    while let Some(batch) = reader.next_batch().await {
        entries.extend(batch.unwrap());
    }
    (entries, reader.bookmark())
}

fn numbers(entries: &[Entry]) -> Vec<u32> {
    entries.iter().map(|entry| str::from_utf8(&entry.data).unwrap().parse().unwrap()).collect()
}

fn run(producer: u64, number: u32) -> Run {
    let mut run =
        Run::new(MOVED).sequenced(RecordSequence { producer: ProducerId(producer), epoch: 0, first: number });
    assert_eq!(run.push(&number.to_string()), Ok(true));
    run
}

/// Every node's routes reach the client late.
fn delay_routes(world: &mut World, process: &Process, delay: Duration) {
    let to = Party::Client(process.id);
    world.delay_messages(delay, move |it| {
        it.ends().1 == to && matches!(it.response(), Some(Response::Routes(_)))
    });
}

/// Has the region place the lanes, and tell its clients where they are, but not yet split.
fn place_lanes(world: &mut World, lanes: u16) {
    world.isolate(WEST);
    world.run_for(5 * SECOND);
    order(world, lanes);
    world.run_for(SECOND);
    assert_eq!((world.replicas(EAST, CHILD).len(), world.layout().lanes_in(EAST)), (3, 2));
    world.mend_all();
}

fn is_page(envelope: &Envelope) -> bool {
    matches!(envelope.to_head(), Some((CHILD, HeadMessage::Handover(_))))
}

#[test]
fn a_pipeline_keeps_each_shards_order_and_waits_little() {
    for batch_bytes in [1, 256 << 10] {
        let mut shape = shape(&[4, 3]);
        shape.client.batch_bytes = batch_bytes;
        let mut world = World::healthy(shape);
        let (session, mut appends, mut answered, mut longest_wait) =
            (world.new_session(EAST), Vec::new(), 0, 0);
        world.run_for(SECOND / 4);
        order(&mut world, 8);
        for turn in 0..1000 {
            appends.extend((0..3).map(|place| world.append(session, &[(3 * turn + place) as u32 % SHARDS])));
            world.run_for(Duration::from_millis(1));
            answered += appends[answered..].iter().take_while(|it| world.result(**it).is_some()).count();
            longest_wait = longest_wait.max(turn + 1 - answered / 3);
        }
        assert!(world.layout().lanes_in(EAST) == 8 && longest_wait < 50, "{longest_wait} ms");
        appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
        for shard in 0..SHARDS {
            let sent = appends.iter().copied().skip(shard as usize).step_by(SHARDS as usize);
            assert_eq!(world.replay(EAST, &[shard]), Vec::from_iter(sent));
        }
        world.finish();
    }
}

#[test]
fn an_entry_for_the_child_waits_for_those_that_the_parent_may_refuse() {
    let mut world = World::healthy(shape(&[3]));
    let process = connect(&mut world, EAST);
    world.drop_messages(|it| matches!(it.request(), Some(Request::Append(append)) if append.lane == PARENT));
    let first = start(&mut world, &process, async |it| it.append(MOVED, "1").await.unwrap());
    grow(&mut world, 3);
    let second = start(&mut world, &process, async |it| it.append(MOVED, "2").await.unwrap());
    world.run_for(SECOND);
    world.clear_filter();
    let stamps = [wait(&mut world, &first), wait(&mut world, &second)];
    assert!(stamps.is_sorted() && stamps.iter().all(|it| it.lane() == CHILD), "{stamps:?}");
}

#[test]
fn a_retry_that_spans_a_split_is_appended_once() {
    let mut world = World::healthy(shape(&[3]));
    let process = connect(&mut world, EAST);
    world.drop_messages(|it| matches!(it.response(), Some(Response::Receipt { .. })));
    let plain = start(&mut world, &process, async |it| it.append(MOVED, "1").await.unwrap());
    let atomic = start(&mut world, &process, async |it| it.append_atomic([MOVED, 7], "2").await.unwrap());
    grow(&mut world, 8);
    world.clear_filter();
    let mut stamps = [wait(&mut world, &plain), wait(&mut world, &atomic)];
    stamps.sort();
    let found = call(&mut world, &process, async |it| read(&it, 0..SHARDS, Start::Beginning).await.0);
    assert!(found.iter().map(|it| it.stamp).eq(stamps), "{found:?}");
}

#[test]
fn a_keyed_batch_is_appended_once_whatever_part_of_it_each_layout_took() {
    let mut world = World::healthy(shape(&[3]));
    let process = connect(&mut world, EAST);
    let topic = call(&mut world, &process, async |it| it.client().create_topic("orders", 8).await.unwrap());
    let (key, own) = (new_key(&mut world, &process), topic.clone());
    let send = move |session: Session| {
        let (topic, entries) =
            (own.clone(), (0..60).map(|it: u32| NewEntry::new(it.to_string()).key(it.to_string())));
        async move { session.append_batch(Some(&key), [&topic], &Vec::from_iter(entries)).await.unwrap() }
    };
    // Each attempt's process dies with one lane's part unsent.
    for (lanes, silent) in [(4, 1), (4, 4), (8, 4)] {
        let attempt = connect(&mut world, EAST);
        world.drop_messages(move |it| {
            let is_part = |append: &sennit_wire::Append| matches!(append.body, sennit_wire::Body::Keyed(..));
            matches!(it.request(), Some(Request::Append(append)) if append.lane == Lane(silent) && is_part(append))
        });
        world.spawn(&attempt, send(attempt.client().session()));
        world.run_for(SECOND);
        world.kill_client(attempt.id);
        world.clear_filter();
        if lanes == world.layout().lanes_in(EAST) {
            call(&mut world, &process, async |it| it.client().resize_topic("orders", 16).await.unwrap());
            world.allow_unfired_faults();
        }
        grow(&mut world, lanes);
    }
    let mut stamps = world.block_on(&process, send(process.client().session()));
    assert_eq!(world.block_on(&process, send(process.client().session())), stamps);
    let found = call(&mut world, &process, async move |it| read(&it, [&topic], Start::Beginning).await.0);
    stamps.sort();
    assert!(found.iter().map(|it| it.stamp).eq(stamps), "{:?}", numbers(&found));
    assert!(
        found.iter().any(|it| it.stamp.lane() == PARENT) && found.iter().any(|it| it.stamp.lane() > Lane(4))
    );
}

#[test]
fn a_key_is_known_after_later_splits_and_to_a_client_that_has_yet_to_hear_of_any() {
    let mut world = World::healthy(shape(&[3]));
    let (process, mut sent) = (connect(&mut world, EAST), Vec::new());
    for lanes in [2, 4, 8] {
        grow(&mut world, lanes);
        for _ in 0..24 {
            let key = new_key(&mut world, &process);
            sent.push((
                key,
                call(&mut world, &process, async move |it| {
                    it.append_keyed(&key, [MOVED], "1").await.unwrap()
                }),
            ));
        }
    }
    assert!(sent.iter().any(|(_, stamp)| stamp.lane() > Lane(4)));
    for (key, stamp) in sent {
        let stranger = world.new_process(EAST);
        assert_eq!(
            call(&mut world, &stranger, async move |it| it.append_keyed(&key, [MOVED], "1").await),
            Ok(stamp)
        );
        world.kill_client(stranger.id);
    }
}

#[test]
fn a_guard_sees_an_entry_whose_reservation_spans_the_fence() {
    let mut world = World::healthy(shape(&[3]));
    let [writer, rival] = [(); 2].map(|()| connect(&mut world, EAST));
    let before = call(&mut world, &rival, async |it| read(&it, [MOVED], Start::End).await.1);
    world.drop_messages(|it| {
        let Some((PARENT, HeadMessage::ClockUpdate { steps, .. })) = it.to_head() else { return false };
        steps.iter().any(|step| matches!(step, AtomicMessage::ToParticipant(ToParticipant::Commit { .. })))
    });
    let tagged = start(&mut world, &writer, async |it| {
        it.append_if([1, MOVED], "1", &Conditions::new().tag("seat")).await
    });
    world.run_for(SECOND / 10);
    order(&mut world, 3);
    world.run_until("the split", |world| world.layout().lanes_in(EAST) == 3);
    world.run_for(SECOND / 10);
    let guard = move |name| Conditions::new().tag(name).unless_changed(&before);
    let [taken, free] = [guard("seat"), guard("other")].map(|conditions| {
        start(&mut world, &rival, async move |it| it.append_if([MOVED], "2", &conditions).await)
    });
    world.run_for(SECOND / 2);
    assert!(!taken.is_ready() && !free.is_ready());
    world.clear_filter();
    let stamp = wait(&mut world, &tagged).unwrap();
    assert_eq!(wait(&mut world, &taken), Err(Refusal::Conflict(stamp).into()));
    assert_eq!(wait(&mut world, &free).unwrap().lane(), CHILD);
}

#[test]
fn an_attempt_that_a_split_overtakes_is_made_again_by_the_new_layout() {
    let mut world = World::healthy(shape(&[3]));
    let process = connect(&mut world, EAST);
    let is_proposal = |it: &Envelope| matches!(it.to_head(), Some((PARENT, HeadMessage::ClockUpdate { steps, .. })) if steps.iter().next().is_some());
    order(&mut world, 3);
    world.run_until("the child", |world| !world.replicas(EAST, CHILD).is_empty());
    world.delay_messages(SECOND * 3 / 10, is_proposal);
    let atomic = start(&mut world, &process, async |it| {
        it.append_if([1, MOVED], "1", &Conditions::new().tag("seat")).await
    });
    world.run_for(SECOND / 100);
    assert_eq!(world.layout().lanes_in(EAST), 2);
    let stamp = wait(&mut world, &atomic).unwrap();
    assert_eq!(world.layout().lane_at(MOVED.into(), stamp), CHILD);
    let found = call(&mut world, &process, async |it| read(&it, [MOVED], Start::Beginning).await.0);
    assert_eq!(numbers(&found), [1]);
}

/// What a parent has to hand over, in several pages of each kind.
struct Estate {
    process: Process,
    before: Bookmark,
    stamps: Vec<sennit::Stamp>,
    /// Each name's first opening, and its second.
    writers: Vec<[sennit::Writer; 2]>,
}

const EACH: u32 = 9;

impl Estate {
    fn new() -> (World, Self) {
        Self::on(5)
    }

    fn on(nodes: u16) -> (World, Self) {
        let mut shape = shape(&[nodes]);
        shape.client.stops_on_rollback = false;
        (shape.tuning.remembered, shape.tuning.remembered_tags) = (64, 6);
        let mut world = World::healthy(shape);
        let process = connect(&mut world, EAST);
        let (before, stamps, writers) = call(&mut world, &process, async |session| {
            let (before, mut stamps, mut writers) =
                (read(&session, [2, MOVED], Start::End).await.1, Vec::new(), Vec::new());
            // Its tag is evicted.
            session.append_if([2], "0", &Conditions::new().tag("old")).await.unwrap();
            for number in 0..EACH {
                let (client, name) = (session.client(), number.to_string());
                writers.push([client.writer(&name).await.unwrap(), client.writer(&name).await.unwrap()]);
                session.append_if([MOVED], "0", &Conditions::new().tag(name)).await.unwrap();
                stamps.push(session.append_run(run(number.into(), 0)).await.unwrap().first.unwrap());
            }
            (before, stamps, writers)
        });
        (world, Self { process, before, stamps, writers })
    }

    fn assert_is_inherited(self, world: &mut World) {
        let Self { process, before, stamps, writers } = self;
        call(world, &process, async move |session| {
            let guard = |name: &str| Conditions::new().tag(name).unless_changed(&before);
            let refusal = session.append_if([2], "0", &guard("old")).await.unwrap_err().refusal();
            assert!(matches!(refusal, Some(Refusal::StaleGuard(_))), "{refusal:?}");
            for (number, [zombie, writer]) in (0..EACH).zip(writers) {
                let refusal =
                    session.append_if([MOVED], "0", &guard(&number.to_string())).await.unwrap_err().refusal();
                assert!(number < EACH - 6 || matches!(refusal, Some(Refusal::Conflict(_))), "{refusal:?}");
                let repeat = session.append_run(run(number.into(), 0)).await.unwrap();
                assert_eq!((repeat.is_repeat, repeat.first), (true, Some(stamps[number as usize])));
                let skipping = session.append_run(run(number.into(), 2)).await;
                assert_eq!(skipping, Err(Refusal::OutOfSequence { expected: 1 }.into()));
                assert_eq!(
                    session.append_run(run(number.into(), 1)).await.unwrap().first.unwrap().lane(),
                    CHILD
                );
                assert_eq!(zombie.append(1, [MOVED], "0").await, Err(Refusal::Fenced.into()));
                assert_eq!(writer.append(1, [MOVED], "0").await.unwrap().lane(), CHILD);
            }
        });
    }
}

#[test]
fn a_child_inherits_tags_producers_and_writers() {
    let (mut world, estate) = Estate::new();
    let pages = world.count_messages(is_page);
    grow(&mut world, 3);
    assert!(pages.count() >= 10 || world.replicas(EAST, PARENT)[0] == world.replicas(EAST, CHILD)[0]);
    estate.assert_is_inherited(&mut world);
}

#[test]
fn nothing_is_judged_before_the_handover() {
    let (mut world, estate) = Estate::new();

    world.delay_messages(SECOND / 5, is_page);
    order(&mut world, 3);
    world.run_until("the split", |world| world.layout().lanes_in(EAST) == 3);
    world.run_for(SECOND / 10);
    let (guard, layout) = (Conditions::new().tag("8").unless_changed(&estate.before), world.layout());
    // Another lane decides it, so the child is asked for a reservation.
    let key = std::iter::repeat_with(|| new_key(&mut world, &estate.process))
        .find(|it| it.lane(layout) == Lane(1))
        .unwrap();
    let keyed = start(&mut world, &estate.process, async move |it| {
        it.append_keyed_if(&key, [MOVED], "0", &guard).await
    });
    let opened = start(&mut world, &estate.process, async |it| it.client().writer("late").await.map(drop));
    world.run_for(SECOND);
    assert!(!keyed.is_ready() && !opened.is_ready());
    estate.assert_is_inherited(&mut world);
    assert!(wait(&mut world, &keyed).is_err() && wait(&mut world, &opened).is_ok());
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_handover_outlives_the_death_of_each_head_at_each_page() {
    let victims: [fn(&World) -> Vec<NodeId>; 4] = [
        |world| world.replicas(EAST, PARENT)[..1].to_vec(),
        |world| world.replicas(EAST, CHILD)[..1].to_vec(),
        |world| world.replicas(EAST, Lane(2))[..1].to_vec(),
        |world| world.nodes_of(EAST),
    ];
    for (messages, victims) in (1..=20).flat_map(|count| victims.map(|it| (count, it))) {
        let (mut world, estate) = Estate::new();
        let is_query = |it: &Envelope| matches!(it.to_head(), Some((PARENT, HeadMessage::HandoverQuery(_))));
        let sent = world.count_messages(move |it| is_query(it) || is_page(it));
        order(&mut world, 3);
        world.run_until("the page", |_| sent.count() >= messages);
        let victims = victims(&world);
        victims.iter().for_each(|node| world.kill(*node, sennit_sim::Death::PowerLoss));
        world.run_for(SECOND);
        victims.iter().for_each(|node| world.start(*node));
        estate.assert_is_inherited(&mut world);
    }
}

/// Each lane has nodes of its own. The lane's go back to before the split, and lose an atomic entry that was appended since.
fn overrule_back_to_before_the_split(lane: Lane) -> (World, Estate) {
    let (mut world, mut estate) = Estate::on(12);
    world.run_for(30 * SECOND);
    let before = world.back_up_region(EAST);
    grow(&mut world, 3);
    let [zombie, writer] = estate.writers.pop().unwrap();
    let writer = call(&mut world, &estate.process, async move |_| {
        writer.append(1, [MOVED, 4], "1").await.map(|_| writer).unwrap()
    });
    estate.writers.push([zombie, writer]);
    world.run_for(2 * SECOND);
    let members = world.replicas(EAST, lane);
    world.roll_back(&Vec::from_iter(before.into_iter().filter(|(node, _)| members.contains(node))));
    world.run_for(5 * SECOND);
    assert!(!world.status().healthy);
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(lane));
        (!world.status().healthy).then(|| world.status().to_string())
    });
    (world, estate)
}

async fn meets_gap(session: &Session, shard: u32) -> bool {
    let mut reader = session.read([shard], Start::Beginning, Until::End).await.unwrap();
    while let Some(entry) = reader.next().await {
        if let Err(error) = entry {
            assert!(matches!(error, ReadError::Damaged { .. }), "{error}");
            return true;
        }
    }
    false
}

#[test]
fn a_child_that_an_overrule_empties_is_handed_its_shards_again_and_shows_its_loss() {
    let (mut world, Estate { process, stamps, mut writers, .. }) = overrule_back_to_before_the_split(CHILD);
    call(&mut world, &process, async move |session| {
        assert_eq!(session.append_run(run(0, 0)).await.unwrap().first, Some(stamps[0]));
        let [zombie, writer] = writers.pop().unwrap();
        assert_eq!(zombie.append(1, [MOVED], "0").await, Err(Refusal::Fenced.into()));
        assert_eq!(writer.append(2, [MOVED], "0").await, Err(Refusal::Interrupted.into()));
    });
    let stranger = world.new_process(EAST);
    call(&mut world, &stranger, async |it| assert!(meets_gap(&it, MOVED).await && !meets_gap(&it, 4).await));
}

#[test]
fn a_parent_that_an_overrule_takes_back_before_the_split_harms_no_shard_that_has_left() {
    let (mut world, _) = overrule_back_to_before_the_split(PARENT);
    let stranger = world.new_process(EAST);
    call(&mut world, &stranger, async |session| {
        assert_eq!(session.append(MOVED, "2").await.unwrap().lane(), CHILD);
        assert!(meets_gap(&session, 4).await && !meets_gap(&session, MOVED).await);
        let count = read(&session, [MOVED], Start::Beginning).await.0.len() as u64;
        let offsets = session.offsets([MOVED]).await.unwrap();
        assert_eq!(offsets.end - offsets.first, count);
    });
}

#[test]
fn a_reader_that_meets_a_gap_in_the_parent_is_told_of_the_childs_first_entry() {
    let mut shape = shape(&[12]);
    shape.client.stops_on_rollback = false;
    let mut world = World::healthy(shape);
    world.run_for(30 * SECOND);
    let (process, before) = (connect(&mut world, EAST), world.back_up_region(EAST));
    call(&mut world, &process, async |it| it.append_atomic([MOVED, 7], "0").await.unwrap());
    world.run_for(2 * SECOND);
    let members = world.replicas(EAST, PARENT);
    world.roll_back(&Vec::from_iter(before.into_iter().filter(|(node, _)| members.contains(node))));
    world.run_for(5 * SECOND);
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(PARENT));
        (!world.status().healthy).then(|| world.status().to_string())
    });
    grow(&mut world, 8);
    let stranger = world.new_process(EAST);
    call(&mut world, &stranger, async |session| {
        let first = session.append(MOVED, "1").await.unwrap();
        session.append(MOVED, "2").await.unwrap();
        let error = session
            .read([MOVED], Start::Beginning, Until::End)
            .await
            .unwrap()
            .next()
            .await
            .unwrap()
            .unwrap_err();
        assert!(
            matches!(error, ReadError::Damaged { resume_at: Some(stamp), .. } if stamp == first),
            "{error:?}"
        );
        assert_eq!(numbers(&read(&session, [MOVED], Start::Stamp(first)).await.0), [1, 2]);
    });
}

#[test]
fn a_writer_that_opens_before_it_hears_of_a_split_fences_the_child_too() {
    let mut world = World::healthy(shape(&[3, 3]));
    let [first, second] = [(); 2].map(|()| connect(&mut world, EAST));
    let zombie = call(&mut world, &first, async |it| it.client().writer("till").await.unwrap());
    place_lanes(&mut world, 3);
    delay_routes(&mut world, &second, 20 * SECOND);
    grow(&mut world, 3);
    let zombie = call(&mut world, &first, async move |_| {
        zombie.append(1, [MOVED], "1").await.map(|_| zombie).unwrap()
    });
    assert!(!has_heard_of_split(&mut world, &second));
    let writer = call(&mut world, &second, async |it| it.client().writer("till").await.unwrap());
    assert_eq!(writer.next_number(), 2);
    assert_eq!(
        call(&mut world, &first, async move |_| zombie.append(2, [MOVED], "2").await),
        Err(Refusal::Fenced.into())
    );
}

#[test]
fn a_writer_that_opens_during_a_split_fences_the_child_too() {
    let mut world = World::healthy(shape(&[3]));
    let [first, second] = [(); 2].map(|()| connect(&mut world, EAST));
    // Its incarnations are not counted by the parent.
    let name = (0..)
        .map(|it: u32| it.to_string())
        .find(|it| AppendKey::undated(it).lane(world.layout()) != PARENT)
        .unwrap();
    let own = name.clone();
    let zombie = call(&mut world, &first, async move |it| it.client().writer(&own).await.unwrap());
    world.drop_messages(|it| matches!(it.request(), Some(Request::Fence { lane: PARENT, .. })));
    let opened = start(&mut world, &second, async move |it| it.client().writer(&name).await.unwrap());
    world.run_for(SECOND / 10);
    grow(&mut world, 3);
    world.clear_filter();
    wait(&mut world, &opened);
    let outcome = call(&mut world, &first, async move |_| zombie.append(1, [MOVED], "1").await);
    assert_eq!(outcome, Err(Refusal::Fenced.into()));
}

#[test]
fn a_writer_learns_which_numbers_each_layout_has() {
    let mut world = World::healthy(shape(&[3]));
    let shards_of = |number: u64| [vec![MOVED], vec![0], vec![MOVED, 7]][number as usize % 3].clone();
    let (mut committed, mut next) = (Vec::new(), 1);
    for (lanes, silent) in [(3, CHILD), (4, PARENT), (8, Lane(7))] {
        let process = connect(&mut world, EAST);
        let writer =
            Rc::new(call(&mut world, &process, async |it| it.client().writer("till").await.unwrap()));
        for has_split in [false, true] {
            if has_split {
                grow(&mut world, lanes);
                world.drop_messages(
                    move |it| matches!(it.request(), Some(Request::Append(append)) if append.lane == silent),
                );
            }
            let (own, numbers) = (writer.clone(), next..next + 6);
            let pending = call(&mut world, &process, async move |_| {
                let mut pending = Vec::new();
                for number in numbers {
                    pending.push(own.submit(number, shards_of(number), number.to_string()).await);
                }
                pending
            });
            world.run_for(SECOND);
            committed.extend(pending.iter().map(|it| it.try_result().is_some_and(|it| it.is_ok())));
            next += 6;
        }
        world.kill_client(process.id);
        world.clear_filter();
    }
    let process = connect(&mut world, EAST);
    let writer = call(&mut world, &process, async |it| it.client().writer("till").await.unwrap());
    assert_eq!(
        Vec::from_iter((1..next).map(|it| writer.was_committed(it, shards_of(it)).unwrap())),
        committed
    );
    assert!(committed.iter().filter(|it| !**it).count() >= 6);
}

fn follow(world: &mut World, process: &Process) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let own = count.clone();
    start(world, process, async move |session| {
        let mut reader = session.read([MOVED, 4], Start::Beginning, Until::Forever).await.unwrap();
        while let Some(entry) = reader.next().await {
            assert_eq!(numbers(&[entry.unwrap()]), [own.replace(own.get() + 1)]);
        }
    });
    count
}

#[test]
fn a_client_whose_routes_are_late_passes_no_entry_of_the_child() {
    let mut world = World::healthy(shape(&[3, 3]));
    let [writer, late] = [(); 2].map(|()| connect(&mut world, EAST));
    let followed = follow(&mut world, &late);
    place_lanes(&mut world, 3);
    delay_routes(&mut world, &late, 10 * SECOND);
    grow(&mut world, 3);
    let last = call(&mut world, &writer, async |session| {
        session.append(MOVED, "0").await.unwrap();
        session.append(4, "1").await.unwrap();
        session.append(MOVED, "2").await.unwrap()
    });
    let to_end = start(&mut world, &late, async |it| read(&it, [MOVED], Start::Beginning).await.0);
    let barrier =
        start(&mut world, &late, async |it| it.client().barrier().await.map(|_| it.client().layout()));
    assert!(!has_heard_of_split(&mut world, &late));
    assert_eq!(numbers(&wait(&mut world, &to_end)), [0, 2]);
    assert_eq!(wait(&mut world, &barrier).unwrap().lane_of(MOVED.into()), last.lane());
    world.run_until("the follower", |_| followed.get() == 3);
}

#[test]
fn a_follower_lets_go_of_the_lanes_that_its_shard_has_left() {
    let mut world = World::healthy(shape(&[3, 3]));
    let (processes, mut count) = ([EAST, WEST].map(|region| connect(&mut world, region)), 0);
    let followed = follow(&mut world, &processes[0]);
    for lanes in [2, 3, 8] {
        grow(&mut world, lanes);
        for process in &processes {
            call(&mut world, process, async move |it| it.append(MOVED, count.to_string()).await.unwrap());
            count += 1;
            world.run_until("the follower", |_| followed.get() == count);
        }
    }
    world.run_for(SECOND);
    let of_parent = world.count_messages(|it| match it.response() {
        Some(Response::Update(update)) => {
            update.streams.iter().any(|it| [PARENT, CHILD].contains(&it.stream.lane))
        }
        _ => matches!(it.request(), Some(Request::AdvanceClock { lane: PARENT | CHILD, .. })),
    });
    for process in processes.iter().cycle().take(20) {
        call(&mut world, process, async move |it| it.append(MOVED, count.to_string()).await.unwrap());
        count += 1;
        world.run_until("the follower", |_| followed.get() == count);
    }
    assert_eq!(of_parent.count(), 0);
}

/// Appends three runs in each region before, between and after two splits. Gives each of east's with its offset.
fn history(stagger: u16) -> (World, Process, Vec<(sennit::Stamp, u64)>) {
    let mut shape = shape(&[3, 3]);
    shape.cluster.stagger = stagger;
    let mut world = World::healthy(shape);
    let (processes, mut offsets, mut number) =
        ([EAST, WEST].map(|region| connect(&mut world, region)), Vec::new(), 0);
    for lanes in [2, 4, 8] {
        grow(&mut world, lanes);
        for _ in 0..3 {
            let append = move |session: Session| async move {
                let receipt = session.append_run(run(1, number)).await.unwrap();
                (receipt.first.unwrap(), session.offset_of_run(&receipt).await.unwrap().unwrap())
            };
            offsets.push(call(&mut world, &processes[0], append));
            call(&mut world, &processes[1], append);
            world.run_for(SECOND / 2);
            number += 1;
        }
    }
    (world, processes[0].clone(), offsets)
}

#[test]
fn offsets_and_starts_count_every_lane_that_has_held_a_shard() {
    for stagger in [0, 1] {
        let (mut world, _, offsets) = history(stagger);
        assert!(offsets.iter().map(|(_, offset)| *offset).eq((0..18).step_by(2)), "{offsets:?}");
        let process = world.new_process(EAST);
        call(&mut world, &process, async |session| {
            let all = read(&session, [MOVED], Start::Beginning).await.0;
            assert_eq!((all.len(), session.end_offset([MOVED]).await), (18, Ok(18)));
            for (offset, entry) in all.iter().enumerate() {
                assert_eq!(session.offset_of([MOVED], entry.stamp).await, Ok(Some(offset as u64)));
                for start in [Start::Offset(offset as u64), Start::Last(18 - offset as u64)] {
                    let rest = read(&session, [MOVED], start.clone()).await.0;
                    assert!(
                        rest.iter().map(|it| it.stamp).eq(all[offset..].iter().map(|it| it.stamp)),
                        "{start:?}"
                    );
                }
                let since = read(&session, [MOVED], Start::Time(entry.time())).await.0;
                assert!(
                    since
                        .iter()
                        .map(|it| it.stamp)
                        .eq(all.iter().filter(|it| it.time() >= entry.time()).map(|it| it.stamp))
                );
            }
        });
    }
}

#[test]
fn a_trim_reaches_every_lane_that_has_held_a_shard() {
    for (stagger, kept) in [(0, 15), (0, 9), (1, 9), (1, 2)] {
        let (mut world, process, _) = history(stagger);
        let before =
            call(&mut world, &process, async move |it| it.bookmark_at([MOVED], 18 - kept).await.unwrap());
        // It has yet to hear from any node.
        let trimmer = world.new_process(EAST);
        call(&mut world, &trimmer, async move |it| it.trim([MOVED], &before).await.unwrap());
        call(&mut world, &process, async move |session| {
            assert_eq!(read(&session, [MOVED], Start::Oldest).await.0.len() as u64, kept);
            let offsets = session.offsets([MOVED]).await.unwrap();
            assert_eq!((offsets.first, offsets.end, offsets.kept), (18 - kept, 18, kept));
            let mut reader = session.read([MOVED], Start::Beginning, Until::End).await.unwrap();
            assert!(matches!(reader.next().await, Some(Err(ReadError::Trimmed { .. }))));
        });
    }
}

#[test]
fn a_context_from_a_child_is_followed_where_its_split_has_yet_to_arrive() {
    let mut world = World::healthy(shape(&[3, 3]));
    let [east, west] = [EAST, WEST].map(|region| connect(&mut world, region));
    order(&mut world, 3);
    world.run_until("a split", |world| [EAST, WEST].iter().any(|it| world.layout().lanes_in(*it) == 3));
    let (ahead, behind) = if world.layout().lanes_in(EAST) == 3 { (east, west) } else { (west, east) };
    world.isolate(WEST);
    world.run_for(SECOND);
    let context =
        call(&mut world, &ahead, async |it| it.append(MOVED, "1").await.map(|_| it.context()).unwrap());
    let found = start(&mut world, &behind, async move |session| {
        session.follow(&context).await.unwrap();
        read(&session, [MOVED], Start::Beginning).await.0
    });
    world.run_for(SECOND);
    world.mend_all();
    assert_eq!(wait(&mut world, &found)[0].stamp.lane(), CHILD);
}

#[test]
fn a_context_from_a_lane_that_a_region_has_yet_to_hear_of_waits() {
    let mut world = World::healthy(shape(&[3, 3]));
    let (east, west) = (connect(&mut world, EAST), connect(&mut world, WEST));
    let deaf = Party::Client(west.id);
    world.drop_messages(move |it| it.ends().1 == deaf);
    grow(&mut world, 3);
    let (stamp, context) =
        call(&mut world, &east, async |it| (it.append(MOVED, "1").await.unwrap(), it.context()));
    assert!(stamp.lane() == CHILD && !has_heard_of_split(&mut world, &west));
    let followed = start(&mut world, &west, async move |it| it.follow(&context).await);
    world.run_for(SECOND / 10);
    world.clear_filter();
    wait(&mut world, &followed).unwrap();
}

#[test]
fn a_guard_from_a_lane_that_the_client_has_yet_to_hear_of_waits() {
    let mut world = World::healthy(shape(&[3]));
    let (ahead, late) = (connect(&mut world, EAST), connect(&mut world, EAST));
    let deaf = Party::Client(late.id);
    world.drop_messages(move |it| it.ends().1 == deaf);
    grow(&mut world, 3);
    let bookmark = call(&mut world, &ahead, async |it| {
        it.append(MOVED, "1").await.unwrap();
        read(&it, [MOVED], Start::Beginning).await.1
    });
    assert!(!has_heard_of_split(&mut world, &late));
    let guard = Conditions::new().tag("seat").unless_changed(&bookmark);
    let appended = start(&mut world, &late, async move |it| it.append_if([MOVED], "2", &guard).await);
    world.run_for(SECOND / 10);
    world.clear_filter();
    wait(&mut world, &appended).unwrap();
}

#[test]
fn a_context_from_a_lane_that_its_epoch_did_not_have_is_forged() {
    let mut world = World::healthy(shape(&[3, 3]));
    let (east, west) = (connect(&mut world, EAST), connect(&mut world, WEST));
    let mut context =
        call(&mut world, &east, async |it| it.append(0, "1").await.map(|_| it.context()).unwrap());
    let forged = Stamp::new(context.seen[EAST].epoch(), 1, CHILD, EAST);
    context.seen[EAST] = forged;
    for process in [east, west] {
        let context = context.clone();
        let outcome = call(&mut world, &process, async move |it| it.follow(&context).await);
        assert!(matches!(outcome, Err(ContextError::Forged(stamp)) if stamp == forged), "{outcome:?}");
    }
}

/// BUG-4501. The head of another lane is cut off from all news of the split for longer than an append may wait.
#[test]
fn a_head_that_has_yet_to_hear_of_a_lane_does_not_call_its_stamp_forged() {
    let mut world = World::healthy(shape(&[12]));
    let (process, late) = (connect(&mut world, EAST), Lane(1));
    let deaf = Party::Node(world.replicas(EAST, late)[0]);
    world.drop_messages(move |it| {
        it.to_head().is_some_and(|(lane, _)| lane == late)
            || it.ends().1 == deaf
                && matches!(it.control(), Some(ControlMessage::Map(..) | ControlMessage::Raft(..)))
    });
    order(&mut world, 3);
    world.run_until("the split", |it| it.layout().lanes_in(EAST) == 3);
    let retries = world
        .count_messages(move |it| matches!(it.response(), Some(Response::Retry { lane }) if *lane == late));
    let appended = start(&mut world, &process, async |it| {
        assert_eq!(it.append(MOVED, "1").await?.lane(), CHILD);
        it.append(1, "2").await
    });
    world.run_for(3 * SECOND);
    world.clear_filter();
    wait(&mut world, &appended).unwrap();
    assert!(retries.count() > 0, "the append never waited too long");
}

/// BUG-4502.
#[test]
fn the_links_of_an_entry_on_a_lane_that_the_client_has_yet_to_hear_of_are_found() {
    let mut world = World::healthy(shape(&[3]));
    let (ahead, late) = (connect(&mut world, EAST), connect(&mut world, EAST));
    let deaf = Party::Client(late.id);
    world.drop_messages(move |it| it.ends().1 == deaf);
    grow(&mut world, 3);
    let stamp = call(&mut world, &ahead, async |it| it.append(MOVED, "1").await.unwrap());
    let offset = start(&mut world, &late, async move |it| {
        it.client().links(stamp).await?;
        it.offset_of([MOVED], stamp).await
    });
    world.run_for(SECOND / 10);
    world.clear_filter();
    assert_eq!(wait(&mut world, &offset), Ok(Some(0)));

    // The region is beyond this stamp, and has no such lane.
    let (forged, began) = (Stamp::new(stamp.epoch(), 1, Lane(9), EAST), world.now());
    let links = call(&mut world, &late, async move |it| it.client().links(forged).await);
    assert!(links == Err(ReadError::UnknownStamp(forged)) && world.now() - began < SECOND, "{links:?}");
}

/// BUG-4503. Pongs show the client that the region is beyond the context, and its routes are late.
#[test]
fn a_context_keeps_its_causes_on_a_lane_that_the_client_has_yet_to_hear_of() {
    let mut world = World::healthy(shape(&[3]));
    let (ahead, late) = (connect(&mut world, EAST), connect(&mut world, EAST));
    let deaf = Party::Client(late.id);
    world.drop_messages(move |it| it.ends().1 == deaf && matches!(it.response(), Some(Response::Routes(_))));
    grow(&mut world, 3);
    let context = call(&mut world, &ahead, async |it| {
        it.append(MOVED, "cause").await.unwrap();
        it.append(1, "effect").await.unwrap();
        it.context()
    });
    let has_cause = |context: &Context| context.signed.iter().any(|(_, it)| it.record.lane == CHILD);
    assert!(has_cause(&context));
    world.run_for(2 * SECOND);
    let taken = call(&mut world, &late, async move |it| it.follow(&context).await.map(|()| it.context()));
    assert!(!has_heard_of_split(&mut world, &late));
    assert!(has_cause(&taken.unwrap()));
}

/// BUG-4504. Only the epoch lane can say that there is no such lane, so the client asks it.
#[test]
fn a_bookmark_from_a_lane_that_the_region_lacks_is_refused_at_once() {
    let mut world = World::healthy(shape(&[3]));
    let (process, began) = (connect(&mut world, EAST), world.now());
    call(&mut world, &process, async |it| {
        it.append(0, "1").await.unwrap();
        let (mut bookmark, mut context) = (read(&it, [0], Start::Beginning).await.1, it.context());
        bookmark.anchors.0[EAST].lane = CHILD;
        let refusal = it.read([0], Start::Bookmark(bookmark.clone()), Until::End).await.err();
        assert!(
            matches!(refusal, Some(ReadError::Bookmark(ContextError::OtherHistory { .. }))),
            "{refusal:?}"
        );
        let guard = Conditions::new().tag("seat").unless_changed(&bookmark);
        it.append_if([0], "2", &guard).await.unwrap_err();

        context.seen[EAST] = Stamp::new(Epoch(1000), 1, CHILD, EAST);
        assert_eq!(it.follow(&context).await, Err(ContextError::Forged(context.seen[EAST])));
    });
    assert!(world.now() - began < SECOND);
}

/// BUG-4505. The child's gap reaches the reader before the parent's first page.
#[test]
fn a_gap_in_the_child_comes_after_the_parents_entries() {
    let (mut world, _) = overrule_back_to_before_the_split(CHILD);
    world.delay_messages(
        SECOND / 4,
        |it| matches!(it.request(), Some(Request::Read(read)) if read.stream.lane == PARENT),
    );
    let stranger = world.new_process(EAST);
    call(&mut world, &stranger, async |it| {
        let mut reader = it.read([MOVED], Start::Beginning, Until::End).await.unwrap();
        for _ in 0..2 * EACH {
            assert_eq!(reader.next().await.unwrap().unwrap().stamp.lane(), PARENT);
        }
        assert!(matches!(reader.next().await, Some(Err(ReadError::Damaged { .. }))));
    });
}

/// BUG-4445. Nobody knows which shards a lost record had, so it has a gap for each that the parent has ever held.
#[test]
fn a_loss_in_the_parent_after_the_split_fails_no_reader_of_a_shard_that_has_left() {
    const NEEDLE: &str = "an entry of a shard that stays, which every disk loses";
    let mut shape = shape(&[3, 1]);
    shape.storage.cache_bytes = 0;
    let mut world = World::healthy(shape);
    let process = connect(&mut world, EAST);
    call(&mut world, &process, async |it| it.append(MOVED, "0").await.unwrap());
    grow(&mut world, 3);
    call(&mut world, &process, async |it| it.append(4, "kept").await.unwrap());
    world.run_for(SECOND);
    world.isolate(WEST);
    call(&mut world, &process, async |it| it.append(4, NEEDLE).await.unwrap());
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.spoil(node, NEEDLE.as_bytes()));
    call(&mut world, &process, async |it| {
        let mut reader = it.read([4], Start::Beginning, Until::End).await.unwrap();
        while reader.next().await.expect("the record is intact").is_ok() {}
    });
    world.mend_all();
    call(&mut world, &process, async |it| it.append(MOVED, "1").await.unwrap());
    for _ in 0..60 {
        world.run_for(SECOND);
        world.accept_losses(EAST);
    }

    // The reader's cursor in the parent goes on while the other lane keeps its entry from being merged.
    world.delay_messages(
        SECOND,
        |it| matches!(it.request(), Some(Request::Read(read)) if read.stream.lane == Lane(1)),
    );
    for region in [EAST, WEST] {
        let reader = connect(&mut world, region);
        call(&mut world, &reader, async |it| {
            assert!(meets_gap(&it, 4).await);
            assert_eq!(numbers(&read(&it, [1, MOVED], Start::Beginning).await.0), [0, 1]);
        });
    }
}

/// BUG-4660. The count begins before its client has any routes. The world checks it against the true logs.
#[test]
fn a_count_includes_a_lane_that_its_client_hears_of_meanwhile() {
    let mut world = World::healthy(shape(&[3, 3]));
    let writer = world.new_session(EAST);
    let append = |world: &mut World| {
        let id = world.append(writer, &[MOVED]);
        world.await_append(id).unwrap();
        id
    };
    append(&mut world);
    grow(&mut world, 3);
    append(&mut world);
    let last = append(&mut world);
    assert_eq!(world.acknowledged_stamp(last).map(Stamp::lane), Some(CHILD));
    world.run_for(SECOND);
    for region in [EAST, WEST] {
        let session = world.new_session(region);
        world.count_before(session, last);
        assert!(world.unfinished_operation().is_some_and(|it| it.contains("counting")));
        world.outwait(|world| world.unfinished_operation());
    }
}
