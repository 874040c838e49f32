//! Hostile bytes at the ports of a real node, on loopback: its TLS, its greeting, and HTTP.
//!
//! Keys, ports and timing differ from run to run, so a seed repeats a case only roughly.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{fs, panic, thread};

use fastrand::Rng;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use sennit::ClientOptions;
use sennit_node::provision::{self, ADMIN_TOKEN_FILE, Site};
use sennit_node::{Node, NodeConfig};
use sennit_wire::frame::Framer;
use sennit_wire::{
    Bookmark, BootId, CLIENT_VERSION, Caller, Cluster, Context, Greeting, Hello, NodeInfo, VersionRange, Wire,
};
use tempfile::TempDir;

use crate::decoders::seal;
use crate::{Samples, Tally, Target, mutate};

pub const TARGETS: &[Target] = &[
    Target { name: "handshake", share: 1, run: attack_handshakes },
    Target { name: "door", share: 1, run: attack_door },
    Target { name: "http", share: 1, run: attack_http },
    Target { name: "query", share: 1, run: attack_queries },
    Target { name: "entries", share: 1, run: attack_batches },
];

const INPUTS_PER_CASE: usize = 400;
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

/// A mutant may rightly get no answer, as when it promises a longer body than it has.
const GLANCE: Duration = Duration::from_millis(20);

/// The runtime catches a panic here, as it does on the HTTP thread in production. It is still a bug.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

/// A cluster of one node, with TLS and tokens.
struct Victim {
    _node: Node,
    cluster: Cluster,
    token: String,
    trust: Arc<ClientConfig>,
    _folder: TempDir,
    /// Other local clusters leave a TCP port alone while its UDP twin is held.
    _leases: [UdpSocket; 2],
}

type Secure = StreamOwned<ClientConnection, TcpStream>;

/// Mutants of a true first flight, at both ports. The node must close each connection.
fn attack_handshakes(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    let victim = Victim::start();
    for _ in 0..INPUTS_PER_CASE {
        let mut flight = Vec::new();
        victim.handshake().write_tls(&mut flight).expect("a vector takes all");
        let mut tcp = dial(if random.bool() { &victim.info().address } else { victim.http_address() });
        tcp.write_all(&mutate::raw(&flight, &flight, random)).ok();
        tcp.shutdown(Shutdown::Write).ok();
        const HANDSHAKE_RECORD: u8 = 22;
        tally.count(until_closed(tcp).first() == Some(&HANDSHAKE_RECORD));
    }
    victim.assert_unharmed();
}

/// Mutants of a greeting, from a caller with no certificate. Only the true token may be welcomed.
fn attack_door(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    let victim = Victim::start();
    let (cluster, callee) = (&victim.cluster, victim.info().id);
    let hellos = [Caller::Client { token: Some(victim.token.clone()) }, Caller::Node(callee, BootId(1))].map(
        |caller| {
            framed(&Hello {
                versions: VersionRange::CLIENT,
                cluster: cluster.id,
                layout: cluster.layout(),
                callee,
                caller,
            })
        },
    );
    let (welcome, malformed) =
        (Greeting::Welcome(CLIENT_VERSION), Greeting::Rejected(sennit_wire::Rejection::Malformed));
    for _ in 0..INPUTS_PER_CASE {
        let mutant = mutate::sealed(&hellos[random.usize(..2)], &hellos[1], random);
        let mut stream = victim.call(&victim.info().address);
        stream.write_all(&mutant).ok();
        stream.conn.send_close_notify();
        stream.flush().ok();
        let answer = until_closed(stream);
        let has_token = String::from_utf8_lossy(&mutant).contains(&victim.token);
        assert!(has_token || !answer.starts_with(&framed(&welcome)), "it welcomed {mutant:?}");
        tally.count(!answer.is_empty() && answer != framed(&malformed));
    }
    victim.assert_unharmed();
}

/// Mutants of every kind of request. None is served without the token, and a refusal appends nothing.
fn attack_http(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    let victim = Victim::start();
    let (page, key) = (victim.ask("GET /v1/read?shards=0-3", "", ""), victim.ask("POST /v1/keys", "", ""));
    let (context, bookmark, key) = (field(&page, "context"), field(&page, "bookmark"), field(&key, "key"));
    let kinds = [
        ("POST /v1/append?shards=1".into(), String::new()),
        (format!("POST /v1/append?shards=0,2-3&context={context}"), format!("Idempotency-Key: {key}\r\n")),
        (
            "POST /v1/append?shards=2".into(),
            "Idempotency-Key: \"undated:order-17\"\r\nExpect: nothing\r\n".into(),
        ),
        (format!("GET /v1/read?shards=0-3&limit=5&bookmark={bookmark}&context={context}"), String::new()),
        ("GET /v1/follow?shards=all&start=end".into(), format!("Last-Event-ID: {bookmark}\r\n")),
        ("GET /metrics".into(), "Transfer-Encoding: chunked\r\n".into()),
    ];
    let mut refused = Vec::new();
    for _ in 0..INPUTS_PER_CASE {
        let (line, headers) = &kinds[random.usize(..kinds.len())];
        let body: String = (0..16).map(|_| random.lowercase()).collect();
        let request = victim.request(line, headers, &body);
        // Most of a request is its token, so half of the mutants spare that.
        let spared = request.find("Authorization").filter(|_| random.bool()).unwrap_or(request.len());
        let (head, rest) = request.as_bytes().split_at(spared);
        let mutant = [&mutate::text(head, line.as_bytes(), random), rest].concat();

        let mut stream = victim.call(victim.http_address());
        stream.write_all(&mutant).ok();
        stream.sock.set_read_timeout(Some(GLANCE)).expect("the timeout is not zero");
        let mut status = *b"HTTP/1.1 ???";
        stream.read_exact(&mut status).ok();
        let has_token = String::from_utf8_lossy(&mutant).contains(&victim.token);
        assert!(has_token || !status.ends_with(b"200"), "it served {mutant:?}");
        refused.extend(matches!(&status[9..], [b'4', ..]).then_some(body));
        tally.count(status.ends_with(b"200"));
    }
    let log = victim.ask("GET /v1/read?shards=all&limit=10000", "", "");
    assert!(log.contains("\"at_end\":true"), "{log}");
    assert_eq!(refused.iter().find(|body| log.contains(*body)), None, "a refused entry was appended");
    victim.assert_unharmed();
}

/// Well-formed requests for every path, with one hostile parameter or name. Each must be answered, or still be waiting.
fn attack_queries(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    let victim = Victim::start();
    victim.ask("PUT /v1/topics/orders?shards=4", "", "");
    let stamp = victim.ask("POST /v1/append?topic=orders", "", "order");
    let page = victim.ask("GET /v1/read?topic=orders", "", "");
    let member = victim.ask("POST /v1/groups/billing/members?topic=orders&max_idle_ms=300000", "", "");
    let (stamp, member) = (field(&stamp, "stamp"), field(&member, "member"));
    let (context, bookmark) = (field(&page, "context"), field(&page, "bookmark"));
    let lines = [
        format!(
            "POST /v1/append?topic=orders&key=17&tag=1&guard=2&unless_changed={bookmark}&context={context}"
        ),
        format!(
            "POST /v1/append?topic=orders&key=1&key=2&key_on=orders:3&tag_keys=true&unless_changed={bookmark}"
        ),
        format!("GET /v1/contexts/join?context={context}&context={context}"),
        format!("GET /v1/read?topic=orders&limit=5&bookmark={bookmark}"),
        format!("GET /v1/read?shards=0-3,orders/1-2&start={stamp}"),
        "GET /v1/read?shards=0&start=9s+1000ms+ago".into(),
        "GET /v1/read?shards=0&start=2027-01-31T09:30:00.120-02:30".into(),
        "GET /v1/follow?topic=orders&last=3&caught_up=true".into(),
        "PUT /v1/topics/clicks1?shards=2&retain=9s+1000ms".into(),
        "PUT /v1/topics/orders/retention?retain=900d".into(),
        format!("POST /v1/trim?shards=orders/1&before={bookmark}"),
        format!("POST /v1/groups/audit1/members?topic=orders&start={bookmark}&max_idle_ms=1"),
        format!("POST /v1/groups/billing/members/{member}/read?limit=1"),
        format!("POST /v1/groups/billing/members/{member}/commit?batch=1&shards=1&context={context}"),
        "GET /v1/groups/audit1".into(),
        "DELETE /v1/groups/audit1".into(),
        format!("PUT /v1/snapshots/books1?bookmark={bookmark}"),
        format!("GET /v1/snapshots/books1/data?context={context}"),
        "POST /v1/snapshots/books1/trim?shards=orders/1".into(),
        format!("GET /v1/bookmarks/split?shards=orders/0-1&bookmark={bookmark}"),
        format!("GET /v1/bookmarks/join?bookmarks={bookmark}"),
        "GET /console/timeline?shards=0-3,orders".into(),
    ];
    for _ in 0..INPUTS_PER_CASE {
        let mut pieces: Vec<_> = lines[random.usize(..lines.len())].split('=').map(String::from).collect();
        let chosen = random.usize(..pieces.len());
        pieces[chosen] = mutate_value(&pieces[chosen], random);
        let mut stream = victim.call(victim.http_address());
        stream.write_all(victim.request(&pieces.join("="), "", "").as_bytes()).ok();
        stream.sock.set_read_timeout(Some(GLANCE)).expect("the timeout is not zero");
        let mut status = *b"HTTP/1.1 ???";
        stream.read_exact(&mut status).ok();
        tally.count(status.ends_with(b"200"));
    }
    victim.assert_unharmed();
}

/// Mutants of a batch's body, as JSON and in the binary form. Each must be answered, and none may be the node's fault.
fn attack_batches(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    let victim = Victim::start();
    victim.ask("PUT /v1/topics/orders?shards=4", "", "");
    let page = victim.ask("GET /v1/read?topic=orders", "", "");
    let bookmark = field(&page, "bookmark");
    let json = format!(
        r#"[{{"key":"1","headers":{{"a":"b"}},"data":"x"}},{{"key":"1","keys":["2",{{"topic":"orders","key":"3"}}],
            "tag_keys":true,"tags":["1"],"guards":["2"],"unless_changed":"{bookmark}","data_base64":"/w=="}}]"#
    );
    let plain = [(3, "1"), (4, "a"), (5, "b"), (6, "12345678"), (1, "x")];
    let guarded =
        [(3, "1"), (7, "2"), (8, "orders"), (7, "3"), (9, ""), (10, "1"), (11, "2"), (12, bookmark), (2, "")];
    let encode = |(kind, text): (u8, &str)| {
        [&[kind][..], &(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
    };
    let binary = Vec::from_iter(plain.into_iter().chain(guarded).flat_map(encode));
    for _ in 0..INPUTS_PER_CASE {
        let (kind, body) = match random.bool() {
            true => ("json", mutate::text(json.as_bytes(), json.as_bytes(), random)),
            false => ("vnd.sennit.fields", mutate::raw(&binary, &binary, random)),
        };
        let kind = format!("Content-Type: application/{kind}\r\n");
        let request = victim.request("POST /v1/append/batch?topic=orders", &kind, &" ".repeat(body.len()));
        let mut stream = victim.call(victim.http_address());
        stream.write_all(&[&request.as_bytes()[..request.len() - body.len()], &body].concat()).ok();
        let answer = until_closed(stream);
        assert!(answer.starts_with(b"HTTP/1.1 ") && !answer.starts_with(b"HTTP/1.1 500"), "{body:?}");
        tally.count(answer.starts_with(b"HTTP/1.1 200") || answer.starts_with(b"HTTP/1.1 409"));
    }
    victim.assert_unharmed();
}

/// Mutates the text up to the next parameter. In a bookmark or a context, it changes the bytes and repairs the checksum.
fn mutate_value(text: &str, random: &mut Rng) -> String {
    let (value, rest) = text.split_at(text.find('&').unwrap_or(text.len()));
    let sealed = (value.parse::<Bookmark>().map(|it| ("b1", it.to_bytes())))
        .or(value.parse::<Context>().map(|it| ("c1", it.to_bytes())));
    let mutant = match sealed {
        Ok((prefix, bytes)) => seal(prefix, &mutate::raw(&bytes, &bytes, random)),
        Err(_) => String::from_utf8_lossy(&mutate::text(value.as_bytes(), value.as_bytes(), random)).into(),
    };
    mutant + rest
}

impl Victim {
    fn start() -> Self {
        watch_for_panics();
        let (folder, leases) = (TempDir::new().unwrap(), [lease(), lease()]);
        let [address, http] = leases.each_ref().map(|lease| lease.local_addr().unwrap().to_string());
        let site = Site { address, http: Some(http), kafka: None, zone: String::new() };
        let cluster =
            provision::init(folder.path(), 4, 2, &[("east".into(), vec![site])], &Default::default())
                .unwrap();
        let token: String = fs::read_to_string(folder.path().join(ADMIN_TOKEN_FILE)).unwrap().trim().into();

        let path = folder.path().join("east-1/node.toml");
        let mut config: NodeConfig = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
        (config.tuning.replicas, config.tuning.min_replicas) = (1, 1);
        (config.storage.segment_bytes, config.storage.reserve_bytes) = (Some(4 << 20), Some(1 << 20));
        fs::write(&path, config.to_toml()).unwrap();

        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(folder.path().join("authority.pem")).unwrap()).unwrap();
        #[allow(deprecated, reason = "the only provider here is ring")]
        let trust = Arc::new(ClientConfig::builder().with_root_certificates(roots).with_no_client_auth());
        let node = Node::start(&path, false).unwrap();
        let options = ClientOptions::from_file(folder.path().join(provision::CLUSTER_FILE)).unwrap();
        provision::found(options.token(&token), Default::default()).unwrap();
        let victim = Self { _node: node, cluster, token, trust, _folder: folder, _leases: leases };
        victim.assert_unharmed();
        victim
    }

    fn info(&self) -> &NodeInfo {
        &self.cluster.regions[0].nodes[0]
    }

    fn http_address(&self) -> &str {
        self.info().http.as_ref().expect("the node was given one")
    }

    fn handshake(&self) -> ClientConnection {
        ClientConnection::new(self.trust.clone(), self.info().name.clone().try_into().unwrap()).unwrap()
    }

    fn call(&self, address: &str) -> Secure {
        StreamOwned::new(self.handshake(), dial(address))
    }

    fn request(&self, line: &str, headers: &str, body: &str) -> String {
        let (token, length) = (&self.token, body.len());
        format!(
            "{line} HTTP/1.1\r\nConnection: close\r\n{headers}Content-Length: {length}\r\n\
             Authorization: Bearer {token}\r\n\r\n{body}"
        )
    }

    /// Makes an honest request, which must succeed.
    fn ask(&self, line: &str, headers: &str, body: &str) -> String {
        let mut stream = self.call(self.http_address());
        stream.write_all(self.request(line, headers, body).as_bytes()).unwrap();
        let answer = String::from_utf8(until_closed(stream)).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{line}: {answer}");
        answer
    }

    /// An append over HTTP goes in by the node's other port, so it tries both.
    fn assert_unharmed(&self) {
        assert!(!HAS_PANICKED.load(Ordering::Relaxed), "a thread of a node has panicked");
        self.ask("POST /v1/append?shards=0", "", "still here");
    }
}

fn watch_for_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let explain = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            // The threads that run cases have no names, and those of a node all do.
            HAS_PANICKED.fetch_or(thread::current().name().is_some(), Ordering::Relaxed);
            explain(panic);
        }));
    });
}

fn lease() -> UdpSocket {
    loop {
        let address = ("127.0.0.1", fastrand::u16(10_000..32_000));
        if let (Ok(lease), Ok(_)) = (UdpSocket::bind(address), TcpListener::bind(address)) {
            return lease;
        }
    }
}

fn dial(address: &str) -> TcpStream {
    let tcp = TcpStream::connect(address).expect("the node is listening");
    tcp.set_nodelay(true).and_then(|()| tcp.set_read_timeout(Some(REPLY_TIMEOUT))).unwrap();
    tcp
}

/// All that the node says before it closes the connection, which it must.
fn until_closed(mut stream: impl Read) -> Vec<u8> {
    let mut said = Vec::new();
    let ending = stream.read_to_end(&mut said);
    assert!(!ending.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "it was left open");
    said
}

fn framed(message: &impl Wire) -> Vec<u8> {
    let mut framer = Framer::default();
    framer.push(message);
    framer.drain().flatten().collect()
}

/// A string in an answer's JSON.
fn field<'a>(answer: &'a str, name: &str) -> &'a str {
    let rest = answer.split_once(&format!("\"{name}\":\"")).expect("the answer has this field").1;
    rest.split('"').next().unwrap_or_default()
}
