//! A7 under contention: wide conditional appends race for a few tags. One seed in eight runs this in a second world.
//!
//! A timeout would end a deadlock, and amid faults nothing could tell it from a slow lane. This world has no fault, so
//! every append must end before the first timeout could have helped it.

use std::time::Duration;

use fastrand::Rng;
use sennit::{Conditions, Start, Until};
use sennit_wire::Origin;

use crate::burst::Kind;
use crate::rng::{RngExt, ms};
use crate::{Shape, World};

/// A coordinator gives no attempt up before 400 ms.
const END_WITHIN: Duration = ms(350);
const RACES: usize = 6;

pub fn is_in(seed: u64) -> bool {
    matches!(Kind::of(seed), Some(Kind::Tags { .. }))
}

/// Returns how many appends it timed.
pub fn run(seed: u64, choices: &mut String, delays: &mut Vec<String>) -> u64 {
    let mut random = Rng::with_seed(seed.rotate_left(36));
    let lanes = random.pick(&[3, 4, 8]);
    let shape = Shape::of(&[random.u16(3..=5)], lanes, lanes.into());
    choices.push_str(&format!("\nand then races for tags in {shape}"));
    let mut world = World::new(shape, random.u64(..));
    world.await_health();
    let sessions = [(); 4].map(|()| world.new_session(Origin(0)));
    let (all, reading) = (Vec::from_iter(0..lanes.into()), world.new_session(Origin(0)));
    let reader = world.read(reading, &all, Start::Oldest, Until::Forever);
    for session in sessions {
        let append = world.append(session, &all);
        world.await_append(append).expect("a healthy cluster takes appends");
    }
    let mut timed = 0;
    for _ in 0..RACES {
        world.run_for(ms(50));
        let bookmark = world.reading(reader).bookmark.clone().expect("the reader has had entries");
        for _ in 0..random.usize(2..10) {
            let (session, width) = (random.pick(&sessions), random.usize(2..=all.len().min(6)));
            let (shards, name) = (random.choose_multiple(all.clone(), width), random.pick(&["a", "a", "b"]));
            let conditions = match random.u8(..4) {
                0 => Conditions::new().tag(name),
                1 => Conditions::new().guard(name).unless_changed(&bookmark),
                _ => Conditions::new().tag(name).unless_changed(&bookmark),
            };
            let key = random.one_in(3).then(|| world.new_key(session));
            world.append_if(session, key, &shards, conditions);
            timed += 1;
            world.run_for(random.up_to(Duration::from_micros(300)));
        }
        world.run_for(END_WITHIN);
        assert_eq!(
            world.unfinished_operation(),
            None,
            "A7: an append still waits for tags in a healthy cluster"
        );
    }
    world.finish_with_delays(delays);
    timed
}
