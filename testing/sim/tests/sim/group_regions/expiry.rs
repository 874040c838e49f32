//! A group's places outlive its entries, and a record that has expired never counts as one that was never written.

use sennit::{ReadError, Retain};

use super::*;

const LONGER_THAN_RETENTION: u64 = 25;

fn open_with_retention(regions: usize) -> Shop {
    let mut shape = Shape::plain(regions);
    shape.storage.retain_age = Some(Duration::from_secs(12));
    Shop::in_world(World::new(shape, 1))
}

/// BUG-3029. The group has no member when its topic changes, and in a split neither region knows of both at first.
#[test]
fn a_topic_that_is_made_forever_keeps_its_groups_places_for_ever() {
    for is_split in [false, true] {
        let mut shop = open_with_retention(2);
        if is_split {
            shop.world.isolate(EAST);
        }
        shop.run(EAST, async |client| join(&client).await.leave().await);
        let changed = shop.run(WEST, async |client| client.set_retention("orders", Retain::Forever).await);
        assert_eq!(changed.err(), is_split.then(|| sennit::TopicError::RetentionUnheard("east".into())));
        shop.world.mend_all();
        shop.trade(1);
        shop.wait(LONGER_THAN_RETENTION);
        assert_eq!(shop.trim_behind_a_snapshot(EAST).unwrap(), ["pay"]);
        assert_eq!([EAST, WEST].map(|region| shop.describe(region).lag_entries), [2, 2]);
    }
}

/// BUG-3029.
#[test]
fn a_trim_behind_a_snapshot_stops_at_a_group_whose_places_have_expired_until_that_is_deleted() {
    let mut shop = open_with_retention(1);
    shop.run(EAST, async |client| {
        join(&client).await.leave().await;
        let letters = client.create_topic("letters", 1).await.unwrap();
        client.session().join_group("mail", &letters, Default::default()).await.unwrap().leave().await;
    });
    shop.wait(LONGER_THAN_RETENTION);
    shop.order(EAST);
    let expired = SnapshotError::Group { name: "pay".into(), error: GroupError::Expired };
    assert_eq!(shop.trim_behind_a_snapshot(EAST), Err(expired));
    shop.run(EAST, async |client| client.delete_group("pay").await.unwrap());
    shop.wait(LONGER_THAN_RETENTION);
    shop.order(EAST);
    assert_eq!(shop.trim_behind_a_snapshot(EAST), Ok(vec![]));
}

/// BUG-3031.
#[test]
fn a_group_stays_deleted_after_its_deletion_has_expired_and_only_until_it_is_created_again() {
    let mut shop = open_with_retention(1);
    let describe = async |client: Client| client.describe_group("pay").await.map(|it| it.members.len());
    shop.run(EAST, async |client| {
        join(&client).await.leave().await;
        client.delete_group("pay").await.unwrap();
    });
    shop.wait(LONGER_THAN_RETENTION);
    assert_eq!(shop.run(EAST, describe), Err(GroupError::Unknown("pay".into())));
    let worker = shop.hire_from(EAST, Start::End);
    shop.wait(1);
    assert_eq!(shop.run(EAST, describe), Ok(1));
    shop.world.kill_client(worker.id);
    shop.wait(LONGER_THAN_RETENTION);
    assert_eq!(shop.run(EAST, describe), Err(GroupError::Expired));
}

/// BUG-3030.
#[test]
fn a_standby_keeps_its_groups_places_while_the_home_is_away_for_longer_than_retention() {
    let mut shop = open_with_retention(2);
    shop.hire(EAST);
    shop.trade(2);
    shop.hire(WEST);
    shop.wait(1);
    shop.world.isolate(EAST);
    shop.order(WEST);
    shop.wait(LONGER_THAN_RETENTION);
    let standby = shop.run(WEST, async |client| join_from(&client, Start::Oldest).await.standby());
    assert_eq!(standby, shop.describe(EAST).home.map(Standby::ForRegion));
    assert_eq!(shop.describe(WEST).lag_entries, 1);
    shop.move_to(WEST, GroupMove::HereByForce).unwrap();
    shop.wait(2);
    assert_eq!(shop.describe(WEST).lag_entries, 0);
}

/// BUG-3030. The standby's plan is the last in the home's order, and what it had read up to expires at the heal.
#[test]
fn a_standbys_late_plan_does_not_make_the_homes_places_seem_expired() {
    let mut shop = open_with_retention(2);
    let worker = shop.hire(EAST);
    shop.wait(2);
    let standby = shop.hire(WEST);
    shop.wait(1);
    shop.world.isolate(EAST);
    shop.wait(LONGER_THAN_RETENTION);
    [worker, standby].into_iter().for_each(|process| shop.world.kill_client(process.id));
    shop.world.mend_all();
    shop.wait(5);
    assert_eq!(shop.describe(EAST).lag_entries, 0);
}

/// BUG-3028.
#[test]
fn a_live_group_is_not_deleted_from_a_region_in_which_it_has_expired() {
    let mut shop = open_with_retention(2);
    shop.hire(EAST);
    shop.wait(2);
    shop.world.isolate(EAST);
    shop.wait(LONGER_THAN_RETENTION);
    shop.run(WEST, async |client| {
        assert_eq!(client.describe_group("pay").await, Err(GroupError::Expired));
        assert!(matches!(client.delete_group("pay").await, Err(GroupError::Elsewhere { .. })));
    });
}

/// BUG-3029. Release 0.5 deleted groups so.
#[test]
fn a_deletion_that_the_catalogue_missed_is_recorded_by_whoever_lists_the_groups() {
    let mut shop = open_with_retention(1);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.world.drop_messages(|it| matches!(it.request(), Some(Request::CreateTopic { .. })));
    let operator = shop.world.new_process(EAST);
    let client = operator.client();
    shop.world.spawn(&operator, async move { client.delete_group("pay").await });
    shop.wait(2);
    shop.world.kill_client(operator.id);
    shop.world.clear_filter();
    assert_eq!(shop.run(EAST, async |client| client.groups().await), Ok(vec![]));
    shop.wait(LONGER_THAN_RETENTION);
    shop.order(EAST);
    assert_eq!(shop.trim_behind_a_snapshot(EAST), Ok(vec![]));
}

/// BUG-3618. The old home's plan is the last in the east's order, and the plan that moved the group has expired there.
#[test]
fn a_salvaged_log_gives_no_regions_work_to_another() {
    let mut shop = open_with_retention(2);
    let home = shop.hire(WEST);
    shop.wait(2);
    shop.world.isolate(EAST);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    let worker = shop.hire(EAST);
    for _ in 0..LONGER_THAN_RETENTION - 2 {
        shop.order(EAST);
        shop.wait(1);
    }
    [home, worker].into_iter().for_each(|process| shop.world.kill_client(process.id));
    shop.world.mend_all();
    shop.wait(3);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.wait(1);
    assert_eq!(shop.describe(WEST).lag_entries, shop.orders.len() as u64);
}

/// BUG-3547. Only the west still has the group's first plan, and its backlog.
#[test]
fn a_join_from_the_oldest_where_a_group_has_expired_moves_no_other_regions_places() {
    for stays in [false, true] {
        let mut shop = Shop::open(2, 1);
        shop.world
            .change_settings(EAST, false, |it| it.set_retain_age(Some(Duration::from_secs(12))))
            .unwrap();
        let first = shop.hire(WEST);
        shop.wait(2);
        shop.trade(1);
        shop.world.kill_client(first.id);
        shop.trade(2);
        shop.wait(LONGER_THAN_RETENTION);
        let mut member = shop.run(EAST, async |client| join_though_expired(&client).await);
        shop.world.spawn(&shop.clerks[0], async move {
            if stays {
                let next = member.next().await;
                assert!(matches!(next, Some(Err(GroupError::Trimmed { .. }))), "{next:?}");
            }
        });
        shop.wait(7);
        assert_eq!(shop.describe(WEST).lag_entries, 4);
        shop.hire(WEST);
        shop.wait(12);
        assert_eq!(shop.payers(), [[WEST]; 6]);
    }
}

/// A shop whose member in the east has paid for two orders, on disks of 8 MiB.
fn open_with_a_member(retain_age: Option<Duration>, retain_bytes: Option<u64>) -> (Shop, Process) {
    let mut shape = Shape::plain(2);
    (shape.storage.max_bytes, shape.storage.reserve_bytes) = (Some(8 << 20), 256 << 10);
    (shape.storage.retain_age, shape.storage.retain_bytes) = (retain_age, retain_bytes);
    let mut shop = Shop::in_world(World::new(shape, 1));
    let worker = shop.hire(EAST);
    shop.trade(1);
    shop.wait(20);
    (shop, worker)
}

/// Appends to a shard that the group does not read. Returns whether all were taken.
fn append_noise(shop: &mut Shop, region: Origin, count: usize, bytes: usize) -> bool {
    let mut random = fastrand::Rng::with_seed(shop.world.now().0);
    (0..count).all(|_| {
        let data = Vec::from_iter(std::iter::repeat_with(|| random.u8(..)).take(bytes));
        shop.run(region, async |client| client.session().append(0, data).await.is_ok())
    })
}

/// The member has been killed before it could store its places again. All else must expire meanwhile.
fn assert_a_restart_finds_the_places(mut shop: Shop) {
    shop.wait(4);
    shop.run(EAST, async |client| {
        let mut reader = client.session().read([0], Start::Beginning, Until::End).await.unwrap();
        assert!(matches!(reader.next().await, Some(Err(ReadError::Trimmed { .. }))));
    });
    assert_eq!(shop.describe(EAST).lag_entries, 0);
    shop.hire(EAST);
    shop.trade(1);
    shop.wait(4);
    assert_eq!(shop.describe(EAST).lag_entries, 0);
}

/// BUG-3743.
#[test]
fn a_backlog_beyond_retain_bytes_does_not_take_a_live_groups_places() {
    let (mut shop, worker) = open_with_a_member(None, Some(512 << 10));
    shop.world.isolate(EAST);
    assert!(append_noise(&mut shop, WEST, 30, 50_000));
    shop.wait(8);
    shop.world.kill_client(worker.id);
    shop.world.mend_all();
    assert_a_restart_finds_the_places(shop);
}

/// BUG-3743.
#[test]
fn a_live_groups_places_do_not_age_while_a_split_has_used_up_the_regions_share() {
    let (mut shop, worker) = open_with_a_member(Some(Duration::from_secs(12)), None);
    shop.world.isolate(EAST);
    assert!(!append_noise(&mut shop, EAST, 1000, 50_000));
    // Compaction frees a little now and then, which the member might be lucky enough to get.
    shop.world.kill_client(worker.id);
    for _ in 0..LONGER_THAN_RETENTION {
        assert!(!append_noise(&mut shop, EAST, 1000, 20_000));
        shop.wait(1);
    }
    shop.world.mend_all();
    assert_a_restart_finds_the_places(shop);
}

/// BUG-3743.
#[test]
fn nor_do_they_while_its_disks_are_full() {
    let (mut shop, worker) = open_with_a_member(Some(Duration::from_secs(12)), None);
    let nodes = shop.world.nodes_of(EAST);
    assert!(append_noise(&mut shop, EAST, 1, 1));
    shop.world.kill_client(worker.id);
    for _ in 0..10 * LONGER_THAN_RETENTION {
        nodes.iter().for_each(|node| shop.world.fill_disk(*node, Some(170 << 10)));
        shop.world.run_for(Duration::from_millis(100));
    }
    assert!(!append_noise(&mut shop, EAST, 1, 1));
    nodes.iter().for_each(|node| shop.world.fill_disk(*node, None));
    assert_a_restart_finds_the_places(shop);
}
