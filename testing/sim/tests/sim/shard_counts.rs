//! Regions that create one topic with different counts of shards. Guards must hold, and keys keep their order (K1, G6).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Conditions, Entry, NewEntry, Session, Shard, ShardSet, Start, Topic, Until};
use sennit_sim::{Fate, Process, Shape, World};
use sennit_wire::{AdminCommand, Origin, Response};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: u32 = 1;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn run<T: 'static>(
    world: &mut World,
    process: &Process,
    task: impl AsyncFnOnce(Session) -> T + 'static,
) -> T {
    let session = process.client().session();
    world.block_on(process, async move { task(session).await })
}

/// Two regions in a split, each with a process that has created the topic with its own count.
pub fn split(shape: Shape, counts: [u32; 2]) -> (World, [Process; 2], [Topic; 2]) {
    let mut world = World::healthy(shape);
    let processes = [EAST, WEST].map(|region| world.new_process(region));
    world.isolate(WEST);
    let topics = [0, 1].map(|region| {
        let create = async move |it: Session| it.client().create_topic("bank", counts[region]).await.unwrap();
        run(&mut world, &processes[region], create)
    });
    world.run_for(ms(500));
    (world, processes, topics)
}

pub fn heal(world: &mut World) {
    world.mend_all();
    world.run_for(ms(3000));
}

pub fn describe(world: &mut World, process: &Process) -> Topic {
    run(world, process, async |it| it.client().describe_topic("bank").await.unwrap())
}

/// Keys whose shards differ under these two counts.
pub fn keys_apart(topic: &Topic, [one, other]: [u32; 2]) -> impl Iterator<Item = String> + use<> {
    let id = topic.id();
    let is_apart = move |key: &String| {
        id.shard_for(key.as_bytes(), sennit::KeyHash::Murmur2, one)
            != id.shard_for(key.as_bytes(), sennit::KeyHash::Murmur2, other)
    };
    (0..).map(|it: u32| it.to_string()).filter(is_apart)
}

/// How many of these withdrawals are appended, all of which are guarded at one bookmark.
pub async fn withdraw(session: &Session, key: &str, targets: [ShardSet; 2]) -> usize {
    let topic = session.client().topic("bank").await.unwrap();
    let read = session.read([&topic], Start::End, Until::End).await.unwrap();
    let (unchanged, mut appended) = (Conditions::new().tag(key).unless_changed(&read.bookmark()), 0);
    for target in targets {
        match session.append_if([target], NewEntry::new("-100").key(key), &unchanged).await {
            Ok(_) => appended += 1,
            Err(error) => assert!(error.is_definite(), "{error}"),
        }
    }
    appended
}

#[test]
fn a_guard_holds_whichever_lookup_of_the_topic_chose_its_shard() {
    let (mut world, processes, created) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    let described = processes.each_ref().map(|process| describe(&mut world, process));
    let topics = [created, described].concat();
    for process in &processes {
        let topics = topics.clone();
        run(&mut world, process, async move |session| {
            let key = keys_apart(&topics[0], [4, 12]).next().unwrap();
            let own = session.client().topic("bank").await.unwrap().locate(&key).here;
            for topic in &topics {
                for other in [topic.into(), topic.locate(&key).here.into()] {
                    assert_eq!(withdraw(&session, &key, [own.into(), other]).await, 1, "{other:?}");
                    assert_eq!(withdraw(&session, &key, [other, own.into()]).await, 1, "{other:?}");
                }
            }
        });
    }
}

#[test]
fn a_key_stays_on_its_shard_when_another_region_raises_the_count() {
    let (mut world, processes, created) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    for node in world.replicas(EAST, processes[0].client().cluster().layout().epoch_lane()) {
        world.crash(node);
        world.run_for(ms(2000));
        world.start(node);
        world.run_for(ms(2000));
    }
    for (process, before) in processes.iter().zip(&created) {
        let after = describe(&mut world, process);
        assert_eq!(after.shard_count(), 12);
        for key in keys_apart(&after, [4, 12]).take(20) {
            assert_eq!(after.locate(&key).here, before.locate(&key).here);
            assert!(created.iter().all(|it| after.locate(&key).anywhere.contains(&it.locate(&key).here)));
        }
    }
}

#[test]
fn a_restore_from_one_regions_bucket_moves_no_key_of_another() {
    let mut shape = Shape::plain(2);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, ms(100));
    let (mut world, _, created) = split(shape, [4, 12]);
    heal(&mut world);
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    world.run_until("the restored cluster", |world| world.status().healthy);
    for (region, before) in [EAST, WEST].into_iter().zip(created) {
        let process = world.new_process(region);
        let (after, key) = (describe(&mut world, &process), keys_apart(&before, [4, 12]).next().unwrap());
        assert_eq!(after.locate(&key).here, before.locate(&key).here);
    }
}

#[test]
fn an_append_with_another_regions_lookup_waits_for_the_topic_and_uses_its_own_regions_shard() {
    let (mut world, _, [narrow, wide]) = split(Shape::plain(2), [4, 12]);
    let (stranger, creator) = (world.new_process(EAST), world.new_process(WEST));
    let key = keys_apart(&wide, [4, 12]).next().unwrap();
    run(&mut world, &stranger, async move |session| {
        session.append(&wide, NewEntry::new("1").key(&key)).await.unwrap();
        let mut reader = session.read([&wide], Start::Beginning, Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().shards(), [narrow.locate(&key).here]);
    });

    let later = run(&mut world, &creator, async |it| it.client().create_topic("later", 3).await.unwrap());
    let session = stranger.client().session();
    let appended = world.spawn(&stranger, async move { session.append(&later, "1").await });
    world.run_for(ms(500));
    heal(&mut world);
    appended.take().unwrap().unwrap();
}

/// A member that commits each entry with its data as the result. It takes none while its process is paused.
fn hire(world: &mut World, region: Origin) -> Process {
    let process = world.new_process(region);
    let session = process.client().session();
    let (topic, results) = (describe(world, &process), [ShardSet::from(RESULTS)]);
    let options = sennit::GroupOptions { order: Some(sennit::GroupOrder::PerKey), ..Default::default() };
    let join = async move { session.join_group("mailer", &topic, options).await.unwrap() };
    let mut member = world.block_on(&process, join);
    world.spawn(&process, async move {
        loop {
            let outcome = match member.next().await.unwrap() {
                Ok(entry) => member.commit_with(results, entry.data).await.map(drop),
                Err(error) => Err(error),
            };
            assert!(outcome.as_ref().err().is_none_or(|it| it.is_retryable()), "{outcome:?}");
        }
    });
    process
}

pub async fn read_all(session: &Session, shards: ShardSet) -> Vec<Entry> {
    let (mut reader, mut entries) =
        (session.read([shards], Start::Beginning, Until::End).await.unwrap(), vec![]);
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap());
    }
    entries
}

pub fn number(entry: &Entry) -> usize {
    str::from_utf8(&entry.data).unwrap().parse().unwrap()
}

/// Numbered entries, and for each the earlier entries of its key that its writer had read.
#[derive(Clone, Default)]
struct Orders(Rc<RefCell<Vec<Vec<usize>>>>);

impl Orders {
    fn append(&self, world: &mut World, process: &Process, topic: &Topic, key: &str, is_tagged: bool) {
        let (causes, topic, key) = (self.0.clone(), topic.clone(), key.to_owned());
        run(world, process, async move |session| {
            let read = read_all(&session, (&topic).into()).await;
            let entry = NewEntry::new(causes.borrow().len().to_string()).key(&key);
            let of_key = read.iter().filter(|it| it.key() == Some(key.as_bytes()));
            causes.borrow_mut().push(of_key.map(number).collect());
            let conditions = if is_tagged { Conditions::new().tag(&key) } else { Conditions::new() };
            session.append_if([&topic], entry, &conditions).await.unwrap();
        });
    }

    /// Each must have one result, after those of its causes.
    fn audit(&self, world: &mut World, region: Origin) {
        let (auditor, causes, mut done) =
            (world.new_process(region), self.0.borrow().clone(), BTreeSet::new());
        for result in run(world, &auditor, async |it| read_all(&it, RESULTS.into()).await).iter().map(number)
        {
            let late: Vec<_> = causes[result].iter().filter(|cause| !done.contains(*cause)).collect();
            assert!(late.is_empty(), "entry {result} was committed before {late:?}, of the same key");
            assert!(done.insert(result), "entry {result} was committed twice");
        }
        assert_eq!(done.len(), causes.len(), "some entries have no result");
    }
}

/// West's entries of a key follow east's, while each member in turn is paused.
fn check_order_across_regions(
    world: &mut World,
    processes: &[Process; 2],
    topics: &[Topic; 2],
    members: &[Process],
) {
    let (orders, mut keys) = (Orders::default(), keys_apart(&topics[0], [4, 6]));
    for member in members {
        world.pause_client(member.id);
        for key in keys.by_ref().take(6) {
            orders.append(world, &processes[0], &topics[0], &key, false);
            world.run_for(ms(150));
            orders.append(world, &processes[1], &topics[1], &key, false);
        }
        world.run_for(ms(300));
        world.resume_client(member.id);
        world.run_for(ms(1000));
    }
    world.run_for(ms(6000));
    world.regions().into_iter().for_each(|region| orders.audit(world, region));
}

#[test]
fn a_group_keeps_the_order_of_a_key_that_two_regions_put_on_different_shards() {
    for home in [EAST, WEST] {
        let (mut world, processes, topics) = split(Shape::plain(2), [4, 6]);
        // They share the shards before they can know of the other count, and get no plan for some seconds.
        let members = [(); 2].map(|()| hire(&mut world, home));
        world.run_for(ms(200));
        world.mend_all();
        world.run_for(ms(1000));
        check_order_across_regions(&mut world, &processes, &topics, &members);
    }
}

#[test]
fn a_raised_count_moves_no_key_at_a_restart_or_afterwards() {
    let (mut world, processes, topics) = split(Shape::plain(2), [4, 6]);
    heal(&mut world);
    // The second start finds the counts only in the checkpoint of the first.
    for _ in 0..4 {
        for node in [EAST, WEST].map(|region| world.nodes_of(region)).concat() {
            world.crash(node);
            world.start(node);
        }
        world.run_for(ms(10_000));
        for (process, before) in processes.iter().zip(&topics) {
            let after = describe(&mut world, process);
            for key in keys_apart(&after, [4, 6]).take(20) {
                assert_eq!(after.locate(&key).here, before.locate(&key).here);
                assert_eq!(after.locate(&key).anywhere.len(), 3);
            }
        }
    }
}

/// Withdraws 100 if these shards show that much, and says whether it did.
async fn spend(session: &Session, key: &str, read: Vec<Shard>, target: ShardSet) -> bool {
    let (mut reader, mut balance) = (session.read(read, Start::Beginning, Until::End).await.unwrap(), 0);
    while let Some(entry) = reader.next().await {
        balance += str::from_utf8(&entry.unwrap().data).unwrap().parse::<i64>().unwrap();
    }
    let unchanged = Conditions::new().tag(key).unless_changed(&reader.bookmark());
    balance >= 100
        && is_appended(session.append_if([target], NewEntry::new("-100").key(key), &unchanged).await)
}

fn is_appended<T>(outcome: Result<T, sennit::AppendError>) -> bool {
    outcome.inspect_err(|error| assert!(error.is_definite() && !error.is_retryable(), "{error}")).is_ok()
}

/// West is paid 100, east spends it, and then the account moves to west. No client there has looked the topic up since the split.
#[test]
fn an_account_that_moves_between_regions_is_not_overdrawn_by_a_reader_of_one_shard() {
    let shape = Shape::plain(2);
    let (mut world, [east, west], [narrow, wide]) = split(shape, [4, 12]);
    let key = keys_apart(&wide, [4, 12]).next().unwrap();
    let (topic, account) = (wide.clone(), key.clone());
    run(&mut world, &west, async move |it| {
        it.append(&topic, NewEntry::new("100").key(account)).await.unwrap()
    });
    heal(&mut world);
    let (all, account) = (describe(&mut world, &east).locate(&key).anywhere, key.clone());
    assert!(run(&mut world, &east, async move |it| spend(&it, &account, all, (&narrow).into()).await));
    world.run_for(ms(1000));
    run(&mut world, &west, async move |session| {
        let own = wide.locate(&key).here;
        for target in [(&wide).into(), own.into()] {
            assert!(!spend(&session, &key, vec![own], target).await, "100 was spent twice");
        }
        session.append(&wide, NewEntry::new("100").key(&key)).await.unwrap();
        let all = session.client().topic("bank").await.unwrap().locate(&key).anywhere;
        assert!(spend(&session, &key, all, own.into()).await);
    });
}

/// How many withdrawals are appended in west, at one bookmark, on the shards that each region has for a key.
fn withdraw_on_both_shards(conditions: fn(Shard, &str) -> Conditions, has_key: bool) -> usize {
    let (mut world, [_, west], topics) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    run(&mut world, &west, async move |session| {
        let (key, mut appended) = (keys_apart(&topics[0], [4, 12]).next().unwrap(), 0);
        let read = session.read([&topics[1]], Start::End, Until::End).await.unwrap();
        for shard in topics.each_ref().map(|topic| topic.locate(&key).here) {
            let entry = if has_key { NewEntry::new("-100").key(&key) } else { NewEntry::new("-100") };
            let unchanged = conditions(shard, &key).unless_changed(&read.bookmark());
            appended += usize::from(is_appended(session.append_if([shard], entry, &unchanged).await));
        }
        appended
    })
}

#[test]
fn a_guard_holds_on_another_regions_shard_though_its_client_has_not_heard_of_that_count() {
    assert_eq!(withdraw_on_both_shards(|_, key| Conditions::new().tag(key), true), 1);
}

#[test]
fn a_guard_needs_a_key_on_a_topic_with_rival_counts() {
    assert_eq!(withdraw_on_both_shards(|_, key| Conditions::new().tag(key), false), 0);
}

#[test]
fn a_guard_holds_though_its_tag_names_another_regions_shard() {
    assert!(withdraw_on_both_shards(|shard, key| Conditions::new().tag_on(shard, key), true) < 2);
}

/// A transfer has one key, and its other account's shard is from east's lookup.
#[test]
fn a_guard_holds_though_a_transfer_has_another_regions_shard_for_its_second_account() {
    let (mut world, [_, west], [narrow, wide]) = split(Shape::plain(2), [4, 12]);
    heal(&mut world);
    run(&mut world, &west, async move |session| {
        let payer = keys_apart(&wide, [4, 12]).next().unwrap();
        let is_unrelated = |key: &String| narrow.locate(key).here != narrow.locate(&payer).here;
        let payee = keys_apart(&wide, [4, 12]).find(is_unrelated).unwrap();
        let (read, mut appended) = (session.read([&wide], Start::End, Until::End).await.unwrap(), 0);
        let unchanged = Conditions::new().tag(&payer).unless_changed(&read.bookmark());
        for (key, shards) in [
            (&payee, vec![wide.locate(&payee).here, narrow.locate(&payer).here]),
            (&payer, vec![wide.locate(&payer).here]),
        ] {
            let entry = NewEntry::new("-100").key(key);
            appended += usize::from(is_appended(session.append_if(shards, entry, &unchanged).await));
        }
        assert_eq!(appended, 1);
    });
}

#[test]
fn an_append_that_cannot_wait_is_refused_only_for_a_guard_on_part_of_an_unsettled_topic() {
    let (mut world, [east, _], [topic, _]) = split(Shape::plain(2), [6, 6]);
    for is_settled in [false, true] {
        let topic = topic.clone();
        run(&mut world, &east, async move |session| {
            for (read, is_whole) in [(ShardSet::from(&topic), true), (topic.locate("ann").here.into(), false)]
            {
                let read = session.read([read], Start::End, Until::End).await.unwrap();
                let unchanged = Conditions::new().tag("ann").unless_changed(&read.bookmark());
                let pending = session.try_submit_if([&topic], NewEntry::new("0").key("ann"), &unchanged);
                assert_eq!(is_appended(pending.unwrap().await), is_settled || is_whole);
            }
        });
        heal(&mut world);
        describe(&mut world, &east);
    }
}

#[test]
fn after_a_restore_a_tagged_entry_goes_only_to_its_keys_shard() {
    for source in [EAST, WEST] {
        let mut shape = Shape::plain(2);
        (shape.storage.has_bucket, shape.tuning.upload_after) = (true, ms(100));
        let (mut world, _, created) = split(shape, [4, 12]);
        heal(&mut world);
        world.restore_cluster(&world.bucket().clone(), source).unwrap();
        world.run_until("the restored cluster", |world| world.status().healthy);
        for (region, before) in [EAST, WEST].into_iter().zip(created) {
            let process = world.new_process(region);
            let (after, key) = (describe(&mut world, &process), keys_apart(&before, [4, 12]).next().unwrap());
            run(&mut world, &process, async move |session| {
                let (entry, tagged) = (NewEntry::new("1").key(&key), Conditions::new().tag(&key));
                session.append_if([&after], entry, &tagged).await.unwrap();
                let entries = read_all(&session, (&after).into()).await;
                assert_eq!(entries.last().unwrap().shards(), [before.locate(&key).here]);
            });
        }
    }
}

#[test]
fn a_group_keeps_each_keys_order_in_a_region_that_was_added_with_a_count_of_its_own() {
    let mut world = World::with_regions(2, Shape::plain(3), 1);
    world.run_until("two healthy regions", |world| world.status().healthy);
    let founder = world.new_process(EAST);
    let narrow = run(&mut world, &founder, async |it| it.client().create_topic("bank", 4).await.unwrap());
    world.run_for(ms(1000));
    let added = world.add_region_without_elders();
    world.run_for(ms(3000));
    let creator = world.new_process(added);
    let wide = run(&mut world, &creator, async |it| it.client().create_topic("bank", 6).await.unwrap());
    for node in [EAST, WEST].map(|region| world.nodes_of(region)).concat() {
        world.crash(node);
        world.start(node);
        world.run_for(ms(2000));
    }
    let (east, members) = (world.new_process(EAST), [(); 2].map(|()| hire(&mut world, WEST)));
    heal(&mut world);
    world.run_until("three healthy regions", |world| world.status().healthy);
    check_order_across_regions(&mut world, &[east, creator], &[narrow, wide], &members);
}

/// East's epoch lane goes back to before it heard of west's count, and its other lanes keep west's entries.
#[test]
fn a_group_misses_no_shard_after_the_epoch_lane_is_overruled() {
    let (mut world, processes, topics) = split(Shape::of(&[12, 3], 3, 6), [4, 6]);
    let backups = world.back_up_region(EAST);
    world.mend_all();
    // East would stop if west had what it loses.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == EAST));
    world.run_for(ms(3000));
    assert_eq!(describe(&mut world, &processes[0]).shard_count(), 6);
    let lane = processes[0].client().cluster().layout().epoch_lane();
    let members = world.replicas(EAST, lane);
    world.roll_back(&Vec::from_iter(backups.into_iter().filter(|(node, _)| members.contains(node))));
    world.run_for(ms(10_000));
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(lane));
        world.status().epoch_lanes[0].waiting.clone()
    });
    world.clear_filter();
    world.run_for(ms(30_000));
    let members = [(); 2].map(|()| hire(&mut world, EAST));
    check_order_across_regions(&mut world, &processes, &topics, &members);
}

/// Three regions create the topic in a split, with any counts. Then they heal and split at random, while writers that
/// hold lookups of any age append and withdraw, and members come, pause and die.
fn survive(seed: u64) {
    let (mut random, mut world) = (Rng::with_seed(seed), World::new(Shape::plain(3), seed));
    world.await_health();
    world.allow_unfired_faults();
    let (regions, orders) = (world.regions(), Orders::default());
    let writers: Vec<_> = regions.iter().map(|region| world.new_process(*region)).collect();
    regions.iter().for_each(|region| world.isolate(*region));
    let mut lookups = BTreeMap::new();
    for (index, writer) in writers.iter().enumerate() {
        let count = *random.choice(&[2, 3, 4, 6, 8, 12]).unwrap();
        let create = async move |it: Session| it.client().create_topic("bank", count).await.unwrap();
        lookups.insert(index, vec![run(&mut world, writer, create)]);
    }
    let home = *random.choice(&regions).unwrap();
    let mut members: Vec<_> = (0..3).map(|_| hire(&mut world, home)).collect();
    for _ in 0..60 {
        let (index, key) = (random.usize(..writers.len()), random.u8(..4).to_string());
        let (writer, member) = (&writers[index], random.usize(..members.len()));
        let owner = if random.u8(..4) == 0 { random.usize(..writers.len()) } else { index };
        let topic = random.choice(&lookups[&owner]).unwrap().clone();
        match random.u8(..16) {
            0 => world.isolate(regions[index]),
            1 | 2 => world.mend_all(),
            3 => lookups.get_mut(&index).unwrap().push(describe(&mut world, writer)),
            4 | 5 => world.pause_client(members[member].id),
            6 => world.resume_client(members[member].id),
            7 => {
                world.kill_client(members[member].id);
                members[member] = hire(&mut world, home);
            }
            8 => {
                let [one, other] =
                    [(); 2].map(|()| random.choice(&lookups[&index]).unwrap().locate(&key).here);
                assert_eq!(one, other, "a key moved");
            }
            _ => orders.append(&mut world, writer, &topic, &key, random.bool()),
        }
        world.run_for(ms(random.u64(..200)));
    }
    world.mend_all();
    members.iter().for_each(|member| world.resume_client(member.id));
    world.run_for(ms(10_000));
    orders.audit(&mut world, home);

    for (index, writer) in writers.iter().enumerate() {
        let owner = random.usize(..writers.len());
        let topic = random.choice(&lookups[&owner]).unwrap().clone();
        let (key, own) = (random.u32(..).to_string(), lookups[&index][0].clone());
        run(&mut world, writer, async move |session| {
            let targets = [(&topic).into(), own.locate(&key).here.into()];
            assert_eq!(withdraw(&session, &key, targets).await, 1);
        });
    }
}

fn survive_all(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        survive(seed);
    }
}

#[test]
fn guards_hold_and_keys_keep_their_order_whatever_counts_regions_choose() {
    survive_all(0..2);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn guards_hold_and_keys_keep_their_order_over_many_seeds() {
    survive_all(2..30);
}

/// The refusals of BUG-620 and BUG-621 spare a topic whose regions agree, in a split and after it.
#[test]
fn guards_on_one_shard_of_an_ordinary_topic_are_never_refused() {
    let (mut world, processes, topics) = split(Shape::plain(2), [6, 6]);
    for stage in 0..3 {
        for (process, topic) in processes.iter().zip(topics.clone()) {
            run(&mut world, process, async move |session| {
                let own = topic.locate("alice").here;
                for target in [ShardSet::from(&topic), own.into()] {
                    session.append(&topic, NewEntry::new("100").key("alice")).await.unwrap();
                    assert!(spend(&session, "alice", vec![own], target).await, "stage {stage}");
                }
                let tagged = Conditions::new().tag("bob");
                for shard in topic.shards() {
                    session.append_if([shard], "0", &tagged).await.unwrap();
                    let keyed = session.append_if([shard], NewEntry::new("0").key("bob"), &tagged).await;
                    let is_misplaced = shard != topic.locate("bob").here;
                    assert_eq!(keyed.err(), is_misplaced.then(|| sennit::BadEntry::MisplacedKey.into()));
                }
            });
        }
        heal(&mut world);
    }
}

/// West is paid 100 and east spends it. West's client has not looked the topic up since the split.
#[test]
fn an_append_that_cannot_wait_does_not_overdraw_an_account_that_has_moved() {
    let (mut world, [east, west], [narrow, wide]) = split(Shape::plain(2), [4, 12]);
    let key = keys_apart(&wide, [4, 12]).next().unwrap();
    let (topic, account) = (wide.clone(), key.clone());
    run(&mut world, &west, async move |it| {
        it.append(&topic, NewEntry::new("100").key(account)).await.unwrap()
    });
    heal(&mut world);
    let (all, account) = (describe(&mut world, &east).locate(&key).anywhere, key.clone());
    assert!(run(&mut world, &east, async move |it| spend(&it, &account, all, (&narrow).into()).await));
    world.run_for(ms(1000));
    run(&mut world, &west, async move |session| {
        let mut reader = session.read([wide.locate(&key).here], Start::Beginning, Until::End).await.unwrap();
        while let Some(entry) = reader.next().await {
            assert_eq!(entry.unwrap().data, "100");
        }
        let unchanged = Conditions::new().tag(&key).unless_changed(&reader.bookmark());
        let pending = session.try_submit_if([&wide], NewEntry::new("-100").key(&key), &unchanged).unwrap();
        assert!(!is_appended(pending.await), "100 was spent twice");
    });
}

/// West is paid 100. Its program moves that to another topic twice, and reads the account where east's lookup has it.
#[test]
fn a_transfer_between_topics_is_refused_if_it_read_only_another_regions_shard() {
    let (mut world, [east, west], [narrow, _]) = split(Shape::plain(2), [4, 12]);
    let key = keys_apart(&narrow, [4, 12]).next().unwrap();
    let (topic, account) = (narrow.clone(), key.clone());
    run(&mut world, &east, async move |it| {
        it.append(&topic, NewEntry::new("100").key(account)).await.unwrap()
    });
    heal(&mut world);
    run(&mut world, &west, async move |session| {
        let (savings, mut spent) = (session.client().create_topic("savings", 1).await.unwrap(), 0);
        for _ in 0..2 {
            let shards = [narrow.locate(&key).here, savings.locate(&key).here];
            let (mut reader, mut balance) =
                (session.read(shards, Start::Beginning, Until::End).await.unwrap(), 0);
            while let Some(entry) = reader.next().await.transpose().unwrap() {
                if entry.shards().contains(&shards[0]) {
                    balance += str::from_utf8(&entry.data).unwrap().parse::<i64>().unwrap();
                }
            }
            let unchanged = Conditions::new().tag(&key).unless_changed(&reader.bookmark());
            let transfer =
                session.append_if([&narrow, &savings], NewEntry::new("-100").key(&key), &unchanged);
            spent += usize::from(balance >= 100 && is_appended(transfer.await));
        }
        assert!(spent < 2, "100 was spent twice");
    });
}

/// The answer to a lookup from the split reaches west's client just after that to the guard's own.
#[test]
fn a_late_answer_to_an_old_lookup_lets_no_guard_through() {
    let (mut world, [_, west], [_, wide]) = split(Shape::plain(2), [4, 12]);
    let key = keys_apart(&wide, [4, 12]).next().unwrap();
    let (topic, account) = (wide.clone(), key.clone());
    run(&mut world, &west, async move |it| {
        it.append(&topic, NewEntry::new("100").key(account)).await.unwrap()
    });
    run(&mut world, &west, async |it| it.client().create_topic("savings", 2).await.unwrap());
    let savings = run(&mut world, &west, async |it| it.client().topic("savings").await.unwrap());
    // Only answers that still know of one count are held, and all of those about the second topic.
    let is_old = |it: &sennit_wire::TopicListing| it.definition.key_stride == 0;
    world.filter(move |it| match it.response() {
        Some(Response::Topics { topics, .. }) if topics.iter().all(is_old) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let client = west.client().clone();
    world.spawn(&west, async move { client.describe_topic("bank").await.ok() });
    world.run_for(ms(20));
    let old = world.take_held();
    // Its repeats are lost, so that the call stays open.
    let call = old.iter().find_map(|it| match it.response() {
        Some(Response::Topics { id, .. }) => Some(*id),
        _ => None,
    });
    world.filter(move |it| match it.response() {
        Some(Response::Topics { id, .. }) if Some(*id) == call => Fate::Lose,
        Some(Response::Topics { topics, .. }) if topics.iter().all(is_old) => Fate::Hold,
        _ => Fate::Deliver,
    });
    world.mend_all();
    world.run_for(ms(1500));
    let session = west.client().session();
    let appended = world.spawn(&west, async move {
        let shards = [wide.locate(&key).here, savings.locate(&key).here];
        let read = session.read(shards, Start::End, Until::End).await.unwrap();
        let unchanged = Conditions::new().tag(&key).unless_changed(&read.bookmark());
        is_appended(session.append_if([&wide, &savings], NewEntry::new("-100").key(&key), &unchanged).await)
    });
    world.run_for(ms(200));
    world.clear_filter();
    let held = world.take_held();
    old.into_iter().chain(held).for_each(|envelope| world.deliver(envelope));
    world.run_until("the append's answer", |_| appended.is_ready());
    assert!(!appended.take().unwrap(), "a guard rested on one of its key's shards");
}

/// The cluster is restored from a backup that east made in the split. West's program connects again, and keeps its topic.
pub fn keep_a_topic_through_a_restore() -> (World, Process, Topic, String) {
    let mut shape = Shape::plain(2);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, ms(100));
    let (mut world, _, [_, kept]) = split(shape, [12, 4]);
    world.run_for(ms(3000));
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    world.mend_all();
    world.run_until("the restored cluster", |world| world.status().healthy);
    let (process, key) = (world.new_process(WEST), keys_apart(&kept, [4, 12]).next().unwrap());
    (world, process, kept, key)
}

#[test]
fn a_guard_holds_though_its_topic_was_looked_up_before_a_restore() {
    let (mut world, process, kept, key) = keep_a_topic_through_a_restore();
    let (stranger, present) = (world.new_process(WEST), describe(&mut world, &process));
    let (topic, account) = (present.clone(), key.clone());
    let bookmark = run(&mut world, &process, async move |session| {
        let read = session.read([&topic], Start::End, Until::End).await.unwrap();
        session
            .append_if([&topic], NewEntry::new("-100").key(&account), &Conditions::new().tag(&account))
            .await
            .unwrap();
        read.bookmark()
    });
    // One client has looked the topic up again, and one has not.
    for process in [&process, &stranger] {
        let (kept, entry) = (kept.clone(), NewEntry::new("-100").key(&key));
        let unchanged = Conditions::new().tag(&key).unless_changed(&bookmark);
        let outcome =
            run(&mut world, process, async move |it| it.append_if([&kept], entry, &unchanged).await);
        assert!(outcome.is_err_and(|error| error.conflict().is_some()), "100 was spent twice: {outcome:?}");
    }
}

#[test]
fn a_topic_from_before_a_restore_puts_a_plain_entry_on_its_keys_shard() {
    let (mut world, process, kept, key) = keep_a_topic_through_a_restore();
    run(&mut world, &process, async move |session| {
        session.append(&kept, NewEntry::new("100").key(&key)).await.unwrap();
        let shard = session.client().topic("bank").await.unwrap().locate(&key).here;
        assert_eq!(read_all(&session, shard.into()).await.len(), 1, "the entry is not on its key's shard");
    });
}

/// East's client has seen the topic settled, before the third region was added with a count of its own.
#[test]
fn a_guard_on_one_shard_is_refused_once_an_added_region_has_given_another_count() {
    let mut world = World::with_regions(2, Shape::plain(3), 1);
    world.run_until("two healthy regions", |world| world.status().healthy);
    let founder = world.new_process(EAST);
    run(&mut world, &founder, async |it| it.client().create_topic("bank", 4).await.unwrap());
    world.run_for(ms(1000));
    let narrow = describe(&mut world, &founder);
    let key = keys_apart(&narrow, [4, 6]).next().unwrap();
    let (topic, account) = (narrow.clone(), key.clone());
    assert!(topic.is_settled());
    run(&mut world, &founder, async move |it| {
        it.append(&topic, NewEntry::new("100").key(account)).await.unwrap()
    });
    let added = world.add_region_without_elders();
    world.run_for(ms(3000));
    let creator = world.new_process(added);
    run(&mut world, &creator, async |it| it.client().create_topic("bank", 6).await.unwrap());
    for node in [EAST, WEST].map(|region| world.nodes_of(region)).concat() {
        world.crash(node);
        world.start(node);
        world.run_for(ms(2000));
    }
    world.run_until("three healthy regions", |world| world.status().healthy);
    heal(&mut world);
    run(&mut world, &founder, async move |session| {
        assert!(!spend(&session, &key, vec![narrow.locate(&key).here], (&narrow).into()).await);
    });
}

/// The backup is older than the topic, which is then created again with more shards.
#[test]
fn a_reader_and_a_member_miss_no_shard_of_a_topic_that_was_settled_before_a_restore() {
    let mut shape = Shape::plain(1);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, ms(100));
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    run(&mut world, &process, async |it| it.append(RESULTS, "0").await.unwrap());
    world.run_for(ms(3000));
    let backup = world.bucket().clone();
    let kept = run(&mut world, &process, async |it| it.client().create_topic("bank", 4).await.unwrap());
    assert!(kept.is_settled());
    world.restore_cluster(&backup, EAST).unwrap();
    world.run_until("the restored cluster", |world| world.status().healthy);
    let (creator, process) = (world.new_process(EAST), world.new_process(EAST));
    run(&mut world, &creator, async |session| {
        let topic = session.client().create_topic("bank", 12).await.unwrap();
        session.append(topic.shard(11).unwrap(), "1").await.unwrap();
        session.append(topic.shard(0).unwrap(), "2").await.unwrap();
    });
    run(&mut world, &process, async move |session| {
        let read = read_all(&session, (&kept).into()).await.len();
        let mut member = session.join_group("mailer", &kept, Default::default()).await.unwrap();
        assert_eq!((read, number(&member.next().await.unwrap().unwrap())), (2, 1));
    });
}
