//! Scripts for wrong answers and stalls that had none.

use std::time::Duration;

use sennit::Client;
use sennit_sim::{Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// In a process of its own.
fn run<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(region);
    world.run_for(SECOND / 10);
    let client = process.client();
    world.block_on(&process, async move { task(client).await })
}

/// BUG-349. So a barrier between epochs would not order them.
#[test]
fn a_cause_and_its_effect_usually_share_an_epoch() {
    let mut world = World::healthy(Shape::plain(1));
    let shared = run(&mut world, EAST, async |client| {
        let (session, mut epochs) = (client.session(), Vec::new());
        for number in 0..1001 {
            epochs.push(session.append(number % 2, "link").await.unwrap().epoch());
        }
        epochs.windows(2).filter(|it| it[0] == it[1]).count()
    });
    println!("{shared} of 1000 effects are in their cause's epoch");
    assert!(shared > 500);
}
