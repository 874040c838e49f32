//! Readers that join their client's subscription while their node is slow to answer.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Request, Response, SubscriptionChange};

const EAST: Origin = Origin(0);

/// BUG-2761. A cursor that had waited 400 ms for its own read gave up joining, and read for itself again.
#[test]
fn a_cursor_does_not_give_up_joining_while_its_own_read_is_slow() {
    for delay_ms in [800, 900, 1200, 2000] {
        let mut world = World::healthy(Shape::of(&[3], 3, 12));
        let (writer, session) = (world.new_session(EAST), world.new_session(EAST));
        world.read(session, &[0, 1, 2], Start::End, Until::Forever);
        world.run_for(Duration::from_secs(1));
        world.delay_messages(Duration::from_millis(delay_ms), |it| {
            matches!(it.response(), Some(Response::Read { .. }))
                || matches!(it.request(), Some(Request::Subscribe(_)))
        });
        let mut count = |is_counted: fn(&SubscriptionChange) -> bool| {
            world.count_messages(move |it| {
                matches!(it.request(), Some(Request::Subscribe(it)) if it.changes.iter().any(|it| is_counted(&it.1)))
            })
        };
        let joins = count(|it| matches!(it, SubscriptionChange::Add(_)));
        let leaves = count(|it| matches!(it, SubscriptionChange::Remove(_)));
        world.read(session, &Vec::from_iter(3..12), Start::End, Until::Forever);
        for _ in 0..600 {
            world.append(writer, &[3]);
            world.run_for(Duration::from_millis(10));
        }
        assert!(joins.count() > 0, "no cursor tried to join");
        assert_eq!(leaves.count(), 0, "with a delay of {delay_ms} ms");
    }
}
