//! Limits on nodes and connections, and isolation, between plain sockets.
//!
//! A busy machine can only make a link slower, so these tests check upper bounds. The ignored one
//! measures how close the emulation comes to them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use sennit_lab::links::{BURST, Bandwidth, Endpoint, Isolation, Network};
use socket2::SockRef;
use socket2::{Domain, Socket, Type};

const TIMEOUT: Duration = Duration::from_secs(30);
const NODES: [&str; 4] = ["east-1", "east-2", "east-3", "far-1"];

/// The sending end and the receiving end.
type Connection = (TcpStream, TcpStream);

struct Rack {
    network: Network,
    listeners: Vec<TcpListener>,
}

impl Rack {
    fn new(node_mb_per_s: Option<f64>, connection_mb_per_s: Option<f64>) -> Self {
        let bandwidth = Bandwidth { node_mb_per_s, connection_mb_per_s };
        let network = Network::new(Duration::from_millis(20), Vec::new(), bandwidth).unwrap();
        let listeners = Vec::from(NODES.map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        NODES.iter().zip(&listeners).for_each(|(node, it)| network.attach(node, it.local_addr().unwrap()));
        Self { network, listeners }
    }

    /// The caller is a node, or a region for a client there.
    fn dial(&self, from: &str, to: &str) -> io::Result<TcpStream> {
        let endpoint = |name: &str| match name.split_once('-') {
            Some((region, _)) => Endpoint::node(region, name),
            None => Endpoint::anyone_in(name),
        };
        TcpStream::connect(self.network.entrance(&endpoint(from), &endpoint(to))?)
    }

    fn connect(&self, from: &str, to: &str) -> Connection {
        let listener = &self.listeners[NODES.iter().position(|node| *node == to).unwrap()];
        (self.dial(from, to).unwrap(), listener.accept().unwrap().0)
    }
}

/// Keeps every connection full for so long. Returns the MB/s that each delivered.
fn saturate(connections: &[Connection], duration: Duration) -> Vec<f64> {
    let began = Instant::now();
    let received: Vec<usize> = thread::scope(|scope| {
        let readers = Vec::from_iter(connections.iter().map(|(from, to)| {
            let (mut from, mut to) = (from, to);
            from.set_write_timeout(Some(Duration::from_millis(10))).unwrap();
            to.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
            scope.spawn(move || {
                while began.elapsed() < duration {
                    _ = from.write(&[7; 1 << 16])
                }
            });
            scope.spawn(move || {
                let read = || (began.elapsed() < duration).then(|| to.read(&mut [0; 1 << 16]).unwrap_or(0));
                std::iter::from_fn(read).sum()
            })
        }));
        readers.into_iter().map(|reader| reader.join().unwrap()).collect()
    });
    received.iter().map(|bytes| *bytes as f64 / 1e6 / (began.elapsed() + BURST).as_secs_f64()).collect()
}

fn carries((from, to): &Connection, within: Duration) -> bool {
    let (mut from, mut to) = (from, to);
    from.write_all(b"x").unwrap();
    to.set_read_timeout(Some(within)).unwrap();
    to.read_exact(&mut [0]).is_ok()
}

#[test]
fn a_connection_is_held_to_its_limit() {
    let rack = Rack::new(Some(100.0), Some(1.0));
    let connections = ["east-2", "east", "far-1"].map(|from| rack.connect(from, "east-1"));
    let rates = saturate(&connections, Duration::from_millis(500));
    assert!(rates.iter().all(|rate| *rate > 0.0 && *rate <= 1.0), "{rates:?}");
}

#[test]
fn a_nodes_connections_share_its_limit_equally_each_way() {
    for is_sending in [true, false] {
        let rack = Rack::new(Some(1.0), None);
        let connections = ["east-2", "east-3", "east"].map(|from| rack.connect(from, "east-1"));
        let connections = connections.map(|(from, to)| if is_sending { (to, from) } else { (from, to) });
        let rates = saturate(&connections, Duration::from_secs(1));
        let sum: f64 = rates.iter().sum();
        assert!(sum <= 1.0 && rates.iter().all(|rate| *rate > sum / 6.0), "{rates:?}");
        let traffic = rack.network.traffic("east-1");
        assert_eq!((traffic.sent > 0, traffic.received > 0), (is_sending, !is_sending));
    }
}

#[test]
fn a_backlog_waits_in_the_senders_socket_and_not_in_the_emulation() {
    for to in ["east-2", "far-1"] {
        let rack = Rack::new(None, Some(0.1));
        let ((mut from, _to), mut written) = (rack.connect("east-1", to), 0);
        SockRef::from(&from).set_send_buffer_size(8 << 10).unwrap();
        from.set_nonblocking(true).unwrap();
        for _ in 0..100 {
            written += from.write(&[7; 1 << 16]).unwrap_or(0) as u64;
            thread::sleep(Duration::from_millis(2));
        }
        let queued = written - rack.network.traffic("east-1").sent;
        assert!(queued < 160 << 10, "{queued} bytes were queued");
    }
}

#[test]
fn an_isolated_node_loses_everyone_or_only_its_region() {
    for isolation in [Isolation::Everything, Isolation::OwnRegion] {
        let rack = Rack::new(None, None);
        let [peer, client, remote] = ["east-2", "east", "far-1"].map(|from| rack.connect(from, "east-1"));
        let (outward, others) = (rack.connect("east-1", "east-2"), rack.connect("east-2", "east-3"));
        rack.network.isolate("east-1", Some(isolation));
        let moment = Duration::from_millis(60);
        assert!([peer, client, outward].iter().all(|connection| !carries(connection, moment)));
        assert!(carries(&others, TIMEOUT));
        match isolation {
            Isolation::Everything => assert!(!carries(&remote, moment)),
            Isolation::OwnRegion => assert!(carries(&remote, TIMEOUT)),
        }
        rack.network.isolate("east-1", None);
        assert!(carries(&rack.connect("east-2", "east-1"), TIMEOUT));
    }
}

#[test]
fn a_dead_node_refuses_connections_inside_its_region_until_it_is_back() {
    let rack = Rack::new(None, None);
    // Until it listens, this socket refuses connections as a closed port does, and nobody else can take its port.
    let node = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    node.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    rack.network.attach("east-9", node.local_addr().unwrap().as_socket().unwrap());
    let began = Instant::now();
    while !rack.dial("east-2", "east-9").is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
        assert!(began.elapsed() < TIMEOUT, "it was never refused");
        thread::sleep(Duration::from_millis(5));
    }
    node.listen(128).unwrap();
    while rack.dial("east-2", "east-9").is_err() {
        assert!(began.elapsed() < TIMEOUT, "it was refused for ever");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
#[ignore = "a measurement: run it with --release -- --ignored --nocapture"]
fn how_closely_the_models_limits_are_reached() {
    for (to, count) in [("east-2", 1), ("far-1", 1), ("east-2", 8), ("east-2", 24)] {
        let rack = Rack::new(Some(60.0), Some(4.0));
        let (probe, mut waits) = (rack.connect("east-1", "east-3"), Vec::new());
        probe.0.set_nodelay(true).unwrap();
        let connections = Vec::from_iter((0..count).map(|_| rack.connect("east-1", to)));
        let rates = thread::scope(|scope| {
            let load = scope.spawn(|| saturate(&connections, Duration::from_secs(2)));
            while !load.is_finished() {
                let began = Instant::now();
                assert!(carries(&probe, TIMEOUT));
                waits.push(began.elapsed());
                thread::sleep(Duration::from_millis(1));
            }
            load.join().unwrap()
        });
        waits.sort();
        let [least, most] = [f64::min, f64::max].map(|pick| rates.iter().copied().reduce(pick).unwrap());
        let (sum, p50, p99) =
            (rates.iter().sum::<f64>(), waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        println!(
            "{count} to {to}: {sum:.1} MB/s, {least:.2} to {most:.2} each; a byte beside them: p50 {p50:.0?}, p99 {p99:.0?}"
        );
    }
}
