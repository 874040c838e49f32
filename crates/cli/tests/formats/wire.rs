//! The bytes of every message between a client and a node, of a record, and of the strings that
//! applications keep. Within a sample the numbers differ, so that swapping two fields shows.

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};
use std::fs;
use std::str::FromStr;

use bytes::{Bytes, BytesMut};
use sennit::AppendKey;
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::stripe::Signal;
use sennit_wire::*;

use crate::{ADVICE, is_recording, recorded};

const CLUSTER: ClusterId = ClusterId(0x0123_4567_89ab_cdef);
const LANE: Lane = Lane(3);
const WRITER: WriterId = WriterId { key: 4, incarnation: 5 };
const APPEND: AppendId = AppendId { writer: WRITER, sequence: Sequence::Atomics, serial: 6 };
const READ: ReadId = ReadId { cursor: 7, serial: 8 };
const STREAM: Stream = Stream { lane: LANE, origin: Origin(1) };

#[test]
fn every_message_has_the_bytes_that_were_recorded() {
    let mut samples = Samples::default();
    greetings(&mut samples);
    requests(&mut samples);
    responses(&mut samples);
    keepsakes(&mut samples);
    samples.frames("record", [record()]);

    let file = recorded(&format!("wire-v{BASE_VERSION}.txt"));
    if is_recording() {
        let lines: String = samples.0.iter().map(|(name, text)| format!("{name} {text}\n")).collect();
        fs::write(&file, lines).unwrap();
    }
    let lines = fs::read_to_string(file).expect(ADVICE);
    let golden: BTreeMap<_, _> = lines.lines().filter_map(|line| line.split_once(' ')).collect();
    for (name, text) in &samples.0 {
        assert_eq!(Some(&text.as_str()), golden.get(name.as_str()), "{name}: {ADVICE}");
    }
    assert_eq!(samples.0.len(), golden.len(), "{ADVICE}");
}

/// Each sample's name and spelling. Adding one checks that it reads back.
#[derive(Default)]
struct Samples(Vec<(String, String)>);

impl Samples {
    fn frames<T: Wire + PartialEq + Debug>(&mut self, name: &str, messages: impl IntoIterator<Item = T>) {
        for (number, message) in messages.into_iter().enumerate() {
            let mut framer = Framer::default();
            framer.push(&message);
            let mut bytes: BytesMut = framer.drain().flatten().collect();
            self.0
                .push((format!("{name}-{number}"), bytes.iter().map(|byte| format!("{byte:02x}")).collect()));
            let Ok(Front::Message(body)) = frame::take(&mut bytes, usize::MAX) else { panic!("{name}") };
            assert_eq!(T::from_bytes(body), Ok(message));
        }
    }

    fn text<T: Display + FromStr<Err: Debug>>(&mut self, name: &str, value: T) {
        assert_eq!(value.to_string().parse::<T>().unwrap().to_string(), value.to_string());
        self.0.push((name.into(), value.to_string()));
    }
}

fn greetings(samples: &mut Samples) {
    let layout = Layout::new(400, 16, 1 << 20);
    let versions = VersionRange { max: 5, min: 4 };
    let hello = |caller| Hello { versions, cluster: CLUSTER, layout, callee: NodeId(2), caller };
    samples.frames(
        "hello",
        [Caller::Client { token: Some("token".into()) }, Caller::Node(NodeId(9))].map(hello),
    );
    let ticket = JoinTicket(7, u64::MAX);
    let client = Caller::JoiningClient { token: Some("token".into()), ticket };
    samples.frames("joining", [client, Caller::JoiningNode { node: NodeId(9), ticket }].map(hello));
    samples.frames("unknown-ticket", [Greeting::Rejected(Rejection::UnknownTicket)]);
    let congested = Signal::Congested { bytes_per_s: 4_000_000 };
    samples.frames("signal", [congested, Signal::Invitation(ticket), Signal::Open, Signal::Close]);
    samples.frames("discovery", [Hello { versions, ..Hello::discovery(Some("token".into())) }]);
    let description = Description { origin: Origin(1), cluster_toml: "shards = 400".into() };
    samples.frames("description", [Greeting::Described(description)]);
    use Rejection::*;
    let rejections =
        [Version(2), OtherCluster, OtherLayout, OtherNode(NodeId(9)), Unauthenticated, Crowded, Malformed];
    samples.frames("greeting", [Greeting::Welcome(4)].into_iter().chain(rejections.map(Greeting::Rejected)));
}

fn requests(samples: &mut Samples) {
    let key = Some(Key { hash: (10, u64::MAX), since: stamp(11) });
    let tag = Tag { shard: Shard(3), hash: u64::MAX };
    let tagging = Some(Box::new(Tagging { tags: vec![tag], guards: vec![Guard { tag, since: stamp(9) }] }));
    let atomic =
        Body::Atomic { shards: [Shard(3), Shard(300)][..].into(), key, tagging, data: "atomic".into() };
    let append = |body| Append {
        lane: LANE,
        id: APPEND,
        confirmed: 2,
        after: stamp(12),
        number: 13,
        controller_epoch: 14,
        checks_counts: false,
        seen: Vec::new(),
        body,
    };
    samples.frames("append", [Body::Batch(batch()), atomic].map(append).map(Request::Append));

    let seek = Seek { from: 14, after: stamp(15), depending_on: links(16) };
    let selection = Selection::Only(vec![Shard(3), Shard::ADMISSIONS]);
    let read = Read {
        id: READ,
        stream: STREAM,
        selection,
        seek,
        seen: summary().position,
        need: Stamp::MAX,
        max_bytes: 1 << 19,
        window_bytes: 1 << 22,
        is_tailing: true,
    };
    let others = [
        Request::Ping,
        Request::Fence { id: 1, lane: LANE, writer: WRITER },
        Request::Read(read.into()),
        Request::Cancel { cursor: 1, lane: LANE },
        Request::AdvanceClock { lane: LANE, stamp: stamp(1) },
        Request::End { id: 1, lane: LANE, selection: Selection::All },
        Request::Report { id: 1, checked_within_ms: None },
    ];
    samples.frames("request", others);

    use AdminCommand::*;
    let orders = [Drain(NodeId(9)), Enlist(NodeId(9)), Forget(NodeId(9)), Overrule(LANE), Retire(Origin(2))];
    let orders = orders.into_iter().chain([Found, Exclude(NodeId(9))]);
    samples.frames("order", orders.map(|command| Request::Admin { id: 1, command }));
}

fn responses(samples: &mut Samples) {
    let receipt = |receipt| Response::Receipt {
        lane: LANE,
        id: APPEND,
        receipt,
        position: Position { generation: Generation(3), index: 4 },
        timing: matches!(receipt, Receipt::Stamped(_))
            .then_some(sennit_wire::BatchTiming { waited_us: 1200, length_us: 4000 }),
        parts: Vec::new(),
        signature: None,
    };
    samples.frames("receipt", [Receipt::Stamped(stamp(1)), Receipt::TooOld].map(receipt));
    use Refusal::*;
    let for_the_entry = [UnknownShard(Shard(400)), TooLarge { limit_bytes: 9 }, BadShardList, Malformed];
    let for_the_sender = [UnknownContext, DiskFull, Fenced, Interrupted, TooManyWriters, Forbidden];
    samples.frames(
        "refusal",
        for_the_entry.into_iter().chain(for_the_sender).map(Receipt::Refused).map(receipt),
    );

    let fragments = vec![record().bytes().slice(record().chunks_at()..)];
    let page = Page {
        from: 9,
        through: summary(),
        open_reservations: holds(),
        fragments,
        trimmed_deps: Some(links(1)),
        at_end: true,
        is_crowded: false,
        lingered_us: 4000,
        signature: None,
    };
    let trimmed = ReadAnswer::Trimmed(summary().into());
    let answers = [
        ReadAnswer::Page(page.into()),
        trimmed,
        ReadAnswer::Elsewhere,
        ReadAnswer::HeldBy(vec![NodeId(3)]),
        ReadAnswer::Delayed,
        ReadAnswer::Queued,
        ReadAnswer::Forbidden,
        ReadAnswer::RolledBack,
    ];
    samples.frames("read", answers.map(|answer| Response::Read { id: READ, answer }));

    let (name, address, zone) = ("east-1".into(), "host:7400".into(), "rack".into());
    let node = NodeInfo { id: NodeId(9), name, address, http: Some("host:8400".into()), zone };
    let route = Route { generation: Generation(4), replicas: vec![NodeId(9), NodeId(10)] };
    let routes = Routes {
        version: (1, 2),
        nodes: vec![node],
        lanes: vec![route],
        origins: 3,
        outage: Some(sennit_wire::Outage::Stopped),
    };
    let standing = WriterState {
        incarnation: 2,
        batched_through: 3,
        atomics: vec![5, 6],
        forgotten_through: 4,
        fence: stamp(7),
    };
    // A report has too many fields to number, so only its shape is held.
    let replica = ReplicaReport {
        reservations: vec![ReservationReport::default()],
        copies: vec![CopyReport::default()],
        unshipped: vec![sennit_wire::UnshippedReport::default()],
        ..ReplicaReport::default()
    };
    let report =
        Report { replicas: vec![replica], regions: vec![RegionReport::default()], ..Report::default() };
    let others = [
        Response::Routes(routes.into()),
        Response::Pong { clock: stamp(1), region_uuid: RegionUuid(2) },
        Response::Retry { lane: LANE },
        Response::Fenced { id: 1, writer_state: standing.into() },
        Response::End {
            id: 1,
            stream_state: summary().into(),
            copies: vec![(STREAM.origin, summary().position)],
            signature: None,
        },
        Response::Report { id: 1, report: report.into() },
        Response::AdminAck { id: 1 },
        Response::Refused { id: 1, refusal: Forbidden },
        Response::Crowded { lane: LANE, id: APPEND },
    ];
    samples.frames("response", others);

    let topic = NewTopic { name: "orders".into(), shards: 8, retain: Retain::Forever };
    let topics = vec![TopicListing {
        definition: topic.define(Origin(1)).unwrap().1,
        settled_among: 3,
        first_shards: 4,
        key_modulus: 0,
    }];
    let list = Request::Topics { id: 1, from: TopicId(5), limit: 9 };
    samples.frames("topic-request", [list, Request::CreateTopic { id: 1, topic }]);
    samples.frames("topics", [Response::Topics { id: 1, clock: stamp(1), topics }]);

    let mut cutoffs = vec![sennit_wire::SharedCutoff { shards: vec![Shard(3)], ..Default::default() }];
    cutoffs[0].place[STREAM.origin] = stamp(1);
    let requests = [
        Request::SetRetention { id: 1, topic: TopicId(5), revision: 2, retain: Retain::Forever },
        Request::Trim { id: 1, lane: LANE, cutoffs: cutoffs.clone(), seen: Vec::new() },
        Request::Cutoffs { id: 1, stream: STREAM, selection: Selection::All },
    ];
    samples.frames("trim-request", requests);
    samples.frames("trim-response", [Response::Trimmed { id: 1 }, Response::Cutoffs { id: 1, cutoffs }]);
}

fn keepsakes(samples: &mut Samples) {
    let stamps = |tick| {
        let mut stamps = PerOrigin::default();
        stamps[STREAM.origin] = stamp(tick);
        stamps
    };
    let shards = vec![(Shard(3), Shard(7))];
    let grants = Grants { append: ShardRanges(shards.clone()), ..Grants::everything() };
    samples.text("stamp", stamp(1));
    samples.text(
        "context",
        Context {
            commits: Default::default(),
            cluster: CLUSTER,
            seen: stamps(1),
            anchors: Default::default(),
        },
    );
    let bookmark = Bookmark {
        ahead: Default::default(),
        is_from_oldest: false,
        cluster: CLUSTER,
        shards,
        delivered: stamps(1),
        began: stamps(2),
        anchors: Default::default(),
    };
    samples.text("bookmark", bookmark.clone());
    let mut anchors = Trailing::<PerOrigin<Anchor>>::default();
    anchors.0[STREAM.origin] =
        Anchor { lane: STREAM.lane, position: Position { generation: Generation(3), index: 4 } };
    samples.text(
        "anchored-context",
        Context { commits: Default::default(), cluster: CLUSTER, seen: stamps(1), anchors },
    );
    samples.text("anchored-bookmark", Bookmark { anchors, ..bookmark });
    let parts = [0, 1].map(|number| {
        let shards = vec![(TopicId(5).shard(number), TopicId(5).shard(number))];
        Bookmark::new(
            CLUSTER,
            BookmarkPart { shards, delivered: stamps(number.into()), ..Default::default() },
        )
    });
    samples.text("joined-bookmark", Bookmark::join(&parts).unwrap());
    samples.text("token", Token { grants, secret: "not a secret".into() });
    samples.text("key", AppendKey::undated("order 17"));
}

pub fn record() -> Record {
    let mut runs = ChunksBuilder::default();
    runs.add_batch(stamp(30), &batch());
    let spread = AtomicHeader { shards: [Shard(3), Shard(300)][..].into(), reservation: stamp(28) };
    runs.add(Shard(3), stamp(29), Some(spread), "atomic".into());
    let header = Header {
        stream: STREAM,
        stream_state: summary(),
        previous: Generation(19),
        committed: 18,
        open_reservations: holds(),
        ..Header::default()
    };
    Record::build(header, b"changes", &mut runs)
}

fn batch() -> Bytes {
    let mut batch = Vec::new();
    for (shard, data) in [(3, "one"), (259, ""), (3, "three")] {
        put_batch_entry(&mut batch, Shard(shard), data.as_bytes());
    }
    batch.into()
}

fn summary() -> StreamState {
    StreamState {
        position: Position { generation: Generation(20), index: 21 },
        clock: stamp(32),
        closed: Epoch(22),
        deps: links(23),
        entries: 24,
        newest_entry: Epoch(25),
        wall_ms: 1_800_000_000_000,
        peak: Default::default(),
    }
}

fn holds() -> Vec<OpenReservation> {
    vec![OpenReservation { stamp: stamp(26), shard: Shard(19) }]
}

fn links(epoch: u64) -> EpochVector {
    let mut links = EpochVector::default();
    links[Origin(2)] = Epoch(epoch);
    links
}

fn stamp(tick: u64) -> Stamp {
    Stamp::new(Epoch(1000), tick, LANE, STREAM.origin)
}
