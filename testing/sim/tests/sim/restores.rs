//! Snapshots, groups and bookmarks across a restore from the bucket (O12, O13 and S4).

use std::collections::BTreeSet;
use std::time::Duration;

use sennit::{
    Bookmark, ContextError, Entry, ReadError, Retain, Session, SnapshotError, Start, StateMachine,
    StateOptions, Topic, Until,
};
use sennit_protocol::messages::{ArchiveMessage, Message, ShippingMessage};
use sennit_sim::{Death, Party, Restores, Shape};
use sennit_wire::{AdminCommand, Lane, Origin, Stream};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);

/// It has `regions`, and room for one more.
fn start(regions: usize) -> Restores {
    start_as(Shape::of(&vec![3; regions + 1], 2, 2), regions)
}

fn start_as(mut shape: Shape, regions: usize) -> Restores {
    (shape.tuning.upload_after, shape.storage.cache_bytes) = (SECOND / 2, 0);
    (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(SECOND / 5), 64 << 10);
    Restores::new(shape, regions, 1)
}

#[test]
fn snapshots_and_groups_resume_after_a_restore_in_mid_work_and_after_a_restore_of_that() {
    let mut it = start(2);
    for (held, source) in [(0, EAST), (1, WEST)] {
        it.begin_work(EAST);
        it.work_for(SECOND);
        it.hold_uploads(Lane(held));
        it.work_for(SECOND);
        it.restore(source);
        [EAST, WEST].into_iter().for_each(|region| it.judge_state(region));
        it.judge_group(source);
    }
}

async fn read_on(session: &Session, shard: u32, start: Start) -> Result<(usize, Bookmark), ReadError> {
    let (mut reader, mut count) = (session.read([shard], start, Until::End).await?, 0);
    while reader.next().await.transpose()?.is_some() {
        count += 1;
    }
    Ok((count, reader.bookmark()))
}

/// Lane 0 uploads nothing more, so the cut falls before the second entry of shard 1, whose record anchors every place.
/// Returns a place inside the cut, a bound beyond it, and the place of an entry beyond it.
fn restore_under_places(it: &mut Restores) -> [Bookmark; 3] {
    it.run_in(EAST, async |session| session.append(1, "kept").await.unwrap());
    it.world.run_for(3 * SECOND);
    it.hold_uploads(Lane(0));
    let places = it.run_in(EAST, async |session| {
        session.append(0, "never uploaded").await.unwrap();
        session.append(1, "cut off").await.unwrap();
        let mut reader = session.read([1], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        let beyond = read_on(&session, 1, Start::Beginning).await.unwrap().1;
        // Its own anchor is the same, unless its first page happened to end sooner.
        let inside = Bookmark { anchors: beyond.anchors, ..reader.bookmark() };
        [inside.clone(), Bookmark { began: beyond.delivered, ..inside }, beyond]
    });
    it.world.run_for(3 * SECOND);
    it.restore(EAST);
    it.run_in(EAST, async |session| session.append(1, "new").await.unwrap());
    it.world.run_for(3 * SECOND);
    places
}

fn judge_places(it: &mut Restores, places: &[Bookmark; 3]) {
    let region = it.world.status().regions.remove(0).name;
    let refusal = Err(ReadError::Bookmark(ContextError::OtherHistory { region }));
    for region in [EAST, WEST] {
        let counts = places.clone().map(|bookmark| {
            it.run_in(region, async |session| Ok(read_on(&session, 1, Start::Bookmark(bookmark)).await?.0))
        });
        assert_eq!(counts, [Ok(1), refusal.clone(), refusal.clone()], "in {region}");
    }
}

#[test]
fn a_place_inside_the_cut_is_taken_whatever_its_anchor_and_one_beyond_is_refused() {
    let mut it = start(2);
    let places = restore_under_places(&mut it);
    judge_places(&mut it, &places);
}

#[test]
fn a_restore_of_a_restore_takes_the_places_of_the_first_cluster() {
    let mut it = start(2);
    let places = restore_under_places(&mut it);
    it.restore(WEST);
    judge_places(&mut it, &places);
}

#[test]
fn a_region_that_joins_after_a_restore_takes_the_places_from_before_it() {
    let mut it = start(1);
    let places = restore_under_places(&mut it);
    it.world.add_region();
    it.world.run_for(SECOND);
    it.world.order(WEST, AdminCommand::Found);
    for node in it.world.nodes_of(EAST) {
        it.world.crash(node);
        it.world.start(node);
        it.world.run_for(SECOND);
    }
    it.await_health();
    judge_places(&mut it, &places);
}

/// BUG-3860. East's last admission that is kept names a record of the west's epoch lane that the restore drops.
#[test]
fn a_region_joins_after_a_restore_that_dropped_the_source_of_an_admission() {
    for are_points_late in [false, true] {
        let mut it = start(2);
        let withhold = |it: &mut Restores, lanes: &'static [u16]| {
            let is_held = |it: Stream| it.origin == WEST && lanes.contains(&it.lane.0);
            it.world.drop_messages(move |it| it.shipment().is_some_and(|it| is_held(it.stream)));
        };
        withhold(&mut it, &[0]);
        append(&mut it, WEST, 0);
        it.world.run_for(SECOND);
        withhold(&mut it, &[0, 1]);
        (0..10).for_each(|_| append(&mut it, EAST, 1));
        it.world.run_for(SECOND);
        withhold(&mut it, &[1]);
        it.world.run_for(3 * SECOND);
        it.restore(EAST);

        if are_points_late {
            it.world.drop_messages(|it| matches!(it.shipping(), Some(ShippingMessage::RestorePoints(..))));
        }
        let old = Vec::from_iter(it.world.all_nodes().filter(|node| it.world.server(*node).is_some()));
        it.world.add_region();
        old.iter().for_each(|node| it.world.crash(*node));
        old.iter().for_each(|node| it.world.start(*node));
        it.world.run_for(SECOND);
        it.world.order(FAR, AdminCommand::Join { elders: 0b11 });
        it.world.run_for(10 * SECOND);
        assert!(!it.world.status().to_string().contains("different histories"), "{}", it.world.status());
        it.world.clear_filter();
        it.await_health();
        assert_eq!(origins_left(&mut it, FAR), [WEST]);
    }
}

/// BUG-334. The bucket knows nothing of the controller that the place's anchor names, which might be a rehearsal's.
#[test]
fn a_place_that_was_read_after_a_power_cut_which_the_backup_lacks_is_refused() {
    let (mut it, left) = resume_after_a_power_cut_and_a_restore();
    assert!(matches!(left, Err(ReadError::Bookmark(ContextError::OtherHistory { .. }))), "{left:?}");
    let kept = it.run_in(EAST, async |it| read_on(&it, 1, Start::Oldest).await.map(|it| it.0));
    assert_eq!(kept, Ok(1));
}

/// Its reader had only an entry that the restore keeps. A fix that anchors it in that entry's record ends the test above.
#[test]
#[ignore = "open bug: BUG-4470"]
#[should_panic(expected = "a place inside the cut was refused")]
fn open_bug_a_place_inside_the_cut_is_taken_though_it_was_read_after_a_power_cut() {
    assert_eq!(resume_after_a_power_cut_and_a_restore().1, Ok(0), "a place inside the cut was refused");
}

/// Returns how many entries follow the place.
fn resume_after_a_power_cut_and_a_restore() -> (Restores, Result<usize, ReadError>) {
    let mut it = start(1);
    it.run_in(EAST, async |session| session.append(1, "kept").await.unwrap());
    it.world.run_for(3 * SECOND);
    it.world.drop_messages(|it| matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Upload(_)))));
    it.world.nodes_of(EAST).into_iter().for_each(|node| it.world.kill(node, Death::PowerLoss));
    it.world.nodes_of(EAST).into_iter().for_each(|node| it.world.start(node));
    let place = it.run_in(EAST, async |session| {
        session.append(1, "cut off").await.unwrap();
        let mut reader = session.read([1], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        reader.bookmark()
    });
    it.restore(EAST);
    let left = it.run_in(EAST, async |it| read_on(&it, 1, Start::Bookmark(place)).await.map(|it| it.0));
    (it, left)
}

/// Readers take places all the time, and uploads lag. Each place is then refused, or goes on with exactly what it lacks.
#[test]
fn no_place_that_is_taken_after_restores_hides_a_lost_entry_or_skips_one() {
    let (mut taken, mut refused) = (0, 0);
    for seed in 0..3 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut shape = Shape::of(&[3, 3], 3, 3);
        shape.tuning.upload_after = SECOND / 2;
        let (mut it, mut places) = (Restores::new(shape, 2, seed), Vec::new());
        for _ in 0..2 {
            it.run_in(EAST, async |session| session.append(0, "first").await.unwrap());
            it.world.run_for(3 * SECOND);
            for step in 0..12 {
                if step == 4 {
                    it.hold_uploads(Lane(random.u16(..4)));
                }
                let (region, shard, count) = (Origin(random.u8(..2)), random.u32(..2), random.usize(..20));
                let (from_end, other) = (random.u8(..3) == 0, random.u32(..3));
                places.push(it.run_in(region, async move |session| {
                    let own = session.append(shard, "entry").await.unwrap();
                    read_on(&session, other, Start::Beginning).await.unwrap();
                    let start = if from_end { Start::Last(2) } else { Start::Beginning };
                    let (mut reader, mut had) =
                        (session.read([0, 1, 2], start, Until::End).await.unwrap(), Vec::new());
                    while had.len() < count
                        && let Some(entry) = reader.next().await
                    {
                        had.push(entry.unwrap().stamp);
                    }
                    (reader.bookmark(), had, from_end, session.context(), own)
                }));
                it.world.run_for(Duration::from_millis(random.u64(..300)));
            }
            it.restore(Origin(random.u8(..2)));
            it.run_in(EAST, async |session| session.append(1, "new").await.unwrap());
            it.world.run_for(SECOND);
            for (place, had, from_end, context, own) in places.clone() {
                let (all, rest, follows) = it.run_in(Origin(random.u8(..2)), async move |session| {
                    let stamps = async |start| {
                        let (mut reader, mut all) =
                            (session.read([0, 1, 2], start, Until::End).await?, BTreeSet::new());
                        while let Some(entry) = reader.next().await {
                            all.insert(entry?.stamp);
                        }
                        Ok::<_, ReadError>(all)
                    };
                    (
                        stamps(Start::Beginning).await.unwrap(),
                        stamps(Start::Bookmark(place)).await,
                        session.follow(&context).await,
                    )
                });
                assert!(follows.is_err() || all.contains(&own), "seed {seed}: {own} is lost, yet followed");
                let had = BTreeSet::from_iter(had);
                match rest {
                    Ok(rest) => {
                        taken += 1;
                        assert!(had.is_subset(&all) && had.is_disjoint(&rest), "seed {seed}");
                        assert!(from_end || &had | &rest == all, "seed {seed}: an entry was skipped");
                    }
                    Err(ReadError::Bookmark(ContextError::OtherHistory { .. })) => refused += 1,
                    Err(error) => panic!("seed {seed}: {error}"),
                }
            }
        }
    }
    assert!(taken > 0 && refused > 0);
}

async fn counts(session: &Session) -> Topic {
    session.client().create_topic_with("counts", 1, Retain::Forever).await.unwrap()
}

async fn counter(session: &Session) -> StateMachine<u64> {
    let (options, apply) = (StateOptions::default(), |count: &mut u64, _: &Entry| *count += 1);
    session.state_machine("count", &counts(session).await, 0, apply, options).await.unwrap()
}

async fn trim(session: &Session) -> Result<(), SnapshotError> {
    session.trim_behind_snapshot("count", [&counts(session).await]).await.map(drop)
}

/// Each saves a snapshot that lacks the other's entry, and trims behind it. Then both get east's trim, and not west's.
#[test]
fn a_region_that_is_given_anothers_trims_takes_that_ones_snapshot() {
    for west_trims in [false, true] {
        let mut it = start(2);
        it.run_in(EAST, async |session| drop(counter(&session).await.save_snapshot().await.unwrap()));
        it.world.run_for(SECOND);
        it.world.isolate(WEST);
        for region in [EAST, WEST] {
            it.run_in(region, async |session| {
                session.append(&counts(&session).await, "one").await.unwrap();
                counter(&session).await.save_snapshot().await.unwrap();
            });
        }
        it.world.mend_all();
        it.world.run_for(3 * SECOND);
        for region in [EAST].into_iter().chain(west_trims.then_some(WEST)) {
            it.run_in(region, async |session| trim(&session).await.unwrap());
        }
        it.world.run_for(3 * SECOND);
        it.restore(EAST);
        it.run_in(WEST, async move |session| {
            assert_eq!(*counter(&session).await.state(), 2);
            assert_eq!(trim(&session).await, if west_trims { Err(SnapshotError::Behind) } else { Ok(()) });
            counter(&session).await.save_snapshot().await.unwrap();
            trim(&session).await.unwrap();
            assert_eq!(*counter(&session).await.state(), 2);
        });
    }
}

/// While nothing is uploaded, snapshots are saved and trimmed behind, and the disks are compacted. Then one lane catches up.
#[test]
fn the_state_outlives_a_trim_behind_a_snapshot_that_was_never_uploaded() {
    for held in [0, 1] {
        let mut it = start(1);
        it.begin_work(EAST);
        it.hold_uploads(Lane(1 - held));
        it.work_for(2 * SECOND);
        it.world.clear_filter();
        it.world.drop_messages(|it| matches!(it.peer(), Some(Message::Archive(ArchiveMessage::Upload(_)))));
        it.work_for(3 * SECOND);
        it.world.clear_filter();
        it.hold_uploads(Lane(held));
        it.world.run_for(3 * SECOND);
        it.restore(EAST);
        it.judge_state(EAST);
        it.judge_group(EAST);
    }
}

#[test]
fn no_region_is_given_the_retention_of_another() {
    let mut it = start(2);
    it.world.change_settings(EAST, false, |settings| settings.set_retain_age(Some(10 * SECOND))).unwrap();
    it.run_in(WEST, async |session| session.append(0, "for ever, here").await.unwrap());
    it.world.run_for(3 * SECOND);
    it.restore(EAST);
    it.world.run_for(20 * SECOND);
    let left = [EAST, WEST]
        .map(|region| it.run_in(region, async |it| read_on(&it, 0, Start::Oldest).await.unwrap().0));
    assert_eq!(left, [0, 1]);
}

/// Three regions, of which only the east has a retention. Epochs are long, so that a script can say what shares one.
fn start_with_retention(is_compacted: bool, is_evicted: bool) -> Restores {
    let mut shape = Shape::of(&[3; 3], 2, 2);
    (shape.tuning.upload_after, shape.tuning.epoch) = (SECOND / 10, SECOND / 4);
    shape.storage.compact_after = is_compacted.then_some(SECOND / 5);
    shape.storage.local_bytes = is_evicted.then_some(0);
    let mut it = Restores::new(shape, 3, 1);
    it.world.change_settings(EAST, false, |settings| settings.set_retain_age(Some(6 * SECOND))).unwrap();
    it.world.run_for(SECOND);
    it
}

/// Keeps these regions' records from the east, by whatever path.
fn withhold_from_east(it: &mut Restores, origins: &'static [Origin]) {
    let east = Vec::from_iter(it.world.nodes_of(EAST).into_iter().map(Party::Node));
    it.world.drop_messages(move |it| {
        it.shipment().is_some_and(|it| origins.contains(&it.stream.origin)) && east.contains(&it.to)
    });
}

fn append(it: &mut Restores, region: Origin, shard: u32) {
    it.run_in(region, async move |session| session.append(shard, "entry").await.unwrap());
    it.world.run_for(SECOND / 50);
}

/// The origin of each entry that the region still has in shard 0.
fn origins_left(it: &mut Restores, region: Origin) -> Vec<Origin> {
    it.run_in(region, async |session| {
        let (mut reader, mut origins) =
            (session.read([0], Start::Oldest, Until::End).await.unwrap(), Vec::new());
        while let Some(entry) = reader.next().await {
            origins.push(entry.unwrap().stamp.origin());
        }
        origins
    })
}

/// BUG-2400. The record in which the west admits the far entry closes an epoch that expires in the east 4 s before that entry.
#[test]
fn every_restored_region_reads_an_entry_that_the_source_admitted_later_than_it_did() {
    let has_far_entry = [(false, false), (true, false), (true, true)].map(|(is_compacted, is_evicted)| {
        let mut it = start_with_retention(is_compacted, is_evicted);
        withhold_from_east(&mut it, &[WEST, FAR]);
        [WEST, WEST, FAR].into_iter().for_each(|region| append(&mut it, region, 0));
        it.world.run_for(SECOND);
        withhold_from_east(&mut it, &[FAR]);
        it.world.run_for(4 * SECOND);
        it.world.clear_filter();
        it.world.run_for(4 * SECOND);

        it.restore(EAST);
        [EAST, WEST, FAR].map(|region| origins_left(&mut it, region).contains(&FAR))
    });
    assert_eq!(has_far_entry, [[true; 3]; 3]);
}

/// The record that closes the western entry's epoch admits far epochs that have no entries, which the east never admits.
#[test]
fn an_admission_of_empty_epochs_keeps_no_entry_from_expiring() {
    for (is_compacted, is_evicted) in [(false, false), (true, false), (true, true)] {
        let mut it = start_with_retention(is_compacted, is_evicted);
        withhold_from_east(&mut it, &[FAR]);
        for region in [EAST, WEST] {
            append(&mut it, region, 0);
            it.world.run_for(SECOND);
        }
        it.world.clear_filter();
        assert_eq!(origins_left(&mut it, EAST), [EAST, WEST]);
        it.world.run_for(8 * SECOND);
        let store = it.world.server(it.world.replicas(EAST, Lane(0))[0]).unwrap().store();
        assert_eq!(store.trim(Stream { lane: Lane(0), origin: WEST }).through.entries, 1);
    }
}
