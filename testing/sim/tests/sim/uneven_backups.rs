//! A backup can catch lanes at different steps of retention. Readers and offsets must still agree on what is left (BUG-4320).

use std::time::Duration;

use futures::StreamExt;
use sennit::{ReadError, Retain, Session, Start, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Shape, World};
use sennit_wire::{Lane, Origin};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const AGE: Duration = Duration::from_secs(4);
/// It goes from lane 0 to lane 3 at the first split.
const MOVED: u32 = 6;
/// It stays on lane 1.
const STAYS: u32 = 1;

fn world() -> World {
    let mut shape = Shape::of(&[3, 3], 2, 8);
    (shape.storage.has_bucket, shape.storage.retain_age) = (true, Some(AGE));
    shape.tuning.upload_after = Duration::from_millis(100);
    World::healthy(shape)
}

fn call<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Session) -> T + 'static) -> T {
    let process = world.new_process(region);
    let session = process.client().session();
    world.block_on(&process, async move { task(session).await })
}

/// Every region has admitted the entry before the next is written.
fn write(world: &mut World, region: Origin, shard: u32, data: &'static str) {
    call(world, region, async move |it| it.append(shard, data).await.unwrap());
    world.run_for(Duration::from_millis(500));
}

fn hold_retention(world: &mut World, late: &'static [Lane]) {
    world.drop_messages(
        |it| matches!(it.to_head(), Some((lane, HeadMessage::Horizons(..))) if late.contains(&lane)),
    );
}

/// Lets all that was written expire, writes one more entry, and restores.
fn expire_and_restore(world: &mut World, shard: u32) {
    world.run_for(2 * AGE);
    write(world, EAST, shard, "new");
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    world.clear_filter();
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
}

/// Checks that every offset from the first on is that of an entry which is given. Returns them all, and how many are kept.
async fn remains(session: &Session, shards: &[u32]) -> (Vec<String>, u64) {
    let shards = || shards.iter().copied();
    let entries: Vec<_> = session.read(shards(), Start::Remains, Until::End).await.unwrap().collect().await;
    let (offsets, mut given, mut texts) = (session.offsets(shards()).await.unwrap(), Vec::new(), Vec::new());
    for entry in entries.into_iter().map(Result::unwrap) {
        let offset = session.offset_of(shards(), entry.stamp).await.ok().flatten();
        given.extend(offset.filter(|it| *it >= offsets.first));
        texts.push(String::from_utf8(entry.data.to_vec()).unwrap());
    }
    assert_eq!(given, Vec::from_iter(offsets.first..offsets.end), "{texts:?} are not {offsets:?}");
    (texts, offsets.kept)
}

/// The lane that is ahead has none of the shard's entries, so its own count does not show its cutoff.
#[test]
fn a_cutoff_on_either_side_of_a_split_counts_for_the_other() {
    for is_parent_late in [true, false] {
        let mut world = world();
        // This has the other shards expire by cutoffs.
        call(&mut world, EAST, async |it| {
            it.client().create_topic_with("kept", 1, Retain::Forever).await.unwrap()
        });
        hold_retention(&mut world, if is_parent_late { &[Lane(0)] } else { &[Lane(3)] });
        if !is_parent_late {
            world.grow(3);
        }
        [WEST, EAST, WEST].into_iter().for_each(|region| write(&mut world, region, MOVED, "old"));
        world.grow(3);
        expire_and_restore(&mut world, STAYS);
        for region in [EAST, WEST] {
            assert_eq!(call(&mut world, region, async |it| remains(&it, &[MOVED]).await), (Vec::new(), 0));
        }
    }
}

/// A lane that is ahead has dropped the admission of `reply`, which no reader can then place.
fn restore_with_a_reply_that_has_no_place(ahead: u32, late: &'static [Lane]) -> World {
    let mut world = world();
    world.grow(3);
    hold_retention(&mut world, late);
    write(&mut world, EAST, ahead, "dropped");
    write(&mut world, EAST, STAYS, "question");
    write(&mut world, WEST, STAYS, "reply");
    expire_and_restore(&mut world, STAYS);
    world
}

const AHEAD: [(u32, &[Lane]); 2] = [(0, &[Lane(1), Lane(3)]), (MOVED, &[Lane(0), Lane(1)])];

#[test]
fn the_first_offset_follows_a_remote_entry_that_has_lost_its_admission() {
    for (ahead, late) in AHEAD {
        let mut world = restore_with_a_reply_that_has_no_place(ahead, late);
        let (given, _) = call(&mut world, EAST, async move |it| remains(&it, &[ahead, STAYS]).await);
        assert_eq!(given, ["question", "new"]);
    }
}

/// BUG-4500.
#[test]
fn a_read_from_the_oldest_entry_fails_rather_than_pass_such_an_entry() {
    for (ahead, late) in AHEAD {
        let mut world = restore_with_a_reply_that_has_no_place(ahead, late);
        let first = call(&mut world, EAST, async move |it| {
            it.read([ahead, STAYS], Start::Oldest, Until::End).await?.next().await.transpose()
        });
        assert!(matches!(first, Err(ReadError::Holes { .. })), "{first:?}");
    }
}
