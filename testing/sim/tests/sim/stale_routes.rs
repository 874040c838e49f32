//! A client must not act on what a node said long ago.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use sennit_sim::{Envelope, Fate, Message, SessionId, Shape, World};
use sennit_wire::{NodeId, Origin, Response, Route};

const EAST: Origin = Origin(0);

/// A region of one node that has yet to be founded, a session, and the routes that it was sent.
fn unfounded() -> (World, SessionId, Envelope) {
    let (mut world, routes) = (World::new(Shape::of(&[1], 1, 1), 1), Rc::new(RefCell::new(None)));
    let seen = routes.clone();
    world.watch(move |it| {
        if let Some(Response::Routes(_)) = it.response() {
            seen.borrow_mut().get_or_insert_with(|| it.clone());
        }
    });
    let session = world.new_session(EAST);
    world.run_for(Duration::from_millis(2));
    let routes = routes.borrow().clone().unwrap();
    (world, session, routes)
}

#[test]
fn a_pause_does_not_count_as_waiting_for_the_region_to_be_founded() {
    let (mut world, session, routes) = unfounded();
    let (append, client) = (world.append(session, &[0]), world.client_of(session));
    world.pause_client(client);
    world.deliver(routes);
    world.run_for(Duration::from_secs(5));
    world.resume_client(client);
    world.await_append(append).unwrap();
    world.finish();
}

#[test]
fn a_stalled_connection_does_not_count_as_waiting_for_the_region_to_be_founded() {
    let (mut world, session, _) = unfounded();
    let append = world.append(session, &[0]);
    world.filter(|it| if it.response().is_some() { Fate::Hold } else { Fate::Deliver });
    world.run_for(Duration::from_secs(5));
    world.clear_filter();
    world.take_held().into_iter().for_each(|it| world.deliver(it));
    world.await_append(append).unwrap();
    world.finish();
}

#[test]
fn a_client_waits_for_a_founding_that_a_slow_disk_holds_up() {
    for slow in 0..3 {
        let mut world = World::new(Shape::of(&[3], 1, 1), 1);
        world.delay_syncs(NodeId(slow), Duration::from_secs(2));
        let session = world.new_session(EAST);
        let append = world.append(session, &[0]);
        world.run_for(Duration::from_secs(10));
        world.delay_syncs(NodeId(slow), Duration::ZERO);
        world.await_append(append).unwrap();
        world.finish();
    }
}

#[test]
fn routes_that_arrive_late_do_not_replace_newer_ones() {
    let (mut world, session, mut routes) = unfounded();
    world.await_health();
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
    // An earlier controller had the lanes elsewhere.
    let Message::Response(_, Response::Routes(old)) = &mut routes.message else { unreachable!() };
    old.lanes = vec![Route { replicas: vec![NodeId(7)], ..Route::default() }; 2];
    world.deliver(routes);
    world.run_for(Duration::from_millis(10));
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
    world.finish();
}
