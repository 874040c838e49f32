//! Drives a store on a real folder at a fixed rate, and says what that costs.
//!
//! ```text
//! cargo run --release -p sennit-storage --example throughput -- FOLDER [RECORDS_A_SECOND]
//! ```

use std::error::Error;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use sennit_storage::*;
use sennit_wire::*;

const LAYOUT: Layout = Layout::new(400, 16, 1 << 20);
const IDENTITY: Identity =
    Identity { cluster: ClusterId(1), node: NodeId(1), origin: Origin(0), layout: LAYOUT };
const DURATION: Duration = Duration::from_secs(6);
const ENTRIES_PER_RECORD: u64 = 100;
static ENTRY: [u8; 200] = [7; 200];

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let folder = tempfile::tempdir_in(arguments.next().ok_or("name a folder to write in")?)?;
    let rate: f64 = arguments.next().map_or(Ok(30_000.0), |text| text.parse())?;
    let options = Options { retain_bytes: Some(2 << 30), ..Options::default() };
    let disk = FileDisk::open(folder.path())?;
    write(&disk, Store::open(&disk, IDENTITY, options.clone(), 1, 0)?.0, rate)?;

    let began = Instant::now();
    let (mut store, _) = Store::open(&disk, IDENTITY, options, 2, 0)?;
    println!("start-up with {} MB: {:.0?}", store.report().used_bytes / 1_000_000, began.elapsed());
    replay(&disk, &mut store, "one cold shard", Selection::Only(vec![Shard(0)]))?;
    replay(&disk, &mut store, "one whole lane", Selection::All)
}

fn write(disk: &FileDisk, mut store: Store, rate: f64) -> Result<(), Box<dyn Error>> {
    let (finished, dones) = mpsc::channel();
    let (mut count, mut rounds, mut writes) = (0, Vec::new(), Vec::new());
    let (mut chunks, mut shipped) = (ChunksBuilder::default(), EpochVector::default());
    shipped[Origin(0)] = Epoch(u64::MAX);
    let began = Instant::now();
    std::thread::scope(|scope| {
        let [log, background] = [(); 2].map(|()| {
            let ((sender, jobs), finished) = (mpsc::channel::<Job>(), finished.clone());
            scope.spawn(move || {
                let mut scratch = Scratch::default();
                jobs.iter().try_for_each(|job| {
                    let began = Instant::now();
                    finished.send((job.run(disk, &mut scratch), began.elapsed()))
                })
            });
            sender
        });
        let mut maintained = began;
        while began.elapsed() < DURATION {
            let first = dones.recv_timeout(Duration::from_micros(200)).ok();
            let due = (began.elapsed().as_secs_f64() * rate) as u64;
            let due = if store.unsynced_bytes() < 32 << 20 { due.min(count + 64) } else { count };
            let records: Vec<_> = (count..due).map(|number| record(number, &mut chunks)).collect();
            count = due;

            let round = Instant::now();
            for (done, took) in first.into_iter().chain(dones.try_iter()) {
                writes.extend((done.queue() == JobQueue::Log).then_some(took));
                store.handle_done(done)?;
            }
            if store.wants_checkpoint() {
                store.checkpoint(LAYOUT.all_lanes().map(|lane| (lane, Bytes::from_static(&ENTRY))).collect());
            }
            for record in records {
                let (lane, committed) = (record.header().stream.lane, record.header().committed);
                assert!(store.stage(record));
                store.commit_next(lane, committed);
            }
            if maintained.elapsed() > Duration::from_millis(100) {
                maintained = round;
                store.maintain(began.elapsed().as_millis() as u64, &shipped);
                trim(&mut store);
            }
            let jobs: Vec<_> = std::iter::from_fn(|| store.poll_job()).collect();
            rounds.push(round.elapsed());
            for job in jobs {
                if job.queue() == JobQueue::Log { &log } else { &background }.send(job)?;
            }
        }
        Ok::<_, Box<dyn Error>>(())
    })?;
    let payload = (count * ENTRIES_PER_RECORD) as f64 * ENTRY.len() as f64;
    println!("payload: {:.0} MB/s", payload / 1e6 / DURATION.as_secs_f64());
    println!("disk bytes for each payload byte: {:.3}", store.report().written_bytes as f64 / payload);
    println!("time in the store: {:.1?} a record", rounds.iter().sum::<Duration>() / count as u32);
    for (name, mut times) in [("a round in the store", rounds), ("a write and its sync", writes)] {
        times.sort();
        let [median, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{name}: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
    Ok(())
}

/// Keeps about 2 GiB, as the lanes would.
fn trim(store: &mut Store) {
    let kept_records =
        (2 << 30) / (ENTRIES_PER_RECORD * ENTRY.len() as u64 * u64::from(LAYOUT.founding_lanes()));
    for stream in LAYOUT.all_lanes().map(|lane| Stream { lane, origin: Origin(0) }) {
        store.take_trim_scan(stream).inspect(|trim| store.apply_trim(stream, trim));
        let index = store.tip(stream).position.index.saturating_sub(kept_records);
        store.request_trim_scan(
            stream,
            sennit_storage::TrimLimit { stamp: Stamp::end_of(Epoch(index)), deps: None, gaps_through: 0 },
        );
    }
}

fn record(number: u64, chunks: &mut ChunksBuilder) -> Record {
    let (lane, index) = (
        Lane((number % u64::from(LAYOUT.founding_lanes())) as u16),
        number / u64::from(LAYOUT.founding_lanes()) + 1,
    );
    let mut clock = Stamp::new(Epoch(index), 0, lane, Origin(0));
    for shard in
        std::iter::repeat(lane).flat_map(|lane| LAYOUT.shards_of(lane)).take(ENTRIES_PER_RECORD as usize)
    {
        clock = clock.plus(1);
        chunks.add(shard, clock, None, Bytes::from_static(&ENTRY));
    }
    let stream_state = StreamState {
        position: Position { index, ..Position::default() },
        clock,
        newest_entry: Epoch(index),
        ..StreamState::default()
    };
    let stream = Stream { lane, origin: Origin(0) };
    Record::build(Header { stream, stream_state, committed: index - 1, ..Header::default() }, &[], chunks)
}

fn replay(
    disk: &FileDisk,
    store: &mut Store,
    name: &str,
    selection: Selection,
) -> Result<(), Box<dyn Error>> {
    let (stream, began, mut scratch) = (Stream::default(), Instant::now(), Scratch::default());
    let (mut through, mut bytes) = (store.trim(stream).through.position.index, 0);
    while through < store.tip(stream).position.index {
        let seek = Seek { from: through + 1, ..Seek::default() };
        store.find(Query {
            stream,
            seek,
            want: Want::Chunks(selection.clone()),
            max_bytes: 1 << 20,
            last_epoch: None,
        });
        let job = store.poll_job().ok_or("nothing is cached after a start-up")?;
        let Some((_, Answer::Page(page))) = store.handle_done(job.run(disk, &mut scratch))? else {
            return Err("a read failed".into());
        };
        through = page.through.position.index;
        bytes += page.fragments.iter().map(Bytes::len).sum::<usize>();
    }
    println!("replay of {name}: {:.1} MB in {:.0?}", bytes as f64 / 1e6, began.elapsed());
    Ok(())
}
