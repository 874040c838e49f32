//! An erasure leaves no byte of its entries in any file or object, changes nothing else, and says what it waits for.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use sennit::{
    Bookmark, GroupError, GroupOptions, ReadError, Retain, Session, Start, Status, Topic, TopicError,
    TrimError, Until,
};
use sennit_checker::marks::mark;
use sennit_sim::{BucketFault, Death, ObjectHarm, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Request, Stamp};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

/// The numbers of the marks in each topic. `people` is written in both regions.
const PEOPLE: Range<usize> = 0..24;
const LEDGER: Range<usize> = 100..124;
const LATER: Range<usize> = 200..204;

fn shape(regions: &[u16]) -> Shape {
    let mut shape = Shape { trims_shards: true, ..Shape::of(regions, 2, 2) };
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND / 5);
    (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(SECOND), 64 << 10);
    shape
}

fn call<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Session) -> T + 'static) -> T {
    let process = world.new_process(region);
    let session = process.client().session();
    let output = world.block_on(&process, async move { task(session).await });
    world.kill_client(process.id);
    output
}

/// Every other entry is large, and so is compressed in the log too.
fn append(world: &mut World, region: Origin, topic: &'static str, numbers: Range<usize>) {
    call(world, region, async move |session| {
        let topic = session.client().topic(topic).await.unwrap();
        for number in numbers {
            let data = format!("{}{}", mark(number), " ".repeat(number % 2 * 9000));
            session.append(topic.shard(number as u32 % 2).unwrap(), data).await.unwrap();
        }
    });
}

fn fill(mut world: World) -> World {
    world.allow_unfired_faults();
    world.watch_deletions();
    world.run_for(3 * SECOND);
    call(&mut world, EAST, async |session| {
        for name in ["people", "ledger"] {
            session.client().create_topic_with(name, 2, Retain::Forever).await.unwrap();
        }
    });
    world.run_for(SECOND);
    let regions = world.regions();
    let mut places = Vec::new();
    for step in 0..6 {
        let region = regions[step % regions.len()];
        append(&mut world, region, "people", 4 * step..4 * step + 4);
        places = world.find_marks(PEOPLE);
        append(&mut world, region, "ledger", 100 + 4 * step..104 + 4 * step);
        world.run_for(SECOND / 2);
    }
    world.run_for(SECOND);
    places.extend(world.find_marks(PEOPLE));
    let in_bucket = world.shape().storage.has_bucket.then_some("/0/0/");
    for kind in [".log", ".pack"].into_iter().chain(in_bucket) {
        assert!(places.iter().any(|it| it.contains(kind)), "no mark is found in any {kind}: {places:?}");
    }
    world
}

fn filled(regions: &[u16]) -> World {
    fill(World::healthy(shape(regions)))
}

fn end_of_people(world: &mut World, region: Origin) -> Bookmark {
    call(world, region, async |session| {
        let people = session.client().topic("people").await.unwrap();
        session.read([&people], Start::End, Until::End).await.unwrap().bookmark()
    })
}

fn erase_people_before(world: &mut World, region: Origin, bookmark: Bookmark) {
    call(world, region, async move |session| {
        session.erase([&session.client().topic("people").await.unwrap()], &bookmark).await.unwrap()
    });
}

fn erase_people_so_far(world: &mut World) {
    let end = end_of_people(world, EAST);
    erase_people_before(world, EAST, end);
}

fn erase_topic(world: &mut World, name: &'static str) {
    call(world, EAST, async move |session| session.client().erase_topic(name).await.unwrap());
}

fn waits(world: &World) -> Vec<String> {
    world.status().erasure.map_or(vec!["some region to answer".into()], |it| it.waits)
}

/// It looks at the very moment at which `status` first says that it has finished.
#[track_caller]
fn await_erasure(world: &mut World, numbers: Range<usize>) {
    world.outwait(|world| Some(waits(world).join("; ")).filter(|it| !it.is_empty()));
    assert_eq!(world.find_marks(numbers), [""; 0]);
}

#[track_caller]
fn assert_waits_for(world: &mut World, words: &str) {
    world.run_for(15 * SECOND);
    assert!(waits(world).iter().any(|it| it.contains(words)), "{:?}", waits(world));
}

/// Each entry that is left, with its mark and its offset from the numbering's base.
fn survey(world: &mut World, region: Origin, topic: &'static str) -> Vec<(Stamp, String, u64)> {
    call(world, region, async move |session| {
        let topic = session.client().topic(topic).await.unwrap();
        let (mut reader, mut found) =
            (session.read([&topic], Start::Remains, Until::End).await.unwrap(), Vec::new());
        while let Some(entry) = reader.next().await.transpose().unwrap() {
            let shard = *entry.shards().iter().find(|it| it.topic() == Some(topic.id())).unwrap();
            let offset = session.offset_of([shard], entry.stamp).await.unwrap().unwrap();
            let data = String::from_utf8_lossy(&entry.data).trim_end().to_owned();
            found.push((entry.stamp, data, offset - session.base_offset([shard]).await.unwrap()));
        }
        found
    })
}

fn surveys(world: &mut World, topic: &'static str) -> Vec<Vec<(Stamp, String, u64)>> {
    world.regions().into_iter().map(|region| survey(world, region, topic)).collect()
}

fn restore(world: &mut World, source: Origin) {
    world.rehearse_restore(source).unwrap();
    let backup = world.bucket().clone();
    assert!(world.restore_cluster(&backup, source).unwrap().losses.is_empty());
    world.outwait(|world| world.status().problems.first().cloned());
}

fn retire_west(world: &mut World) {
    world.destroy_region(WEST);
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Retire(WEST));
        (!world.status().healthy).then(|| world.status().to_string())
    });
}

/// West's last entries come before east's in its own order, and are kept. So their offsets count erased ones, in both regions.
#[test]
fn shards_are_erased_under_kills_and_a_split_and_no_offset_moves_even_in_a_restore() {
    for source in [EAST, WEST] {
        let mut world = filled(&[3, 3]);
        world.isolate(WEST);
        append(&mut world, WEST, "people", LATER);
        append(&mut world, EAST, "people", 24..28);
        let end = end_of_people(&mut world, EAST);
        world.mend_all();
        world.run_for(3 * SECOND);
        let (mut people, ledger) = (surveys(&mut world, "people"), surveys(&mut world, "ledger"));
        people.iter_mut().for_each(|found| found.retain(|it| LATER.map(mark).any(|mark| mark == it.1)));

        world.isolate(WEST);
        erase_people_before(&mut world, EAST, end);
        assert_eq!(survey(&mut world, EAST, "people"), people[0]);
        assert_waits_for(&mut world, "to hear of an order");
        world.mend_all();
        for node in [EAST, WEST].into_iter().flat_map(|region| world.nodes_of(region)).collect::<Vec<_>>() {
            world.run_for(SECOND / 3);
            world.kill(node, Death::PowerLoss);
            world.run_for(SECOND / 5);
            world.start(node);
        }
        await_erasure(&mut world, 0..28);
        world.outwait(|world| world.status().problems.first().cloned());
        let from_the_beginning = call(&mut world, WEST, async |session| {
            let people = session.client().topic("people").await.unwrap();
            session.read([&people], Start::Beginning, Until::End).await?.next().await.transpose()
        });
        assert!(matches!(from_the_beginning, Err(ReadError::Trimmed { .. })), "{from_the_beginning:?}");
        assert_eq!(
            (surveys(&mut world, "people"), surveys(&mut world, "ledger")),
            (people.clone(), ledger.clone())
        );

        restore(&mut world, source);
        assert_eq!(world.find_marks(0..28), [""; 0]);
        assert_eq!((surveys(&mut world, "people"), surveys(&mut world, "ledger")), (people, ledger));
    }
}

#[test]
fn a_topic_is_erased_with_its_predecessors_and_with_what_a_region_appends_before_it_hears() {
    let mut world = filled(&[3, 1]);
    call(&mut world, EAST, async |session| session.client().delete_topic("people").await.unwrap());
    world.run_for(2 * SECOND);
    call(&mut world, EAST, async |session| session.client().create_topic("people", 2).await.unwrap());
    world.run_for(SECOND);
    let ledger = surveys(&mut world, "ledger");
    world.isolate(WEST);
    erase_topic(&mut world, "people");
    append(&mut world, WEST, "people", 24..28);
    assert_waits_for(&mut world, "has stopped appending");
    world.mend_all();
    await_erasure(&mut world, 0..28);

    call(&mut world, EAST, async |session| session.client().create_topic("people", 2).await.unwrap());
    append(&mut world, EAST, "people", LATER);
    world.run_for(5 * SECOND);
    restore(&mut world, WEST);
    await_erasure(&mut world, 0..28);
    assert_eq!(
        (surveys(&mut world, "ledger"), survey(&mut world, WEST, "people").len()),
        (ledger, LATER.len())
    );
}

#[test]
fn a_crash_at_any_step_of_a_purge_only_delays_it() {
    for changes in (1..40).step_by(3) {
        let mut world = filled(&[3]);
        erase_people_so_far(&mut world);
        let node = world.replicas(EAST, world.layout().epoch_lane())[changes as usize % 2];
        world.run_until("the purge", |world| world.server(node).unwrap().store().purge().version != 0);
        world.arm_crash(node, changes, Death::PowerLoss);
        world.run_for(SECOND);
        world.disarm_crash(node);
        world.start(node);
        await_erasure(&mut world, PEOPLE);
        assert_eq!(survey(&mut world, EAST, "ledger").len(), LEDGER.len());
    }
}

#[test]
fn an_old_disk_that_returns_is_waited_for_and_gives_no_other_its_bytes() {
    let mut world = filled(&[3]);
    let [old, wiped, _] = world.nodes_of(EAST)[..] else { panic!() };
    let copy = world.disk(old).clone();
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    world.crash(old);
    world.restore(old, &copy);
    world.slow_disk(old, SECOND / 10);
    world.start(old);
    world.run_until("status to notice", |world| {
        waits(world).iter().any(|it| it.contains("to rewrite its disk"))
    });
    world.crash(wiped);
    world.wipe(wiped);
    world.start(wiped);
    world.run_for(3 * SECOND);
    assert_eq!(survey(&mut world, EAST, "people"), []);
    world.slow_disk(old, Duration::ZERO);
    await_erasure(&mut world, PEOPLE);
}

/// BUG-4611.
#[test]
fn an_old_disk_that_only_clients_can_reach_is_waited_for() {
    let mut world = filled(&[3]);
    let [old, others @ ..] = &world.nodes_of(EAST)[..] else { panic!() };
    let copy = world.disk(*old).clone();
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    world.crash(*old);
    world.restore(*old, &copy);
    let links =
        Vec::from_iter(others.iter().flat_map(|it| [[*old, *it], [*it, *old]]).map(|it| it.map(Party::Node)));
    links.iter().for_each(|[from, to]| world.cut(*from, *to));
    world.start(*old);
    assert_waits_for(&mut world, "east-1 to rewrite its disk");
    links.iter().for_each(|[from, to]| world.mend(*from, *to));
    await_erasure(&mut world, PEOPLE);
}

#[test]
fn an_erasure_waits_for_a_node_that_is_down_until_it_returns_or_is_forgotten() {
    for is_forgotten in [false, true] {
        let mut world = filled(&[4]);
        let node = world.replicas(EAST, Lane(0))[0];
        world.crash(node);
        world.run_for(2 * SECOND);
        erase_people_so_far(&mut world);
        assert_waits_for(&mut world, "to rewrite its disk");
        if is_forgotten {
            world.wipe(node);
            world.order(EAST, AdminCommand::Forget(node));
        } else {
            world.start(node);
        }
        await_erasure(&mut world, PEOPLE);
        assert_eq!(world.status().to_string().contains("which is forgotten"), is_forgotten);
    }
}

#[test]
fn an_erasure_waits_for_a_region_that_is_down_until_it_is_retired() {
    for is_topic in [false, true] {
        let mut world = filled(&[3, 1]);
        world.isolate(WEST);
        append(&mut world, EAST, "people", 24..28);
        if is_topic {
            erase_topic(&mut world, "people")
        } else {
            erase_people_so_far(&mut world)
        }
        assert_waits_for(&mut world, if is_topic { "stopped appending" } else { "every region has copied" });
        retire_west(&mut world);
        await_erasure(&mut world, 0..28);
        assert!(world.status().to_string().contains("which is retired"));
        world.run_for(2 * SECOND);
        restore(&mut world, EAST);
        await_erasure(&mut world, 0..28);
    }
}

#[test]
fn a_full_disk_takes_the_order_and_finishes_once_it_has_room() {
    let mut world = filled(&[3]);
    let end = end_of_people(&mut world, EAST);
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(128 << 10)));
    world.run_for(2 * SECOND);
    erase_people_before(&mut world, EAST, end);
    world.run_for(10 * SECOND);
    assert!(!waits(&world).is_empty() || world.find_marks(PEOPLE).is_empty());
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, None));
    await_erasure(&mut world, PEOPLE);
}

/// With a bucket, the pass over its objects outlasts the disks' purges, and would hide a node that spoke too soon.
#[test]
fn without_a_bucket_an_erasure_finishes_only_once_the_slowest_disk_has() {
    let mut shape = shape(&[3, 1]);
    shape.storage.has_bucket = false;
    let mut world = fill(World::healthy(shape));
    world.slow_disk(world.nodes_of(WEST)[0], SECOND / 10);
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    assert_eq!(survey(&mut world, WEST, "ledger").len(), LEDGER.len());
}

/// O19. The order is beyond the cut, and is kept all the same.
#[test]
fn no_byte_goes_before_the_backup_has_the_order_and_a_restore_finishes_the_job() {
    for is_topic in [false, true] {
        let mut world = filled(&[3]);
        world.hold_uploads(Lane(1));
        world.run_for(SECOND);
        append(&mut world, EAST, "people", 24..28);
        if is_topic {
            erase_topic(&mut world, "people")
        } else {
            erase_people_so_far(&mut world)
        }
        assert_waits_for(&mut world, "backup");
        world.clear_filter();
        restore(&mut world, EAST);
        let left = call(&mut world, EAST, async |session| session.client().topics().await.unwrap().len());
        assert!(if is_topic { left == 1 } else { survey(&mut world, EAST, "people").is_empty() });
        await_erasure(&mut world, 0..28);
        assert_eq!(survey(&mut world, EAST, "ledger").len(), LEDGER.len());
    }
}

#[test]
fn lanes_that_split_before_or_amid_an_erasure_are_all_purged() {
    for is_amid in [false, true] {
        let mut world = filled(&[3, 3]);
        if !is_amid {
            world.grow(4);
        }
        append(&mut world, WEST, "people", 24..32);
        world.run_for(SECOND);
        erase_people_so_far(&mut world);
        world.grow(if is_amid { 4 } else { 6 });
        append(&mut world, EAST, "people", LATER);
        await_erasure(&mut world, 0..32);
        assert_eq!(survey(&mut world, WEST, "people").len(), LATER.len());
    }
}

#[test]
fn a_region_that_joins_amid_an_erasure_or_after_it_keeps_none_of_it() {
    for is_amid in [false, true] {
        let mut world = fill(World::with_regions(1, shape(&[3, 3]), 1));
        if is_amid {
            world.set_bucket_fault(EAST, BucketFault::DOWN);
        }
        erase_people_so_far(&mut world);
        append(&mut world, EAST, "people", LATER);
        if !is_amid {
            await_erasure(&mut world, PEOPLE);
        }
        world.add_region();
        world.nodes_of(EAST).into_iter().for_each(|node| world.introduce_regions(node));
        world.run_for(10 * SECOND);
        world.set_bucket_fault(EAST, BucketFault::default());
        await_erasure(&mut world, PEOPLE);
        assert_eq!(survey(&mut world, WEST, "people"), survey(&mut world, EAST, "people"));
        assert_eq!(survey(&mut world, WEST, "ledger").len(), LEDGER.len());
    }
}

/// Among them are one that ends beyond the archive, and one that a repair has replaced.
#[test]
fn objects_that_no_search_leads_to_go_too_and_a_repeated_order_finds_those_that_were_put_back() {
    let mut world = filled(&[3]);
    let marked = Vec::from_iter(world.find_marks(PEOPLE).into_iter().filter(|it| it.contains('/')));
    let (bytes, (folder, name)) =
        (world.bucket().objects()[&marked[0]].clone(), marked[0].rsplit_once('/').unwrap());
    let strays = [
        format!("{}.draft", marked[0]),
        format!("{folder}/{:020}-{}", 1 << 30, name.split_once('-').unwrap().1),
    ];
    let put_strays =
        |world: &World| world.bucket().objects().extend(strays.clone().map(|it| (it, bytes.clone())));
    world.harm_object(&marked[1], ObjectHarm::Cut);
    world.run_for(10 * SECOND);
    put_strays(&world);
    let end = end_of_people(&mut world, EAST);
    erase_people_before(&mut world, EAST, end.clone());
    await_erasure(&mut world, PEOPLE);

    put_strays(&world);
    erase_people_before(&mut world, EAST, end);
    await_erasure(&mut world, PEOPLE);
    restore(&mut world, EAST);
    assert_eq!(survey(&mut world, EAST, "ledger").len(), LEDGER.len());
}

#[test]
fn an_atomic_entry_stays_on_its_other_shards_until_those_are_erased_too() {
    let mut world = filled(&[3, 1]);
    call(&mut world, EAST, async |session| {
        let client = session.client();
        let (people, ledger) = (client.topic("people").await.unwrap(), client.topic("ledger").await.unwrap());
        for number in 0..8 {
            let shards = [people.shard(number % 2).unwrap(), ledger.shard(number / 2 % 2).unwrap()];
            let data = format!("{}{}", mark(300 + number as usize), " ".repeat(9000));
            session.append_keyed(&client.new_key(), shards, data).await.unwrap();
        }
        session.join_group("mailer", &people, GroupOptions::default()).await.unwrap().leave().await;
        let place = session.read([&people], Start::End, Until::End).await.unwrap().bookmark();
        session.save_snapshot("addresses", &place, "state").await.unwrap();
        let copies = session.find_copies(vec![(&people).into()], None).await.unwrap();
        assert_eq!(copies.shards.unwrap(), ["ledger/0", "ledger/1"]);
        assert_eq!((copies.groups, copies.snapshots), (vec!["mailer".into()], vec!["addresses".into()]));
    });
    erase_topic(&mut world, "people");
    await_erasure(&mut world, PEOPLE);
    assert_eq!(survey(&mut world, WEST, "ledger").len(), LEDGER.len() + 8);
    erase_topic(&mut world, "ledger");
    await_erasure(&mut world, 0..308);
}

#[test]
fn status_names_a_bucket_that_keeps_versions_and_a_former_one() {
    let mut world = filled(&[3]);
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    assert_eq!(world.status().erasure.unwrap().unreachable.len(), 1);
    let former = world.server(world.nodes_of(EAST)[0]).unwrap().store().settings().bucket.clone().unwrap();
    world.keep_versions();
    world.change_settings(EAST, true, |it| it.bucket = Some("/copy".into())).unwrap();
    assert!(waits(&world).iter().any(|it| it.contains("to rewrite its objects")));
    await_erasure(&mut world, PEOPLE);
    let said = world.status().to_string();
    assert!(
        said.contains("the old versions") && said.contains(&format!("the former bucket {former}")),
        "{said}"
    );
}

/// BUG-5105. The object is put in the bucket after the erasure has finished, under a name that no lane committed.
#[test]
fn an_upload_that_lands_late_is_deleted_even_after_a_failover() {
    let mut world = filled(&[3]);
    let marked = world.find_marks(PEOPLE).into_iter().find(|it| it.contains('/')).unwrap();
    let bytes = world.bucket().objects()[&marked].clone();
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(3 * SECOND);
    }
    world.bucket().objects().insert(format!("{}.{:016x}", marked.rsplit_once('.').unwrap().0, 7), bytes);
    world.run_for(30 * SECOND);
    assert_eq!(world.find_marks(PEOPLE), [""; 0]);
}

/// BUG-5105. The objects are from a history that went further than the region's.
#[test]
fn objects_that_begin_beyond_the_archive_go_if_they_have_erased_bytes() {
    let mut ahead = filled(&[3]);
    ahead.run_for(20 * SECOND);
    (24..64).step_by(4).for_each(|first| {
        append(&mut ahead, EAST, "people", first..first + 4);
        ahead.run_for(SECOND / 2);
    });
    let mut world = filled(&[3]);
    for path in ahead.find_marks(60..64).into_iter().filter(|it| it.contains('/')) {
        let bytes = ahead.bucket().objects()[&path].clone();
        world.bucket().objects().insert(path, bytes);
    }
    assert_ne!(world.find_marks(60..64), [""; 0]);
    erase_topic(&mut world, "people");
    await_erasure(&mut world, 0..64);
}

/// BUG-5102.
#[test]
fn a_region_that_joins_after_an_erasure_never_has_its_bytes() {
    let mut shape = shape(&[3, 3]);
    shape.storage.has_bucket = false;
    let mut world = fill(World::with_regions(1, shape, 1));
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    world.add_region();
    world.nodes_of(EAST).into_iter().for_each(|node| world.introduce_regions(node));
    for _ in 0..100 {
        world.run_for(SECOND / 20);
        assert_eq!(world.find_marks(PEOPLE), [""; 0]);
    }
    assert_eq!(survey(&mut world, WEST, "ledger").len(), LEDGER.len());
}

/// BUG-5103.
#[test]
fn a_name_that_a_region_may_have_made_again_in_a_split_is_erased_only_once_that_answers() {
    let mut world = filled(&[3, 1]);
    call(&mut world, EAST, async |session| session.client().delete_topic("people").await.unwrap());
    world.run_for(3 * SECOND);
    world.isolate(WEST);
    call(&mut world, WEST, async |session| session.client().create_topic("people", 2).await.unwrap());
    append(&mut world, WEST, "people", 24..28);
    let refused = call(&mut world, EAST, async |session| session.client().erase_topic("people").await);
    assert!(matches!(refused, Err(TopicError::Unheard(_))), "{refused:?}");
    assert!(world.status().erasure.is_none());
    world.mend_all();
    erase_topic(&mut world, "people");
    await_erasure(&mut world, 0..28);
}

/// BUG-5103. The order is given in a split, and the bookmark is from its other side.
#[test]
fn an_erasure_waits_for_all_that_its_bookmark_has_passed() {
    for (is_raised, start) in [(true, Start::Beginning), (true, Start::End), (false, Start::End)] {
        let mut world = filled(&[3, 1]);
        world.isolate(WEST);
        let bookmark = call(&mut world, WEST, async move |session| {
            let (client, count) = (session.client(), if is_raised { 4 } else { 2 });
            let people = client.resize_topic("people", count).await.unwrap();
            for number in 24..28 {
                session.append(people.shard(number % count).unwrap(), mark(number as usize)).await.unwrap();
            }
            let mut reader = session.read([&people], start, Until::End).await.unwrap();
            while reader.next().await.transpose().unwrap().is_some() {}
            reader.bookmark()
        });
        let process = world.new_process(EAST);
        let session = process.client().session();
        let outcome = world.spawn(&process, async move {
            let people = session.client().topic("people").await.unwrap();
            session.erase([&people], &bookmark).await
        });
        world.run_for(SECOND);
        assert_eq!(outcome.take(), None);
        world.mend_all();
        world.run_for(5 * SECOND);
        assert_eq!(outcome.take(), Some(Ok(())));
        await_erasure(&mut world, 0..28);
    }
}

/// Such a bookmark's bound is in an epoch that is empty, and that east need never admit.
#[test]
fn an_idle_regions_end_is_no_reason_to_wait() {
    let mut world = filled(&[3, 1]);
    world.run_for(5 * SECOND);
    let end = end_of_people(&mut world, WEST);
    erase_people_before(&mut world, EAST, end);
    await_erasure(&mut world, PEOPLE);
}

/// BUG-5104.
#[test]
fn an_erasure_is_unfinished_while_a_living_region_was_not_asked() {
    let mut world = filled(&[3, 1]);
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    let status = call(&mut world, EAST, async |session| Status::gather(&[session.client().clone()]).await);
    let waits = status.erasure.unwrap().waits;
    assert!(waits.len() == 1 && waits[0].contains("to be asked"), "{waits:?}");
}

/// BUG-5104.
#[test]
fn a_region_says_whether_it_has_an_order_though_others_have_finished() {
    let mut world = filled(&[3, 1]);
    let end = end_of_people(&mut world, WEST);
    let kept = call(&mut world, EAST, async move |session| {
        let people = session.client().topic("people").await.unwrap();
        session.erase_shards(vec![(&people).into()], &end).await.unwrap()
    });
    await_erasure(&mut world, PEOPLE);
    world.isolate(WEST);
    let lost = call(&mut world, WEST, async |session| {
        session.client().erase_topics(&["ledger".into()]).await.unwrap()
    });
    retire_west(&mut world);
    await_erasure(&mut world, PEOPLE);
    call(&mut world, EAST, async move |session| {
        assert_eq!(session.client().has_erasure(&kept).await, Ok(true));
        assert_eq!(session.client().has_erasure(&lost).await, Ok(false));
    });
}

/// BUG-5005.
#[test]
fn a_bucket_that_another_region_still_uses_is_not_called_former() {
    let mut world = filled(&[3, 1]);
    for (region, bucket) in [(EAST, "/shared"), (WEST, "/shared/"), (EAST, "/new")] {
        world.change_settings(region, true, |it| it.bucket = Some(bucket.into())).unwrap();
    }
    erase_people_so_far(&mut world);
    await_erasure(&mut world, PEOPLE);
    let said = world.status().to_string();
    assert!(said.contains("in /shared; keep it") && !said.contains("the former bucket /shared"), "{said}");
}

/// BUG-5107.
#[test]
fn copies_are_said_to_be_unknown_if_entries_cannot_be_read() {
    let mut world = filled(&[3]);
    call(&mut world, EAST, async |session| {
        let (client, people) = (session.client(), session.client().topic("people").await.unwrap());
        let lacks_shards =
            async |topic: &Topic| session.find_copies(vec![topic.into()], None).await.unwrap().lacks_shards;
        assert!(!lacks_shards(&people).await);
        let end = session.read([&people], Start::End, Until::End).await.unwrap().bookmark();
        session.trim([&people], &end).await.unwrap();
        assert!(lacks_shards(&people).await);
        client.delete_topic("people").await.unwrap();
        assert!(lacks_shards(&client.create_topic("people", 2).await.unwrap()).await);
    });
}

/// BUG-5101. Each has fetched every entry, and has given one. The first reader has even met its end.
#[test]
fn readers_and_members_give_nothing_that_they_fetched_before_a_trim_or_an_erasure() {
    for is_erased in [false, true] {
        let mut world = filled(&[3, 1]);
        call(&mut world, EAST, async move |session| {
            let people = session.client().topic("people").await.unwrap();
            let end = session.read([&people], Start::End, Until::End).await.unwrap().bookmark();
            let mut readers = Vec::new();
            for until in [Until::End, Until::Forever] {
                let mut reader = session.read([&people], Start::Beginning, until).await.unwrap();
                reader.next().await.unwrap().unwrap();
                readers.push(reader);
            }
            let mut member = session.join_group("mailer", &people, GroupOptions::default()).await.unwrap();
            member.next_batch(1).await.unwrap().unwrap();
            member.commit().await.unwrap();
            match is_erased {
                true => session.erase([&people], &end).await.unwrap(),
                false => session.trim([&people], &end).await.unwrap(),
            }
            for mut reader in readers {
                let next = reader.next().await;
                assert!(matches!(next, Some(Err(ReadError::Trimmed { .. }))), "{next:?}");
            }
            let next = member.next_batch(1).await;
            assert!(matches!(next, Some(Err(GroupError::Trimmed { .. }))), "{next:?}");
        });
    }
}

/// BUG-5820.
#[test]
fn a_caller_that_polls_and_never_waits_gets_entries_but_no_erased_one() {
    let mut world = filled(&[3]);
    let process = world.new_process(EAST);
    let session = process.client().session();
    let mut reader = Some(world.block_on(&process, async move {
        let people = session.client().topic("people").await.unwrap();
        let mut reader = session.read([&people], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        reader
    }));
    let mut poll = |world: &mut World| {
        world.run_for(SECOND / 3);
        let mut own = reader.take().unwrap();
        let polled;
        (polled, reader) = world.block_on(&process, async move { (own.next().now_or_never(), Some(own)) });
        polled.flatten()
    };
    assert!((0..4).any(|_| poll(&mut world).is_some_and(|it| it.is_ok())));
    assert!(poll(&mut world).is_none());
    erase_people_so_far(&mut world);
    let next = (0..4).find_map(|_| poll(&mut world));
    assert!(matches!(next, Some(Err(ReadError::Trimmed { .. }))), "{next:?}");
}

/// BUG-5821. Its pages wait in its sockets.
#[test]
fn a_reader_that_wakes_from_a_pause_gives_nothing_that_was_erased_meanwhile() {
    let mut world = filled(&[3]);
    let process = world.new_process(EAST);
    let session = process.client().session();
    let next = world.spawn(&process, async move {
        let people = session.client().topic("people").await.unwrap();
        session.read([people.shard(0).unwrap()], Start::End, Until::Forever).await.unwrap().next().await
    });
    world.run_for(SECOND);
    world.pause_client(process.id);
    append(&mut world, EAST, "people", 24..25);
    erase_people_so_far(&mut world);
    world.run_for(SECOND);
    world.resume_client(process.id);
    world.run_until("the reader to wake", |_| next.is_ready());
    let next = next.take().flatten();
    assert!(matches!(next, Some(Err(ReadError::Trimmed { .. }))), "{next:?}");
}

/// BUG-5822. It asks for more pages only once it has given all that it had merged, as it did before it had a lease.
#[test]
fn a_slow_callers_renewals_fetch_nothing() {
    let mut shape = Shape::plain(1);
    shape.client.page_bytes = 16 << 10;
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let session = process.client().session();
    let mut reader = world.block_on(&process, async move {
        for _ in 0..4000 {
            session.append(0, vec![7; 1000]).await.unwrap();
        }
        let mut reader = session.read([0], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        reader
    });
    let reads = world.count_messages(|it| matches!(it.request(), Some(Request::Read(_))));
    let renewals = world.count_messages(|it| matches!(it.request(), Some(Request::Cutoffs { .. })));
    world.run_for(SECOND / 4);
    reads.take();
    for _ in 0..3 {
        reader = world.block_on(&process, async move {
            reader.next().await.unwrap().unwrap();
            reader
        });
        world.run_for(SECOND / 4);
    }
    assert!(renewals.count() >= 3 && reads.count() == 0, "{} and {}", renewals.count(), reads.count());
}

/// BUG-5823. Its renewal is so slow that the next is due at once.
#[test]
fn a_distant_reader_gives_what_comes_before_a_trimmed_entry_and_then_fails() {
    let mut world = World::healthy(shape(&[3]));
    let process = world.new_process(EAST);
    let session = process.client().session();
    let (mut reader, kept) = world.block_on(&process, async move {
        session.append(0, "given").await.unwrap();
        let kept = session.append(0, "kept").await.unwrap();
        session.append(1, "trimmed").await.unwrap();
        session.append(0, "last").await.unwrap();
        let end = session.read([1], Start::End, Until::End).await.unwrap().bookmark();
        let mut reader = session.read([0, 1], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        session.trim([1], &end).await.unwrap();
        (reader, kept)
    });
    world.delay_messages(SECOND / 10, |it| matches!(it.request(), Some(Request::Cutoffs { .. })));
    let rest = world.spawn(&process, async move { (reader.next().await, reader.next().await) });
    assert!(world.run_at_most(5 * SECOND, |_| rest.is_ready()), "the reader is stuck");
    let (next, last) = rest.take().unwrap();
    assert_eq!(next.unwrap().unwrap().stamp, kept);
    assert!(matches!(last, Some(Err(ReadError::Trimmed { .. }))), "{last:?}");
}

/// A reader that is slower than its lease loses nothing by a trim of what it has had. One from `oldest` that has given nothing moves on.
#[test]
fn a_trim_fails_no_reader_that_does_not_want_its_entries() {
    let mut world = filled(&[3, 1]);
    let all = Vec::from_iter(survey(&mut world, EAST, "people").into_iter().map(|it| it.0));
    call(&mut world, EAST, async move |session| {
        let people = session.client().topic("people").await.unwrap();
        let mut slow = session.read([&people], Start::Beginning, Until::End).await.unwrap();
        let mut oldest = session.read([&people], Start::Oldest, Until::End).await.unwrap();
        std::future::poll_fn(|context| oldest.poll_output(context)).await;
        for stamp in &all[..4] {
            assert_eq!(slow.next().await.unwrap().unwrap().stamp, *stamp);
            session.trim([&people], &slow.bookmark()).await.unwrap();
        }
        for mut reader in [slow, oldest] {
            for stamp in &all[4..] {
                assert_eq!(reader.next().await.unwrap().unwrap().stamp, *stamp);
            }
            assert!(reader.next().await.is_none());
        }
    });
}

#[test]
fn a_mistaken_order_changes_nothing() {
    let mut world = filled(&[3]);
    let end = end_of_people(&mut world, EAST);
    call(&mut world, EAST, async move |session| {
        let (client, mut beyond) = (session.client(), end.clone());
        let (people, ledger) = (client.topic("people").await.unwrap(), client.topic("ledger").await.unwrap());
        assert_eq!(session.erase([&people, &ledger], &end).await, Err(TrimError::OtherShards));
        assert_eq!(session.erase([0; 0], &end).await, Err(TrimError::NoShards));
        beyond.began[EAST] = Stamp::end_of(sennit_wire::Epoch(1 << 40));
        assert!(session.erase([&people], &beyond).await.is_err());
        assert!(
            client.erase_topic("nobody").await.is_err() && client.erase_topic("_kafka.groups").await.is_err()
        );
    });
    assert!(world.status().erasure.is_none());
    assert_eq!(survey(&mut world, EAST, "people").len(), PEOPLE.len());
}
