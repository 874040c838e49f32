//! The reader of a hot shard catches up once it has fallen behind, and is sent each entry once (BUG-4541).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{AppendId, ReaderId, SessionId, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const MS: Duration = Duration::from_millis(1);

/// Shard 0 gains an entry in each millisecond, on busy machines that keep only a fraction of a second of it in memory.
struct Scene {
    world: World,
    writer: SessionId,
    entry_bytes: usize,
    appends: Vec<AppendId>,
}

impl Scene {
    fn shape(disk_job: Duration) -> Shape {
        let mut shape = Shape { local_hop: 3 * MS, reaction: 2 * MS, disk_job, ..Shape::of(&[3], 2, 2) };
        shape.storage.cache_bytes = 8 << 20;
        shape
    }

    fn new(shape: Shape, entry_bytes: usize) -> Self {
        let mut world = World::healthy(shape);
        Self { writer: world.new_session(EAST), world, entry_bytes, appends: Vec::new() }
    }

    fn follow(&mut self) -> ReaderId {
        let session = self.world.new_session(EAST);
        self.world.read(session, &[0], Start::Beginning, Until::Forever)
    }

    fn append_for_ms(&mut self, ms: usize) {
        for _ in 0..ms {
            self.appends.push(self.world.append_sized(self.writer, &[0], self.entry_bytes));
            self.world.run_for(MS);
        }
    }

    fn lag_ms(&self, reader: ReaderId) -> usize {
        let committed = self.appends.iter().filter(|it| self.world.is_committed(**it)).count();
        committed - self.world.reading(reader).delivered.len()
    }
}

/// A replica kept to the page size with which a read began, which is the least.
#[test]
fn a_reader_that_begins_behind_catches_up_from_the_disk() {
    let mut scene = Scene::new(Scene::shape(15 * MS), 20_000);
    scene.append_for_ms(1500);
    let reader = scene.follow();
    scene.append_for_ms(1500);
    assert!(scene.lag_ms(reader) < 200, "it is {} ms behind", scene.lag_ms(reader));
    scene.world.finish();
}

/// It gets one page for each job of the disk, and ordinary pages then bring less than the shard gains.
#[test]
fn a_tail_that_has_paused_catches_up_from_a_slow_disk() {
    let mut scene = Scene::new(Scene::shape(40 * MS), 30_000);
    let reader = scene.follow();
    scene.append_for_ms(500);
    scene.world.lag(reader, 1500 * MS);
    scene.append_for_ms(3500);
    assert!(scene.lag_ms(reader) < 400, "it is {} ms behind", scene.lag_ms(reader));
    scene.world.finish();
}

/// More gathers behind each reservation than a reader fetches ahead, and it used to search past every one.
#[test]
fn a_tail_is_sent_entries_once_though_slow_atomic_appends_hold_them_back() {
    let mut shape = Scene::shape(MS);
    shape.client.reader_bytes = 1 << 20;
    let mut scene = Scene::new(shape, 3000);
    let (reader, atomic_writer) = (scene.follow(), scene.world.new_session(EAST));
    scene.world.delay_messages(
        250 * MS,
        |it| matches!(it.to_head(), Some((_, HeadMessage::ClockUpdate { steps, .. })) if !steps.is_empty()),
    );
    let sent_bytes = Rc::new(Cell::new(0));
    let sum = sent_bytes.clone();
    scene.world.watch(move |it| sum.update(|bytes| bytes + it.read_bytes()));
    for _ in 0..200 {
        scene.appends.push(scene.world.append(atomic_writer, &[0, 1]));
        scene.append_for_ms(20);
    }
    let held_bytes = scene.lag_ms(reader) * scene.entry_bytes;
    assert!((1 << 20..3 << 20).contains(&held_bytes), "{held_bytes} bytes are held back");
    let share = sent_bytes.get() as f64 / (4000 * scene.entry_bytes) as f64;
    assert!(share < 1.1, "it was sent {share:.2} times the entries' bytes");
    scene.world.clear_filter();
    scene.world.finish();
}
