//! The client's own speed, over loopback, against a node that does no work: it acknowledges at once,
//! and answers reads from pages made beforehand.
//!
//! `cargo bench -p sennit --bench alone [append | read]`

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use sennit::{Client, ClientOptions, Start, Until};
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LAYOUT: Layout = Layout::new(400, 16, 1 << 20);
const NODES: u16 = 4;
const EPOCHS: u64 = 200;
const RECORDS_PER_EPOCH: u64 = 10;
const ENTRIES_PER_RECORD: u64 = 60;

type History = BTreeMap<Stream, Vec<Record>>;

/// Three origins at about a million entries a second each, whose lanes interleave tick by tick.
fn write_stream(stream: Stream) -> Vec<Record> {
    let (shards, data) = (LAYOUT.shards_of(stream.lane).collect::<Vec<_>>(), Bytes::from(vec![7; 200]));
    let (mut records, mut runs, mut stream_state) =
        (Vec::new(), ChunksBuilder::default(), StreamState::default());
    for epoch in (1..=EPOCHS + 1).map(Epoch) {
        stream_state.clock = Stamp::new(epoch, 0, stream.lane, stream.origin);
        (0..3)
            .map(Origin)
            .filter(|other| *other != stream.origin)
            .for_each(|other| stream_state.deps[other].0 = epoch.0 - 1);
        runs.add(Shard::ADMISSIONS, stream_state.clock, None, stream_state.deps.to_bytes());
        for _ in 0..RECORDS_PER_EPOCH {
            for _ in (0..ENTRIES_PER_RECORD).filter(|_| epoch.0 <= EPOCHS) {
                stream_state.clock = stream_state.clock.plus(fastrand::u64(1..30));
                runs.add(shards[fastrand::usize(..shards.len())], stream_state.clock, None, data.clone());
            }
            stream_state.position.index += 1;
            records.push(Record::build(Header { stream, stream_state, ..Header::default() }, &[], &mut runs));
        }
    }
    records
}

fn find(records: &[Record], read: &Read) -> Option<Box<Page>> {
    let (mut page, mut bytes) = (Box::<Page>::default(), 0);
    (page.from, page.through) = (read.seek.from, *records.last()?.stream_state());
    for record in
        &records[records.partition_point(|record| !read.seek.is_reached_by(record.stream_state()))..]
    {
        let chunk = match read.selection {
            Selection::All => Some(record.bytes().slice(record.chunks_at()..)),
            _ => record
                .chunks()
                .last()
                .filter(|run| read.selection.contains(run.shard))
                .map(|run| record.bytes().slice_ref(run.bytes)),
        };
        bytes += chunk.as_ref().map_or(0, Bytes::len);
        page.fragments.extend(chunk);
        page.through = *record.stream_state();
        if bytes >= read.max_bytes as usize {
            break;
        }
    }
    (bytes > 0 || page.through.clock >= read.need).then_some(page)
}

fn answer(history: &History, request: Request) -> Option<Response> {
    Some(match request {
        Request::Ping { .. } => {
            Response::Pong { clock: Stamp::ZERO, region_uuid: RegionUuid(1), is_current: true }
        }
        Request::Append(Append { lane, id, .. }) => Response::Receipt {
            timing: None,
            parts: Vec::new(),
            signature: None,
            lag_ms: 0,
            lane,
            id,
            receipt: Receipt::Stamped(Stamp::start_of(Epoch(1))),
            position: Default::default(),
        },
        Request::Read(read) => {
            Response::Read { id: read.id, answer: ReadAnswer::Page(find(&history[&read.stream], &read)?) }
        }
        _ => return None,
    })
}

async fn serve(mut socket: TcpStream, history: Arc<History>) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let route = |lane: Lane| Route { generation: Generation(1), replicas: vec![NodeId(lane.0 % NODES)] };
    let (mut input, mut output) = (BytesMut::new(), Framer::default());
    output.push(&Greeting::Welcome(CLIENT_VERSION));
    output.push(&Response::Routes(Box::new(Routes {
        lanes: LAYOUT.all_lanes().map(route).collect(),
        ..Routes::default()
    })));
    output.push(&Response::Pong { clock: Stamp::ZERO, region_uuid: RegionUuid(1), is_current: true });
    loop {
        socket.write_all(&output.drain().collect::<Vec<_>>().concat()).await?;
        input.reserve(64 << 10);
        if socket.read_buf(&mut input).await? == 0 {
            return Ok(());
        }
        while let Ok(Front::Message(message)) = frame::take(&mut input, frame::MAX_FRAME_BYTES) {
            if let Some(response) = Request::from_bytes_at(message, CLIENT_VERSION)
                .ok()
                .and_then(|request| answer(&history, request))
            {
                output.push_at(CLIENT_VERSION, &response).expect("it is the newest version");
            }
        }
    }
}

async fn start_nodes() -> Cluster {
    let streams = (0..3)
        .flat_map(|origin| LAYOUT.data_lanes().map(move |lane| Stream { lane, origin: Origin(origin) }));
    let history: Arc<History> = Arc::new(streams.map(|stream| (stream, write_stream(stream))).collect());
    let mut regions = ["east", "central", "far"].map(|name| Region { name: name.into(), nodes: Vec::new() });
    for id in (0..NODES).map(NodeId) {
        let (listener, history) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), history.clone());
        let address = listener.local_addr().unwrap().to_string();
        regions[0].nodes.push(NodeInfo { id, name: id.to_string(), address, ..NodeInfo::default() });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, history.clone()));
            }
        });
    }
    let (Layout { shards, stagger, max_entry_bytes, .. }, lanes) = (LAYOUT, LAYOUT.founding_lanes());
    Cluster {
        id: ClusterId(1),
        shards,
        lanes,
        stagger,
        max_entry_bytes,
        authority: None,
        kafka: Default::default(),
        regions: regions.into(),
    }
}

/// Each client has one task, which keeps `depth` appends in flight across its sessions.
async fn append(cluster: &Cluster, clients: usize, sessions: usize, depth: usize, each: usize) {
    let connect = |_| Client::connect(ClientOptions::new(cluster.clone()).region("east"));
    let (connected, began) = (try_join_all((0..clients).map(connect)).await.unwrap(), Instant::now());
    let tasks = connected.into_iter().map(|client| {
        tokio::spawn(async move {
            let sessions: Vec<_> = (0..sessions / clients).map(|_| client.session()).collect();
            let mut in_flight = VecDeque::new();
            for session in sessions.iter().cycle().take(each) {
                in_flight.push_back(session.submit(fastrand::u32(..LAYOUT.shards), [7; 200]).await);
                if in_flight.len() >= depth {
                    in_flight.pop_front().unwrap().await.unwrap();
                }
            }
            try_join_all(in_flight).await.unwrap();
        })
    });
    try_join_all(tasks).await.unwrap();
    report(&format!("{clients} clients, {depth} in flight each"), clients * each, began);
}

async fn read(cluster: Cluster) {
    let session = Client::connect(ClientOptions::new(cluster).region("east")).await.unwrap().session();
    let total =
        (3 * u64::from(LAYOUT.founding_lanes()) * EPOCHS * RECORDS_PER_EPOCH * ENTRIES_PER_RECORD) as usize;
    let (mut seen, began) = (0, Instant::now());
    let mut reader = session.read(0..LAYOUT.shards, Start::Beginning, Until::Forever).await.unwrap();
    while seen < total {
        seen += reader.next_batch().await.unwrap().unwrap().len();
    }
    report("one reader of 48 streams", total, began);
}

fn report(work: &str, entries: usize, began: Instant) {
    println!("{work}: {:.2} million entries a second", entries as f64 / began.elapsed().as_secs_f64() / 1e6);
}

#[tokio::main]
async fn main() {
    let cluster = start_nodes().await;
    let is_wanted = |part: &str| std::env::args().skip(1).all(|word| word == part || word == "--bench");
    for _ in (0..3).filter(|_| is_wanted("append")) {
        append(&cluster, 16, 5008, 4000, 2_000_000).await;
    }
    for _ in (0..5).filter(|_| is_wanted("read")) {
        tokio::spawn(read(cluster.clone())).await.unwrap();
    }
}
