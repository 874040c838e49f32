//! An append that is refused or withdrawn is never stored later (promise 6).

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sennit::machine::{Attendance, Caller};
use sennit::{Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Request};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
struct Guest(Arc<Mutex<Attendance>>);

impl Guest {
    fn set(&self, attendance: Attendance) {
        *self.0.lock().unwrap() = attendance;
    }
}

impl Caller for Guest {
    fn attendance(&self) -> Attendance {
        *self.0.lock().unwrap()
    }
}

/// A gateway appends "a" and "c" for itself, and "b" and an atomic "B" for a guest. None gets through before `meanwhile`
/// has run. Returns what shards 0 and 1 then have.
fn stored(meanwhile: impl FnOnce(&mut World, &Guest)) -> [String; 2] {
    let mut world = World::healthy(Shape::plain(1));
    let (gateway, guest) = (world.new_process(EAST), Guest(Arc::new(Attendance::Waiting.into())));
    world.run_for(SECOND);
    world.drop_messages(|it| matches!(it.request(), Some(Request::Append(_))));
    let (client, caller) = (gateway.client(), guest.clone());
    let shards = world.spawn(&gateway, async move {
        let (own, guests) = (client.session(), client.session().on_behalf_of(caller));
        let (a, b, c) = (own.submit(0, "a").await, guests.submit(0, "b").await, own.submit(0, "c").await);
        let atomic = guests.append_atomic([1, 2], "B").await;
        assert!(a.await.unwrap() < c.await.unwrap());
        assert!([b.await, atomic].iter().all(|it| it.err().is_none_or(|error| error.is_retryable())));
        let mut shards = [String::new(), String::new()];
        for (shard, text) in (0..).zip(&mut shards) {
            let mut reader = own.read([shard], Start::Beginning, Until::End).await.unwrap();
            while let Some(entry) = reader.next().await {
                *text += str::from_utf8(&entry.unwrap().data).unwrap();
            }
        }
        shards
    });
    world.run_for(SECOND / 10);
    meanwhile(&mut world, &guest);
    world.clear_filter();
    world.run_until("the appends to end", |_| shards.is_ready());
    shards.take().unwrap()
}

/// BUG-3053.
#[test]
fn a_caller_that_leaves_takes_only_its_own_entries_out_of_a_batch() {
    assert_eq!(stored(|_, guest| guest.set(Attendance::Gone)), ["ac", ""]);
}

/// BUG-3053.
#[test]
fn a_gateway_that_was_cut_off_takes_its_callers_to_have_left() {
    let cut_off = |world: &mut World, _: &Guest| {
        world.drop_messages(|it| it.request().is_some());
        world.run_for(4 * SECOND);
    };
    assert_eq!(stored(cut_off), ["ac", ""]);
}

#[test]
fn a_caller_that_stays_outlasts_a_silent_lane_and_a_doubt() {
    let stay = |world: &mut World, guest: &Guest| {
        world.run_for(5 * SECOND);
        guest.set(Attendance::InDoubt);
        world.clear_filter();
        world.run_for(5 * SECOND);
        guest.set(Attendance::Waiting);
    };
    assert_eq!(stored(stay), ["abc", "B"]);
}
