//! The emulated links, between plain sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use sennit_lab::links::{BACKOFF_AFTER, Bandwidth, Endpoint, Link, Network};

const RTT: Duration = Duration::from_millis(40);
const PATIENCE: Duration = Duration::from_secs(30);

struct Wire {
    network: Network,
    listener: TcpListener,
    entrance: SocketAddr,
}

impl Wire {
    fn new(rtt: Duration, mbit_per_s: Option<f64>) -> Self {
        let link = Link { between: ["far".into(), "east".into()], rtt, mbit_per_s, ..Link::default() };
        let network = Network::new(Duration::ZERO, vec![link], Bandwidth::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        network.attach("far-1", listener.local_addr().unwrap());
        let entrance = entrance(&network, "far-1");
        Self { network, listener, entrance }
    }

    fn connect(&self) -> (TcpStream, TcpStream) {
        let east = TcpStream::connect(self.entrance).unwrap();
        (east, self.listener.accept().unwrap().0)
    }
}

fn entrance(network: &Network, node: &str) -> SocketAddr {
    network.entrance(&Endpoint::anyone_in("east"), &Endpoint::node("far", node)).unwrap()
}

/// Whether a byte sent at one end reaches the other in time. A closed connection fails the test.
fn carries(mut from: &TcpStream, to: &TcpStream, within: Duration) -> bool {
    from.write_all(b"x").unwrap();
    hears(to, within)
}

fn hears(mut stream: &TcpStream, within: Duration) -> bool {
    stream.set_read_timeout(Some(within)).unwrap();
    match stream.read_exact(&mut [0]) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => false,
        outcome => outcome.map(|()| true).unwrap(),
    }
}

#[test]
fn a_connection_costs_a_round_trip_and_so_does_an_answer() {
    let wire = Wire::new(RTT, None);
    let start = Instant::now();
    let (east, far) = wire.connect();
    assert!(start.elapsed() >= RTT);
    let start = Instant::now();
    assert!(carries(&east, &far, PATIENCE) && carries(&far, &east, PATIENCE));
    assert!(start.elapsed() >= RTT);
}

/// Nodes redial while a starved proxy is slow. If it went on with each call that they had given up, it would never catch up.
#[test]
fn a_call_that_is_given_up_before_its_round_trip_never_reaches_the_node() {
    let wire = Wire::new(Duration::from_secs(2), None);
    let mut given_up = 0;
    for _ in 0..50 {
        let began = Instant::now();
        TcpStream::connect(wire.entrance).unwrap().write_all(b"old").unwrap();
        given_up += usize::from(began.elapsed() < Duration::from_secs(1));
    }
    let mut east = TcpStream::connect(wire.entrance).unwrap();
    east.write_all(b"new").unwrap();
    let greetings = wire.listener.incoming().map(|far| {
        let mut greeting = [0; 3];
        far.unwrap().read_exact(&mut greeting).unwrap();
        greeting
    });
    assert!(greetings.take_while(|greeting| greeting != b"new").count() <= 50 - given_up);
}

#[test]
fn a_narrow_link_delivers_everything_in_order_and_no_faster_than_it_may() {
    let wire = Wire::new(RTT, Some(80.0));
    let (mut east, mut far) = wire.connect();
    let sent: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(3_000_000).collect();
    let (start, mut received) = (Instant::now(), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| far.read_to_end(&mut received).unwrap());
        east.write_all(&sent).unwrap();
        drop(east);
    });
    assert!(received == sent);
    assert!(start.elapsed() >= Duration::from_millis(300));
}

#[test]
fn a_one_way_cut_stops_only_that_way() {
    let wire = Wire::new(RTT, None);
    let (east, far) = wire.connect();
    wire.network.cut("east", "far");
    assert!(!carries(&east, &far, 3 * RTT));
    assert!(carries(&far, &east, PATIENCE));
}

#[test]
fn after_a_long_cut_only_new_connections_work() {
    let wire = Wire::new(RTT, None);
    let (east, far) = wire.connect();
    wire.network.cut("east", "far");
    let during = TcpStream::connect(wire.entrance).unwrap();
    assert!(!carries(&east, &far, 2 * BACKOFF_AFTER));
    wire.network.mend_links();
    assert!(!carries(&east, &far, 5 * RTT) && !hears(&during, RTT));
    let (east, far) = wire.connect();
    assert!(carries(&east, &far, PATIENCE));
}

#[test]
fn calling_a_node_that_is_not_there_ends_in_a_close() {
    let wire = Wire::new(RTT, None);
    let mut east = TcpStream::connect(entrance(&wire.network, "far-2")).unwrap();
    assert_eq!(east.read(&mut [0]).unwrap(), 0);
}

#[test]
#[ignore = "a measurement: run it with --release -- --ignored --nocapture"]
fn how_much_and_how_punctually_a_link_carries() {
    let wire = Wire::new(Duration::from_millis(150), None);
    let (east, far) = wire.connect();
    let streams: Vec<_> = (0..16).map(|_| wire.connect()).collect();
    let (start, blocks) = (Instant::now(), 500);
    thread::scope(|scope| {
        for (mut east, mut far) in streams {
            let (block, mut room) = (vec![7; 1 << 20], vec![0; 1 << 20]);
            scope.spawn(move || (0..blocks).for_each(|_| east.write_all(&block).unwrap()));
            scope.spawn(move || (0..blocks).for_each(|_| far.read_exact(&mut room).unwrap()));
        }
        for _ in 0..10 {
            let start = Instant::now();
            assert!(carries(&east, &far, PATIENCE) && carries(&far, &east, PATIENCE));
            println!("round trip under load: {:?}", start.elapsed());
        }
    });
    println!("{:.0} MB/s", f64::from(16 * blocks) * 1.048576 / start.elapsed().as_secs_f64());
}
