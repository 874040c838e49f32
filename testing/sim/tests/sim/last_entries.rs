//! A read of the last entries counts them with a reader of its own, which no driver can open again.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use sennit::{Start, Until};
use sennit_checker as history;
use sennit_sim::{Death, Envelope, Party, Shape, World};
use sennit_wire::{Lane, Origin, Read, ReadAnswer, Request, Response, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const REMOTE: Stream = Stream { lane: Lane(0), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

/// In real time. The script takes well under a second.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// A client that spins never ends its step, so simulated time stands still and no script's timeout can come.
fn fail_if_it_hangs(script: fn()) {
    let (alive, ended) = mpsc::channel::<()>();
    let thread = std::thread::spawn(move || {
        let _alive = alive;
        script()
    });
    assert_ne!(ended.recv_timeout(HANG_TIMEOUT), Err(RecvTimeoutError::Timeout), "the script hangs");
    thread.join().expect("the script passes");
}

fn remote_read(envelope: &Envelope) -> Option<&Read> {
    let Request::Read(read) = envelope.request()? else { return None };
    (read.stream == REMOTE).then_some(read)
}

struct SentPage {
    /// The replica's whole copy ends before the place where the cursor starts.
    is_short: bool,
    controller_epoch: u64,
}

/// The pages that are sent to the next cursor that reads east's stream.
fn watch_next_cursor(world: &mut World) -> Rc<RefCell<Vec<SentPage>>> {
    let (pages, mut first) = (Rc::<RefCell<Vec<SentPage>>>::default(), None);
    let sent = pages.clone();
    world.watch(move |it| {
        first = first.or(remote_read(it).map(|read| (read.id.cursor, read.seek.after.epoch())));
        if let Some(Response::Read { id, answer: ReadAnswer::Page(page) }) = it.response()
            && let Some((_, start)) = first.filter(|(cursor, _)| *cursor == id.cursor)
        {
            sent.borrow_mut().push(SentPage {
                is_short: page.at_end && page.through.closed < start,
                controller_epoch: page.through.position.generation.controller_epoch(),
            });
        }
    });
    pages
}

/// BUG-290. Such a change of controller can make an ordinary reader open itself again, to verify its place.
#[test]
fn a_read_of_the_last_entries_ends_though_a_short_copy_passes_to_a_new_controller() {
    fail_if_it_hangs(|| {
        let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
        let (writer, session) = (world.new_session(EAST), world.new_session(CENTRAL));
        world.append_in_turn(writer, 0, 3);
        world.run_for(SECOND);

        // One of central's replicas misses east's new controller, and all that follows.
        let lagging = world.replicas(CENTRAL, REMOTE.lane)[2];
        world.crash(lagging);
        let nodes = world.nodes_of(EAST);
        nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(4 * SECOND);
        let written = world.append_in_turn(writer, 0, 20);
        world.run_for(SECOND);

        // It returns but cannot catch up, and no other replica hears a read of east's stream.
        let is_catch_up = move |it: &Envelope| {
            it.to == Party::Node(lagging) && it.shipment().is_some_and(|it| it.stream == REMOTE)
        };
        let is_for_another = move |it: &Envelope| it.to != Party::Node(lagging) && remote_read(it).is_some();
        let dropped = [world.count_messages(is_catch_up), world.count_messages(is_for_another)];
        world.drop_messages(move |it| is_catch_up(it) || is_for_another(it));
        world.start(lagging);
        let pages = watch_next_cursor(&mut world);
        let last = (Start::Last(10), Some(history::Start::Last { count: 10 }));
        let reader = world.read_sets(session, vec![0.into()], last, Until::End);
        world.run_until("the short copy to answer the search", |_| !pages.borrow().is_empty());
        assert!(dropped.iter().all(|it| it.count() > 0), "a fault never fired: {dropped:?}");
        world.clear_filter();

        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        let [first, next, ..] = &pages.take()[..] else { panic!("the search took only one page") };
        assert!(first.is_short && first.controller_epoch < next.controller_epoch, "it met no such change");
        assert_eq!(world.reading(reader).ending, Some(Ok(())));
        assert_eq!(world.reading(reader).delivered, written[10..]);
        world.finish();
    });
}
