//! State machines in several regions (promise 16, BUG-4121). Each test sells seats, and none may be sold twice.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use sennit::{AcrossRegions, Client, Entry, Retain, StateError, StateMachine};
use sennit_sim::{Fate, Party, Process, Shape, World};
use sennit_wire::{AdminCommand, Origin, Request};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const THIRD: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);

type Sold = BTreeSet<String>;

#[derive(Clone, Copy)]
enum Declares {
    Nothing,
    Home(Origin),
    /// A seat belongs to the region whose number is its name's first character.
    Owners,
    Commuting,
}

#[derive(Debug, PartialEq)]
enum Sale {
    Sold,
    Taken,
    Undeclared,
    NotOwner,
    OtherHome,
    OtherDeclaration,
    Unsettled,
}

fn start(regions: usize) -> World {
    let mut shape = Shape::plain(regions);
    shape.client.timeout = 3 * SECOND;
    World::healthy(shape)
}

async fn open(client: Client, declares: Declares) -> StateMachine<Sold> {
    let topic = client.create_topic_with("seats", 2, Retain::Forever).await.unwrap();
    let apply = |sold: &mut Sold, entry: &Entry| {
        assert!(sold.insert(String::from_utf8_lossy(&entry.data).into()), "a seat was sold twice");
    };
    let hall = client.session().state_machine("hall", &topic, Sold::new(), apply, Default::default()).await;
    let hall = hall.unwrap();
    match declares {
        Declares::Nothing => hall,
        Declares::Commuting => hall.across_regions(AcrossRegions::Commuting),
        Declares::Home(region) => hall.across_regions(AcrossRegions::home(client.region_name(region))),
        Declares::Owners => hall
            .across_regions(AcrossRegions::owners(move |_, key| client.region_name(Origin(key[0] - b'0')))),
    }
}

async fn sell_with(hall: &mut StateMachine<Sold>, seats: &[&'static str]) -> Sale {
    match hall.update(seats, |sold| if sold.contains(seats[0]) { Err(()) } else { Ok(seats[0]) }).await {
        Ok(Ok(_)) => Sale::Sold,
        Ok(Err(())) => Sale::Taken,
        Err(StateError::Undeclared) => Sale::Undeclared,
        Err(StateError::NotOwner { .. }) => Sale::NotOwner,
        Err(StateError::OtherHome { .. }) => Sale::OtherHome,
        Err(StateError::OtherDeclaration { .. }) => Sale::OtherDeclaration,
        Err(error @ StateError::HomeUnsettled { .. }) if error.is_retryable() => Sale::Unsettled,
        Err(error) => panic!("{error}"),
    }
}

fn sale(process: &Process, declares: Declares, seat: &'static str) -> impl Future<Output = Sale> + use<> {
    let client = process.client();
    async move { sell_with(&mut open(client, declares).await, &[seat]).await }
}

/// Each sale has a new process, which knows only what the log says.
fn sell(world: &mut World, region: Origin, declares: Declares, seat: &'static str) -> Sale {
    let process = world.new_process(region);
    world.block_on(&process, sale(&process, declares, seat))
}

fn sell_as_home(world: &mut World, region: Origin, seat: &'static str) -> Sale {
    sell(world, region, Declares::Home(region), seat)
}

fn heal(world: &mut World) {
    world.mend_all();
    world.run_for(3 * SECOND);
}

#[test]
fn two_regions_that_declare_nothing_sell_nothing_until_one_is_retired() {
    let mut world = start(2);
    world.isolate(WEST);
    for region in [EAST, WEST] {
        assert_eq!(sell(&mut world, region, Declares::Nothing, "a"), Sale::Undeclared);
    }
    world.destroy_region(WEST);
    world.order(EAST, AdminCommand::Retire(WEST));
    world.run_for(2 * SECOND);
    assert_eq!(sell(&mut world, EAST, Declares::Nothing, "a"), Sale::Sold);
}

#[test]
fn a_recorded_home_sells_through_a_split_and_no_other_region_does() {
    let mut world = start(2);
    assert_eq!(sell_as_home(&mut world, WEST, "a"), Sale::Sold);
    world.isolate(WEST);
    assert_eq!(sell_as_home(&mut world, WEST, "b"), Sale::Sold);
    assert_eq!(sell(&mut world, EAST, Declares::Home(WEST), "b"), Sale::NotOwner);
    assert_eq!(sell_as_home(&mut world, EAST, "b"), Sale::OtherHome);
}

#[test]
fn of_two_regions_that_claim_the_home_in_a_split_one_gets_it_after_the_heal() {
    for order in [[EAST, WEST], [WEST, EAST]] {
        let mut world = start(2);
        world.isolate(WEST);
        assert_eq!(order.map(|it| sell_as_home(&mut world, it, "a")), [Sale::Unsettled, Sale::Unsettled]);
        heal(&mut world);
        for region in order {
            let expected = if region == EAST { Sale::Sold } else { Sale::OtherHome };
            assert_eq!(sell_as_home(&mut world, region, "a"), expected);
        }
    }
}

/// Some claims are concurrent. Others are appended just after a rival's was admitted, by a client that has not read that.
#[test]
fn of_regions_that_race_for_the_home_exactly_one_gets_it() {
    for seed in 0..24 {
        let (mut world, mut random) = (start(3), Rng::with_seed(seed));
        let mut regions = [EAST, WEST, THIRD];
        random.shuffle(&mut regions);
        let sales = regions.map(|region| {
            let process = world.new_process(region);
            world.run_for(Duration::from_millis(random.u64(..80)));
            world.spawn(&process, sale(&process, Declares::Home(region), "a"))
        });
        world.run_for(5 * SECOND);
        let sales = sales.map(|it| it.take().expect("the sale has ended"));
        let count = |wanted| sales.iter().filter(|it| **it == wanted).count();
        assert_eq!((count(Sale::Sold), count(Sale::OtherHome)), (1, 2), "seed {seed}: {sales:?}");
    }
}

/// Every region keeps trying to be the home, while regions are cut off and nodes crash.
#[test]
fn under_random_faults_only_one_region_ever_sells() {
    for seed in 0..12 {
        let (mut world, mut random) = (start(3), Rng::with_seed(seed));
        let (regions, mut sales) = ([EAST, WEST, THIRD], Vec::new());
        let halls = regions.map(|region| {
            let process = world.new_process(region);
            let hall = world.block_on(&process, open(process.client(), Declares::Home(region)));
            (process, hall.into_shared())
        });
        for round in 0..12 {
            let victim = regions[random.usize(..3)];
            match random.u8(..3) {
                0 => world.mend_all(),
                1 => world.isolate(victim),
                _ => {
                    let node = random.choice(world.nodes_of(victim)).unwrap();
                    world.crash(node);
                    world.start(node);
                }
            }
            let (process, hall) = &halls[random.usize(..3)];
            let (hall, seat) = (hall.clone(), round.to_string());
            sales.push(
                world.spawn(process, async move { hall.update([&seat], |_| Ok::<_, ()>(&seat)).await }),
            );
            world.run_for(Duration::from_millis(random.u64(..400)));
            world.await_faults();
        }
        heal(&mut world);
        world.run_for(10 * SECOND);
        let stamps = sales.iter().filter_map(|it| it.take().expect("the sale has ended").ok()?.ok());
        let mut sellers = BTreeSet::from_iter(stamps.map(|stamp| stamp.origin()));
        sellers
            .extend(regions.into_iter().filter(|it| sell_as_home(&mut world, *it, "a") != Sale::OtherHome));
        assert_eq!(sellers.len(), 1, "seed {seed}: {sellers:?}");
    }
}

/// East is the lower origin, so only the causal order keeps it from winning too.
#[test]
fn a_claim_that_follows_anothers_loses_though_its_client_had_not_read_that() {
    let mut world = start(2);
    let [late, early] = [EAST, WEST].map(|region| world.new_process(region));
    let clients = [&late, &early].map(|it| Party::Client(it.id));
    let release = |world: &mut World, held: Vec<_>| held.into_iter().for_each(|it| world.deliver(it));
    let freed = Rc::new(Cell::new(None));
    let is_freed = freed.clone();
    world.filter(move |it| match it.request() {
        _ if is_freed.get() == Some(it.from) => Fate::Deliver,
        Some(Request::Append(_)) if clients.contains(&it.from) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let sales = [(&late, EAST), (&early, WEST)]
        .map(|(it, home)| world.spawn(it, sale(it, Declares::Home(home), "a")));
    let is_held = |world: &World, client| world.held().iter().any(|it| it.from == client);
    world.run_until("both claims", |world| clients.iter().all(|it| is_held(world, *it)));
    let (of_late, of_early) = world.take_held().into_iter().partition(|it| it.from == clients[0]);
    release(&mut world, of_early);
    world.run_until("west to be about to log that it has won", |world| is_held(world, clients[1]));
    freed.set(Some(clients[0]));
    release(&mut world, of_late);
    world.run_until("east to yield, or to win too", |_| sales[0].is_ready());
    world.clear_filter();
    let held = world.take_held();
    release(&mut world, held);
    world.run_for(SECOND);
    assert_eq!(sales.map(|it| it.take()), [Some(Sale::OtherHome), Some(Sale::Sold)]);
}

#[test]
fn a_lost_home_is_replaced_only_once_it_is_retired_and_not_by_an_old_rival() {
    let mut world = start(3);
    world.isolate(WEST);
    assert_eq!([EAST, WEST].map(|it| sell_as_home(&mut world, it, "a")), [Sale::Unsettled, Sale::Unsettled]);
    heal(&mut world);
    assert_eq!(sell_as_home(&mut world, EAST, "a"), Sale::Sold);
    world.run_for(SECOND);
    world.destroy_region(EAST);
    assert_eq!(sell_as_home(&mut world, THIRD, "b"), Sale::OtherHome);
    [WEST, THIRD].into_iter().for_each(|survivor| world.order(survivor, AdminCommand::Retire(EAST)));
    world.run_for(2 * SECOND);
    assert_eq!(sell_as_home(&mut world, THIRD, "a"), Sale::Taken);
    assert_eq!(sell_as_home(&mut world, THIRD, "b"), Sale::Sold);
    assert_eq!(sell_as_home(&mut world, WEST, "b"), Sale::OtherHome);
}

#[test]
fn a_second_region_stops_a_running_replica_unless_that_has_a_home() {
    for (declares, expected) in [(Declares::Nothing, Sale::Undeclared), (Declares::Home(EAST), Sale::Sold)] {
        let mut world = World::with_regions(1, Shape::plain(2), 1);
        world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        let process = world.new_process(EAST);
        let client = process.client();
        let mut hall = world.block_on(&process, async move {
            let mut hall = open(client, declares).await;
            assert_eq!(sell_with(&mut hall, &["a"]).await, Sale::Sold);
            hall
        });
        world.add_region();
        for node in world.nodes_of(EAST) {
            world.crash(node);
            world.start(node);
            world.run_for(2 * SECOND);
        }
        world.run_for(10 * SECOND);
        assert_eq!(world.block_on(&process, async move { sell_with(&mut hall, &["b"]).await }), expected);
        let in_west = if expected == Sale::Sold { Sale::OtherHome } else { Sale::Taken };
        assert_eq!(sell_as_home(&mut world, WEST, "a"), in_west);
    }
}

#[test]
fn a_full_disk_refuses_a_claim_and_leaves_the_home_open() {
    let mut world = start(2);
    let process = world.new_process(EAST);
    let mut hall = world.block_on(&process, open(process.client(), Declares::Home(EAST)));
    let client = process.client();
    let log = async move { client.create_topic_with("_home.seats", 1, Retain::Forever).await.unwrap() };
    world.block_on(&process, log);
    // Compaction frees a little again and again.
    let keep_full = |world: &mut World| {
        for _ in 0..500 {
            world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(0)));
            world.run_for(SECOND / 100);
        }
    };
    keep_full(&mut world);
    let update = world.spawn(&process, async move { hall.update(["a"], |_| Ok::<_, ()>("a")).await });
    keep_full(&mut world);
    let error = update.take().expect("the update has ended").unwrap_err();
    assert!(!error.is_unknown(), "{error}");
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, None));
    world.run_for(5 * SECOND);
    assert_eq!(sell_as_home(&mut world, EAST, "a"), Sale::Sold);
}

#[test]
fn in_a_split_each_region_sells_the_seats_that_it_owns_and_no_others() {
    let mut world = start(2);
    world.isolate(WEST);
    for (region, own, other) in [(EAST, "0a", "1a"), (WEST, "1a", "0a")] {
        assert_eq!(sell(&mut world, region, Declares::Owners, other), Sale::NotOwner);
        let process = world.new_process(region);
        let client = process.client();
        let both = async move { sell_with(&mut open(client, Declares::Owners).await, &[own, other]).await };
        assert_eq!(world.block_on(&process, both), Sale::NotOwner);
        assert_eq!(sell(&mut world, region, Declares::Owners, own), Sale::Sold);
    }
    world.await_faults();
    heal(&mut world);
    assert_eq!(sell(&mut world, EAST, Declares::Owners, "0a"), Sale::Taken);
}

/// BUG-5207.
#[test]
fn an_undeclared_update_that_outlasts_the_adding_of_a_region_is_refused() {
    let mut shape = Shape::plain(2);
    shape.client.timeout = 300 * SECOND;
    let mut world = World::with_regions(1, shape, 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    let is_held = Rc::new(Cell::new(true));
    let (holds, east) = (is_held.clone(), world.nodes_of(EAST));
    world.filter(move |it| match it.request() {
        Some(Request::Append(append))
            if append.body.tagging().is_some()
                && holds.get()
                && east.iter().any(|node| it.to == Party::Node(*node)) =>
        {
            Fate::Lose
        }
        _ => Fate::Deliver,
    });
    let process = world.new_process(EAST);
    let late = world.spawn(&process, sale(&process, Declares::Nothing, "a"));
    world.run_for(SECOND);
    world.add_region();
    let restart_east = |world: &mut World| {
        for node in world.nodes_of(EAST) {
            world.crash(node);
            world.start(node);
            world.run_for(2 * SECOND);
        }
    };
    restart_east(&mut world);
    world.run_for(10 * SECOND);
    assert_eq!(sell_as_home(&mut world, WEST, "a"), Sale::Sold);
    // The client sends its append again after a failover.
    is_held.set(false);
    restart_east(&mut world);
    world.run_until("the late sale", |_| late.is_ready());
    assert_eq!(late.take(), Some(Sale::Undeclared));
}

/// BUG-5207.
#[test]
fn owners_are_refused_outside_a_recorded_home() {
    let mut world = start(2);
    assert_eq!(sell_as_home(&mut world, EAST, "1a"), Sale::Sold);
    world.run_for(SECOND);
    let process = world.new_process(WEST);
    assert_eq!(world.block_on(&process, sale(&process, Declares::Owners, "1b")), Sale::OtherHome);
}

/// BUG-5207.
#[test]
fn no_other_kind_of_declaration_is_taken_once_owners_have_made_an_update() {
    let mut world = start(2);
    assert_eq!(sell(&mut world, WEST, Declares::Owners, "1a"), Sale::Sold);
    world.run_for(SECOND);
    for unlike in [Declares::Home(EAST), Declares::Commuting] {
        assert_eq!(sell(&mut world, EAST, unlike, "1b"), Sale::OtherDeclaration);
    }
    world.isolate(WEST);
    assert_eq!(sell(&mut world, EAST, Declares::Owners, "0a"), Sale::Sold);
    assert_eq!(sell(&mut world, WEST, Declares::Owners, "1b"), Sale::Sold);
}

/// BUG-5207. Neither has heard of the other when it begins.
#[test]
fn a_home_that_was_claimed_in_a_split_finds_the_owners_of_the_other_side() {
    let mut world = start(2);
    world.isolate(WEST);
    assert_eq!(sell_as_home(&mut world, EAST, "1b"), Sale::Unsettled);
    assert_eq!(sell(&mut world, WEST, Declares::Owners, "1a"), Sale::Sold);
    heal(&mut world);
    assert_eq!(sell_as_home(&mut world, EAST, "1b"), Sale::OtherDeclaration);
}

#[test]
fn a_topic_with_the_longest_name_records_its_declaration() {
    let mut world = start(2);
    let process = world.new_process(EAST);
    let session = process.client().session();
    world.block_on(&process, async move {
        let topic = session.client().create_topic(&"s".repeat(249), 1).await.unwrap();
        let hall = session
            .state_machine("hall", &topic, Sold::new(), |_: &mut Sold, _: &Entry| {}, Default::default())
            .await;
        let mut hall = hall.unwrap().across_regions(AcrossRegions::Commuting);
        assert_eq!(sell_with(&mut hall, &["a"]).await, Sale::Sold);
    });
}
