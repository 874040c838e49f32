//! Lanes go back to disks from before an erasure, and are overruled.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Client, Start, Until};
use sennit_checker::marks::mark;
use sennit_protocol::messages::{AtomicMessage, HeadMessage, ToParticipant};
use sennit_sim::{Envelope, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

fn run<T: 'static>(world: &mut World, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(EAST);
    let client = process.client();
    world.block_on(&process, async move { task(client).await })
}

/// The decision that this message brings lane 2, as `Debug` gives it.
fn decision_for_lane_2(envelope: &Envelope) -> Option<String> {
    let Some((Lane(2), HeadMessage::ClockUpdate { steps, .. })) = envelope.to_head() else { return None };
    let is_decision =
        |it: &AtomicMessage| matches!(it, AtomicMessage::ToParticipant(ToParticipant::Commit { .. }));
    steps.iter().find(is_decision).map(|it| format!("{it:?}"))
}

fn await_erasure(world: &mut World) {
    world.outwait(|world| {
        world.status().erasure.map_or(Some("an answer".into()), |it| it.waits.first().cloned())
    });
    assert_eq!(world.find_marks(0..2), [""; 0]);
}

/// Tails a shard, beginning again after each error, and collects whatever it is given.
fn keep_tailing(world: &mut World, shard: u32, start: Start, given: &Rc<RefCell<BTreeSet<String>>>) {
    let (process, given) = (world.new_process(EAST), given.clone());
    let session = process.client().session();
    world.spawn(&process, async move {
        loop {
            if let Ok(mut reader) = session.read([shard], start.clone(), Until::Forever).await {
                while let Some(Ok(entry)) = reader.next().await {
                    given.borrow_mut().insert(format!("shard {shard}: {} {:?}", entry.stamp, entry.data));
                }
            }
            _ = session.append(0, "so that time passes").await;
        }
    });
}

/// Lane 1 has decided an atomic entry on the old disks, and lane 2 has yet to hear. A purge takes the decision's bytes,
/// so lane 2 is sent an empty entry. The gap that its overrule leaves comes before that, and its cutoffs follow.
#[test]
fn an_erased_entry_is_given_to_no_reader_after_its_lanes_are_overruled() {
    for order in [[Lane(1), Lane(2)], [Lane(2), Lane(1)]] {
        let mut shape = Shape { trims_shards: true, ..Shape::of(&[12], 3, 3) };
        (shape.storage.compact_after, shape.storage.segment_bytes) = (Some(SECOND), 64 << 10);
        let mut world = World::healthy(shape);
        world.run_for(30 * SECOND);
        let layout = world.layout();
        let before = run(&mut world, async |client| {
            let session = client.session();
            session.append(2, mark(0)).await.unwrap();
            session.read([2], Start::End, Until::End).await.unwrap().bookmark()
        });
        world.drop_messages(|it| decision_for_lane_2(it).is_some());
        run(&mut world, async move |client| {
            let mut keys = std::iter::repeat_with(|| client.new_key());
            let key = keys.find(|it| it.lane(layout) == Lane(1)).unwrap();
            client.session().append_keyed(&key, [1, 2], mark(1)).await.unwrap_err();
        });
        let nodes = Vec::from_iter(order.into_iter().flat_map(|lane| world.replicas(EAST, lane)));
        let copies = Vec::from_iter(nodes.iter().map(|node| (*node, world.disk(*node).clone())));
        world.clear_filter();
        world.run_for(5 * SECOND);
        let atomic = run(&mut world, async |client| {
            let session = client.session();
            let mut reader = session.read([1], Start::Beginning, Until::End).await.unwrap();
            let atomic = reader.next().await.unwrap().unwrap().stamp;
            let end = session.read([1, 2], Start::End, Until::End).await.unwrap().bookmark();
            session.erase([1, 2], &end).await.unwrap();
            atomic
        });
        await_erasure(&mut world);

        world.roll_back(&copies);
        world.run_for(10 * SECOND);
        // Only a node that starts again takes the decision from its checkpoint.
        nodes.iter().for_each(|node| world.crash(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(5 * SECOND);
        let sent_empty =
            world.count_messages(|it| decision_for_lane_2(it).is_some_and(|it| it.contains("data: b\"\"")));
        let given = Rc::default();
        for start in [Start::Remains, Start::Oldest, Start::Stamp(atomic)] {
            [1, 2].into_iter().for_each(|shard| keep_tailing(&mut world, shard, start.clone(), &given));
        }
        keep_tailing(&mut world, 2, Start::Bookmark(before), &given);
        for lane in order {
            for _ in 0..6 {
                world.order(EAST, AdminCommand::Overrule(lane));
                world.run_for(SECOND / 2);
            }
        }
        world.outwait(|world| world.status().problems.first().cloned());
        await_erasure(&mut world);
        assert!(sent_empty.count() > 0, "the decision was never sent without its bytes");
        assert_eq!(given.take(), BTreeSet::new());
    }
}
