//! O5: a restore takes topics, retention and trims from the same point as its entries.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{ReadError, Retain, Session, Start, Until};
use sennit_sim::{Party, Restores, Shape};
use sennit_wire::{AdminCommand, Lane, Origin};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);
const EPOCH_LANE: Lane = Lane(2);

fn start(regions: usize) -> Restores {
    let mut shape = Shape::of(&vec![3; regions], 2, 2);
    shape.tuning.upload_after = SECOND;
    Restores::new(shape, regions, 1)
}

fn await_uploads(it: &mut Restores) {
    it.world.run_for(SECOND / 2);
    it.world.outwait(|world| {
        let status = world.status();
        let is_done = status.regions.iter().flat_map(|it| &it.bucket).all(|it| it.lag_ms == 0);
        (!status.healthy || !is_done).then(|| status.to_string())
    });
}

/// A topic with an entry in each of its two shards.
fn create(it: &mut Restores, name: &'static str, retain: Retain) {
    it.run_in(EAST, async move |session| {
        let topic = session.client().create_topic_with(name, 2, retain).await.unwrap();
        for number in 0..2 {
            session.append(topic.shard(number).unwrap(), "entry").await.unwrap();
        }
    });
}

async fn read(session: &Session, name: &str) -> Vec<String> {
    let topic = session.client().topic(name).await.unwrap();
    let (mut reader, mut all) =
        (session.read([&topic], Start::Oldest, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        all.push(String::from_utf8_lossy(&entry.unwrap().data).into());
    }
    all
}

async fn trim(session: &Session, name: &str) {
    let topic = session.client().topic(name).await.unwrap();
    let mut reader = session.read([&topic], Start::Oldest, Until::End).await.unwrap();
    while reader.next().await.is_some() {}
    session.commit_trim([&topic], &reader.bookmark()).await.unwrap();
}

/// Each topic's shards, retention and entries.
fn topics(it: &mut Restores, region: Origin) -> BTreeMap<String, (u32, Retain, Vec<String>)> {
    it.run_in(region, async |session| {
        let mut all = BTreeMap::new();
        for topic in session.client().topics().await.unwrap() {
            let entries = read(&session, topic.name()).await;
            all.insert(topic.name().into(), (topic.shard_count(), topic.retain(), entries));
        }
        all
    })
}

/// Makes whatever follows lie beyond the cut, while all lanes go on writing manifests.
fn fix_the_cut(it: &mut Restores, held: Lane) {
    await_uploads(it);
    it.hold_uploads(held);
    it.run_in(EAST, async |session| session.append(0, "beyond the cut").await.unwrap());
    it.world.run_for(SECOND);
}

/// BUG-3091 and BUG-3092. The west only stands by, so its lanes have no entries of their own.
#[test]
fn a_restore_undoes_every_later_change_of_a_topic() {
    for (source, held) in [(EAST, Lane(0)), (WEST, EPOCH_LANE)] {
        let mut it = start(2);
        for name in ["deleted", "shortened", "raised", "trimmed"] {
            create(&mut it, name, Retain::Forever);
        }
        it.world.run_for(SECOND);
        for region in [EAST, WEST] {
            it.run_in(region, async |session| trim(&session, "trimmed").await);
        }
        let before = topics(&mut it, source);
        fix_the_cut(&mut it, held);

        create(&mut it, "created", Retain::Forever);
        it.run_in(EAST, async |session| {
            let client = session.client();
            client.delete_topic("deleted").await.unwrap();
            client.delete_topic("trimmed").await.unwrap();
            client.set_retention("shortened", Retain::For(SECOND)).await.unwrap();
            client.resize_topic("raised", 4).await.unwrap();
        });
        it.world.run_for(8 * SECOND);
        assert!(topics(&mut it, source)["shortened"].2.is_empty());

        it.world.rehearse_restore(source).unwrap();
        it.restore(source);
        it.world.run_for(4 * SECOND);
        assert_eq!([EAST, WEST].map(|region| topics(&mut it, region)), [before.clone(), before]);
    }
}

/// A topic that is kept for ever keeps every object, so the entries are still there. Without one, they are gone.
#[test]
fn a_restore_undoes_a_regions_shorter_retention_or_else_refuses() {
    for keeps_objects in [true, false] {
        let mut it = start(1);
        it.world.change_settings(EAST, false, |it| it.set_retain_age(Some(32 * SECOND))).unwrap();
        create(&mut it, "orders", Retain::Default);
        if keeps_objects {
            create(&mut it, "ledger", Retain::Forever);
        }
        let before = topics(&mut it, EAST);
        it.world.run_for(8 * SECOND);
        fix_the_cut(&mut it, EPOCH_LANE);
        it.world.change_settings(EAST, false, |it| it.set_retain_age(Some(6 * SECOND))).unwrap();
        it.world.run_for(4 * SECOND);
        assert!(topics(&mut it, EAST)["orders"].2.is_empty());

        let rehearsal = it.world.rehearse_restore(EAST);
        if keeps_objects {
            rehearsal.unwrap();
            it.restore(EAST);
            it.world.run_for(8 * SECOND);
            assert_eq!(topics(&mut it, EAST), before);
        } else {
            assert!(rehearsal.unwrap_err().to_string().contains("lacks entries"));
        }
    }
}

#[test]
fn ordinary_expiry_beside_a_later_deletion_does_not_stop_a_restore() {
    let mut it = start(1);
    it.world.change_settings(EAST, false, |settings| settings.set_retain_age(Some(8 * SECOND))).unwrap();
    create(&mut it, "orders", Retain::Default);
    create(&mut it, "scratch", Retain::For(SECOND));
    it.world.run_for(3 * SECOND);
    it.run_in(EAST, async |session| session.append(0, "young").await.unwrap());
    fix_the_cut(&mut it, EPOCH_LANE);
    it.run_in(EAST, async |session| session.client().delete_topic("scratch").await.unwrap());
    assert_eq!(topics(&mut it, EAST)["orders"].2.len(), 2);
    it.world.run_for(6 * SECOND);
    assert!(topics(&mut it, EAST)["orders"].2.is_empty());
    it.world.rehearse_restore(EAST).unwrap();
}

/// BUG-3095. A result follows the trim of its job, and each file of cutoffs has many trims.
#[test]
fn a_restore_keeps_every_trim_from_inside_its_point() {
    let mut it = start(1);
    ["jobs", "results"].into_iter().for_each(|name| create(&mut it, name, Retain::Forever));
    await_uploads(&mut it);
    let process = it.world.new_process(EAST);
    let session = process.client().session();
    it.world.spawn(&process, async move {
        let client = session.client();
        let (jobs, results) = (client.topic("jobs").await.unwrap(), client.topic("results").await.unwrap());
        for number in 0..u32::MAX {
            session.append(jobs.shard(0).unwrap(), number.to_string()).await.unwrap();
            trim(&session, "jobs").await;
            session.append(results.shard(number % 2).unwrap(), number.to_string()).await.unwrap();
        }
    });
    it.world.run_for(3 * SECOND);
    it.world.kill_client(process.id);
    it.restore(EAST);
    let found = topics(&mut it, EAST);
    let (jobs, results) = (&found["jobs"].2, &found["results"].2);
    assert!(results.len() > 10 && jobs.iter().all(|job| !results.contains(job)), "{found:?}");
}

#[test]
fn a_restore_refuses_if_the_bucket_has_lost_what_a_later_change_replaced() {
    let mut it = start(1);
    create(&mut it, "orders", Retain::Forever);
    fix_the_cut(&mut it, Lane(0));
    it.run_in(EAST, async |session| session.client().delete_topic("orders").await.unwrap());
    it.world.run_for(4 * SECOND);
    it.world.rehearse_restore(EAST).unwrap();
    it.world.bucket().objects().retain(|path, _| !path.contains("/cutoffs/"));
    assert!(it.world.rehearse_restore(EAST).unwrap_err().to_string().contains("`cutoffs` folder"));

    it.world.clear_filter();
    await_uploads(&mut it);
    it.world.rehearse_restore(EAST).unwrap();
}

/// BUG-3351 and BUG-5001. Lane 0's part of the bucket stands still, while lane 1's expires.
#[test]
fn a_restore_hides_all_of_a_point_that_one_lane_has_expired_beyond() {
    for regions in [1, 2] {
        let mut it = start(regions);
        set_retain_age(&mut it, 6 * SECOND);
        create(&mut it, "orders", Retain::Default);
        for region in it.world.regions() {
            it.run_in(region, async |session| session.append_atomic([0, 1], "both").await.unwrap());
        }
        await_uploads(&mut it);
        it.world.refuse_writes(Some("/0/manifests/"));
        for region in it.world.regions() {
            it.run_in(region, async |session| session.append(1, "later").await.unwrap());
        }
        it.world.run_for(12 * SECOND);
        it.world.rehearse_restore(EAST).unwrap();
        let backup = it.world.bucket().clone();
        it.world.refuse_writes(None);
        it.restore_from(&backup, EAST);
        for region in it.world.regions() {
            assert_eq!(topics(&mut it, region)["orders"].2, [""; 0]);
            it.run_in(region, async move |session| {
                let mut whole = session.read([0], Start::Beginning, Until::End).await.unwrap();
                assert!(matches!(whole.next().await, Some(Err(ReadError::Trimmed { .. }))));
                session.append(0, "new").await.unwrap();
                let mut rest = session.read([0], Start::Oldest, Until::End).await.unwrap();
                assert_eq!(rest.next().await.unwrap().unwrap().data, "new");
            });
        }
    }
}

/// The retention that held at the point would have kept the entries.
#[test]
fn a_restore_refuses_if_a_shorter_retention_has_passed_its_point() {
    let mut it = start(1);
    it.run_in(EAST, async |session| session.append(0, "kept").await.unwrap());
    await_uploads(&mut it);
    it.world.refuse_writes(Some("/0/manifests/"));
    it.run_in(EAST, async |session| session.append(1, "later").await.unwrap());
    it.world.run_for(SECOND);
    set_retain_age(&mut it, SECOND);
    it.world.run_for(12 * SECOND);
    assert!(it.world.rehearse_restore(EAST).unwrap_err().to_string().contains("no consistent point"));
}

fn set_retain_age(it: &mut Restores, age: Duration) {
    for region in it.world.regions() {
        it.world.change_settings(region, false, |it| it.set_retain_age(Some(age))).unwrap();
    }
}

/// Each region appends to `ledger` in turn, for longer than the regions' retention.
fn keep_a_ledger(it: &mut Restores, data: &'static str) {
    for region in [EAST, WEST].repeat(4) {
        it.run_in(region, async move |session| {
            let topic = session.client().topic("ledger").await.unwrap();
            session.append(topic.shard(0).unwrap(), data).await.unwrap();
        });
        it.world.run_for(SECOND);
    }
}

/// BUG-5001. The epoch lane has dropped the admissions at the point, which a late upload or a lost object holds back.
#[test]
fn a_kept_topic_is_restored_to_a_point_that_the_regions_retention_has_passed() {
    for is_object_lost in [false, true] {
        let mut it = start(2);
        set_retain_age(&mut it, SECOND);
        create(&mut it, "ledger", Retain::Forever);
        keep_a_ledger(&mut it, "early");
        await_uploads(&mut it);
        let (before, early) = (topics(&mut it, EAST), it.world.bucket().objects().clone());
        if !is_object_lost {
            it.hold_uploads(Lane(0));
        }
        keep_a_ledger(&mut it, "late");
        let backup = it.world.bucket().clone();
        if is_object_lost {
            backup.objects().retain(|path, _| !path.contains("/0/0/") || early.contains_key(path));
        } else {
            it.world.rehearse_restore(EAST).unwrap();
        }
        it.restore_from(&backup, EAST);
        assert_eq!([EAST, WEST].map(|region| topics(&mut it, region)), [before.clone(), before]);
    }
}

/// BUG-3093. The west gets the far entries after the eastern ones, though their stamps alternate.
#[test]
fn a_restore_keeps_the_order_of_a_region_that_only_reads() {
    let mut it = start(3);
    create(&mut it, "orders", Retain::Forever);
    it.world.run_for(3 * SECOND);
    await_uploads(&mut it);
    let mut splits = Vec::new();
    for (one, other) in [(EAST, FAR), (EAST, WEST), (FAR, WEST)] {
        let parties = |region| Vec::from_iter(it.world.nodes_of(region).into_iter().map(Party::Node));
        let both_ways = |one| parties(other).into_iter().flat_map(move |other| [(one, other), (other, one)]);
        splits.push(Vec::from_iter(parties(one).into_iter().flat_map(both_ways)));
    }
    splits.iter().flatten().for_each(|(from, to)| it.world.cut(*from, *to));
    for (number, region) in [EAST, FAR].repeat(4).into_iter().enumerate() {
        it.run_in(region, async move |session| {
            let topic = session.client().topic("orders").await.unwrap();
            session.append(topic.shard(0).unwrap(), number.to_string()).await.unwrap()
        });
        it.world.run_for(SECOND / 10);
    }
    // The writers are at rest by the time that the west admits their entries, so none of their epochs records its order.
    for links in splits {
        links.into_iter().for_each(|(from, to)| it.world.mend(from, to));
        it.world.run_for(3 * SECOND);
    }
    await_uploads(&mut it);
    let before = [EAST, WEST, FAR].map(|region| topics(&mut it, region));
    it.restore(EAST);
    assert_eq!([EAST, WEST, FAR].map(|region| topics(&mut it, region)), before);
}

/// The epoch lane expires beyond the cut, which lane 0 holds back.
#[test]
fn a_short_retention_takes_nothing_that_a_restore_needs_for_a_kept_topic() {
    let mut it = start(1);
    it.world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    ["orders", "ledger"].into_iter().for_each(|name| create(&mut it, name, Retain::Forever));
    let before = topics(&mut it, EAST);
    fix_the_cut(&mut it, Lane(0));
    it.run_in(EAST, async |session| session.client().delete_topic("orders").await.unwrap());
    for name in ["first", "second", "third"] {
        it.world.run_for(4 * SECOND);
        create(&mut it, name, Retain::Forever);
    }
    it.world.run_for(4 * SECOND);
    it.world.rehearse_restore(EAST).unwrap();
    it.restore(EAST);
    assert_eq!(topics(&mut it, EAST), before);
}

/// BUG-3097.
#[test]
fn a_bucket_that_has_everything_has_a_retirement() {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    shape.tuning.upload_after = 10 * SECOND;
    let mut it = Restores::new(shape, 2, 1);
    create(&mut it, "orders", Retain::Forever);
    await_uploads(&mut it);
    it.world.order(EAST, AdminCommand::Retire(WEST));
    it.world.nodes_of(WEST).into_iter().for_each(|node| it.world.destroy(node));
    await_uploads(&mut it);
    let restored = it.world.restore_cluster(&it.world.bucket().clone(), EAST).unwrap();
    assert!(restored.restore.backup().is_retired(WEST));
}

/// BUG-3790. The copy is behind a backlog, and the deletion is not.
#[test]
fn a_deletion_waits_for_the_entries_before_it_whether_its_region_is_lost_or_restored() {
    for is_restored in [false, true] {
        let mut it = start(2);
        create(&mut it, "original", Retain::Forever);
        await_uploads(&mut it);
        let before = topics(&mut it, WEST);
        it.world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(0)));
        create(&mut it, "copy", Retain::Forever);
        it.run_in(EAST, async |session| session.client().force_delete_topic("original").await.unwrap());
        it.world.run_for(6 * SECOND);
        if is_restored {
            it.restore(WEST);
        } else {
            it.world.destroy_region(EAST);
            it.world.order(WEST, AdminCommand::Retire(EAST));
            it.await_health();
        }
        let after = topics(&mut it, WEST);
        assert!(after["copy"].2.is_empty());
        assert_eq!(after.get("original"), before.get("original"));
    }
}

/// BUG-5921. The west's confirmation of the deletion is the last that the east logs.
#[test]
fn a_bucket_that_has_everything_needs_no_file_of_cutoffs() {
    let mut it = start(2);
    create(&mut it, "scratch", Retain::Forever);
    it.world.run_for(SECOND);
    it.run_in(EAST, async |session| session.client().delete_topic("scratch").await.unwrap());
    it.world.run_for(3 * SECOND);
    await_uploads(&mut it);
    it.world.empty_bucket(EAST);
    it.world.mark_bucket(EAST);
    it.world.run_for(10 * SECOND);
    await_uploads(&mut it);
    it.world.rehearse_restore(EAST).unwrap();
}

/// BUG-5922. The east admits the deletion with the entry that follows it, and lane 0 uploads one more epoch at a time.
#[test]
fn a_restore_that_has_the_entry_after_a_deletion_has_the_deletion() {
    let mut it = start(2);
    ["audit", "quotes"].into_iter().for_each(|name| create(&mut it, name, Retain::Forever));
    it.world.run_for(SECOND);
    await_uploads(&mut it);
    it.world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(1)));
    it.run_in(WEST, async |session| {
        session.client().force_delete_topic("quotes").await.unwrap();
        let audit = session.client().topic("audit").await.unwrap();
        session.append(audit.shard(0).unwrap(), "deleted").await.unwrap();
    });
    it.world.run_for(SECOND);
    it.world.clear_filter();
    it.world.refuse_writes(Some("/0/0/"));
    let early = it.world.bucket().objects().clone();
    it.world.run_for(6 * SECOND);
    it.world.refuse_writes(None);
    await_uploads(&mut it);
    let backup = it.world.bucket().clone();
    let is_late =
        |path: &&String| path.starts_with("0-") && path.contains("/0/0/") && !early.contains_key(*path);
    let late = Vec::from_iter(backup.objects().keys().filter(is_late).cloned());
    let mut has_met_the_case = false;
    for lost in late.iter().rev() {
        backup.objects().remove(lost);
        it.world.restore_cluster(&backup, EAST).unwrap();
        it.await_health();
        let found = topics(&mut it, WEST);
        let has_entry = found["audit"].2.contains(&"deleted".into());
        assert!(!has_entry || !found.contains_key("quotes"), "{found:?}");
        has_met_the_case |= has_entry;
    }
    assert!(has_met_the_case);
}

/// BUG-3786. The trimmed entries come first in the east, and last in the west. A hold in the west ends beyond the cut.
#[test]
fn a_restore_moves_no_offset_of_an_entry_that_comes_before_trimmed_ones() {
    for source in [EAST, WEST] {
        let mut it = start(2);
        it.world.isolate(WEST);
        let kept = it.run_in(WEST, async |session| session.append(1, "kept").await.unwrap());
        let place = it.run_in(EAST, async |session| {
            session.append(1, "trimmed").await.unwrap();
            let mut reader = session.read([1], Start::Beginning, Until::End).await.unwrap();
            while reader.next().await.is_some() {}
            reader.bookmark()
        });
        it.world.mend_all();
        it.world.run_for(2 * SECOND);
        it.run_in(source, async move |session| session.trim([1], &place).await.unwrap());
        fix_the_cut(&mut it, Lane(0));
        it.run_in(source, async |session| {
            let end = session.read([1], Start::End, Until::End).await.unwrap().bookmark();
            session.trim([1], &end).await.unwrap();
        });
        it.world.run_for(4 * SECOND);
        it.restore(source);
        it.run_in(WEST, async move |session| {
            let base = session.base_offset([1]).await.unwrap();
            assert_eq!(session.offset_of([1], kept).await, Ok(Some(base)));
            assert_eq!(session.offsets([1]).await.map(|it| (it.kept, it.end)), Ok((1, base + 2)));
        });
    }
}

/// BUG-4000. Both restores are from one backup, which lacks the entries that had the first cluster's last offsets.
#[test]
fn no_other_region_or_restore_takes_an_offset() {
    let (mut it, mut given) = (start(2), Vec::new());
    create(&mut it, "orders", Retain::Forever);
    await_uploads(&mut it);
    let backup = it.world.bucket().clone();
    for life in 0..3 {
        if life > 0 {
            it.restore_from(&backup, EAST);
        }
        for region in [EAST, WEST] {
            let foreign = given.clone();
            given.push(it.run_in(region, async move |session| {
                let shard = session.client().topic("orders").await.unwrap().shard(0).unwrap();
                let mut stamps = Vec::new();
                for _ in 0..3 {
                    stamps.push(session.append(shard, "new").await.unwrap());
                }
                let first_from = async |offset| {
                    session.read([shard], Start::Offset(offset), Until::End).await?.next().await.unwrap()
                };
                for offset in foreign {
                    assert_eq!(first_from(offset).await.unwrap_err(), ReadError::ForeignOffset(offset));
                }
                let own = session.offset_of([shard], stamps[1]).await.unwrap().unwrap();
                assert_eq!(first_from(own).await.unwrap().stamp, stamps[1]);
                assert_eq!(first_from(0).await.unwrap().data, "entry");
                own
            }));
        }
    }
    assert_eq!(given[0], 2);
    assert!(given[0] < given[2] && given[2] < given[4], "{given:?}");
}
