//! Hostile records in the topics that the SDK reads for itself, and hostile keys and headers in any topic.
//!
//! A token can append whatever it likes to its own topics. A node or an operator's command then reads that with the SDK,
//! which must answer, within its limit of memory, and trim nothing of another topic. Each case runs in the simulator.

use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sennit::json::{EntryJson, SnapshotJson};
use sennit::{AsEntry, Bookmark, COMMIT_HEADER, Client, Entry, NewEntry, RichEntry, Start, Topic, Until};
use sennit_sim::{Process, Shape, World};
use sennit_wire::{Origin, Shard, ShardSet, Wire};

use crate::{Samples, Tally, Target, mutate};

pub const TARGETS: &[Target] = &[
    Target { name: "group", share: 1, run: attack_group },
    Target { name: "snapshot", share: 1, run: attack_snapshot },
    Target { name: "metadata", share: 1, run: attack_metadata },
];

/// For the simulated region and all of its clients.
const LIMIT_BYTES: usize = 64 << 20;

const ROUNDS: usize = 8;
const RECORDS_PER_ROUND: usize = 40;

/// Far more than the client's timeout, for each of an operation's steps.
const PATIENCE: Duration = Duration::from_secs(30);

/// A region with two topics. The hostile token has `clicks`, with a group and a snapshot, and nothing of `payments`.
struct Tenant {
    world: World,
    process: Process,
    /// True bookmarks of each topic, to be mutated.
    bookmarks: Vec<Bookmark>,
}

impl Tenant {
    fn start() -> Self {
        let mut shape = Shape::plain(1);
        shape.client.timeout = Duration::from_millis(500);
        let mut world = World::healthy(shape);
        let process = world.new_process(Origin(0));
        let mut tenant = Self { world, process, bookmarks: Vec::new() };
        tenant.bookmarks = tenant.run(async |client| {
            let (session, mut bookmarks) = (client.session(), Vec::new());
            for name in ["clicks", "payments"] {
                let topic = client.create_topic(name, 4).await.unwrap();
                let mut pieces = Vec::new();
                for shard in topic.shards() {
                    session.append(shard, "entry").await.unwrap();
                    pieces.push(read(&client, shard).await.1);
                }
                bookmarks.extend([read(&client, &topic).await.1, Bookmark::join(&pieces).unwrap()]);
            }
            session.save_snapshot("mine", &bookmarks[0], "state").await.unwrap();
            let mut member =
                session.join_group("mine", &clicks(&client).await, Default::default()).await.unwrap();
            member.next().await.unwrap().unwrap();
            member.commit().await.unwrap();
            member.leave().await;
            for name in ["_group.mine", "_snapshot.mine"] {
                bookmarks.push(read(&client, first_shard(&client, name).await).await.1);
            }
            bookmarks
        });
        tenant
    }

    /// Fails if the task does not end.
    fn run<T: 'static>(&mut self, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let client = self.process.client();
        let output = self.world.spawn(&self.process, async move { task(client).await });
        assert!(self.world.run_at_most(PATIENCE, |_| output.is_ready()), "an operation never ended");
        output.take().expect("it is ready")
    }

    /// Mostly one that still decodes, so that it gets further than the decoder.
    fn forge_bookmark(&self, like: usize, random: &mut Rng) -> Bytes {
        let like = if random.u8(..6) == 0 { random.usize(..self.bookmarks.len()) } else { like };
        let (true_bytes, other) = (self.bookmarks[like].to_bytes(), self.bookmarks[1].to_bytes());
        let attempts = random.usize(..20);
        let mut mutants = (0..attempts).map(|_| Bytes::from(mutate::raw(&true_bytes, &other, random)));
        mutants.find(|mutant| Bookmark::from_bytes(mutant.clone()).is_ok()).unwrap_or(true_bytes)
    }

    fn append(&mut self, topic: &'static str, shard: u32, entries: Vec<NewEntry<Bytes>>) {
        self.run(async move |client| {
            let shard = client.topic(topic).await.unwrap().shard(shard).unwrap();
            for entry in entries {
                client.session().append(shard, Unchecked(entry)).await.ok();
            }
        });
    }

    fn assert_payments_are_whole(&mut self) {
        self.world.run_for(Duration::from_secs(2));
        self.run(async |client| {
            assert_eq!(read(&client, &client.topic("payments").await.unwrap()).await.0.len(), 4)
        });
    }
}

/// An entry from a client that does not refuse reserved headers.
struct Unchecked(NewEntry<Bytes>);

impl AsEntry for Unchecked {
    fn data(&self) -> &[u8] {
        &self.0.data
    }

    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        let headers = self.0.metadata.headers.iter();
        let headers = Vec::from_iter(headers.map(|(name, value)| (name.as_bytes(), Some(value.as_bytes()))));
        (!headers.is_empty()).then(|| RichEntry { data: Some(self.data()), headers, ..RichEntry::default() })
    }

    fn has_own_header(&self) -> bool {
        true
    }
}

/// Where these are in [`Tenant::bookmarks`].
const CLICKS: usize = 0;
const GROUP_LOG: usize = 4;
const SNAPSHOT_INDEX: usize = 5;

async fn clicks(client: &Client) -> Topic {
    client.topic("clicks").await.unwrap()
}

async fn first_shard(client: &Client, topic: &str) -> Shard {
    client.topic(topic).await.unwrap().id().shard(0)
}

async fn read(client: &Client, shards: impl Into<ShardSet>) -> (Vec<Entry>, Bookmark) {
    let mut reader = client.session().read([shards], Start::Beginning, Until::End).await.unwrap();
    let mut entries = Vec::new();
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap());
    }
    (entries, reader.bookmark())
}

/// Zero most of the time, so that the record is of the present generation or region.
fn seldom_extreme(random: &mut Rng) -> u64 {
    if random.u8(..40) == 0 { mutate::number(random) } else { 0 }
}

fn sometimes_mutated(bytes: Bytes, random: &mut Rng) -> NewEntry<Bytes> {
    NewEntry::new(if random.u8(..3) == 0 { mutate::raw(&bytes, &bytes, random).into() } else { bytes })
}

/// A heartbeat, a plan, a deletion or a commit, spelled out field by field.
fn forge_group_record(tenant: &Tenant, random: &mut Rng) -> NewEntry<Bytes> {
    let (member, generation) = (mutate::number(random), seldom_extreme(random));
    let (places, as_of) = (tenant.forge_bookmark(CLICKS, random), tenant.forge_bookmark(GROUP_LOG, random));
    let bytes = match random.u8(..8) {
        0 => (0u64, member).to_bytes(),
        1 => ((2u64, generation), as_of).to_bytes(),
        2 | 3 => {
            let place = crate::decoders::seal("b1", &places);
            return NewEntry::new(Bytes::new())
                .header(COMMIT_HEADER, format!("{member:x} {generation} {place}"));
        }
        _ => {
            let first = tenant.bookmarks[CLICKS].shards[0].0.0;
            let crowd = [0, 1, 1, 1, 2, 2, 2048, 5000][random.usize(..8)];
            let owner = |number: u64| {
                let (from, more) = (first + number, if crowd < 3 { seldom_extreme(random) } else { 0 });
                let from = if random.u8(..8) == 0 && crowd < 3 { mutate::number(random) } else { from };
                (
                    member.wrapping_add(number),
                    Vec::from_iter((number < 1024).then_some((from, from.wrapping_add(more)))),
                )
            };
            let owners: Vec<_> = (0..crowd).map(owner).collect();
            let topic = if random.u8(..20) == 0 { "payments" } else { "clicks" }.to_string();
            (((1u64, member), (generation, topic)), (owners, (places, as_of))).to_bytes()
        }
    };
    sometimes_mutated(bytes, random)
}

fn attack_group(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    tally.measure(LIMIT_BYTES, |tally| {
        let mut tenant = Tenant::start();
        for _ in 0..ROUNDS {
            // A member that is at work reads each record as it comes. It may rightly fail, or wait for ever.
            let worker = tenant.world.new_process(Origin(0));
            let client = worker.client();
            tenant.world.spawn(&worker, async move {
                let mut member =
                    client.session().join_group("mine", &clicks(&client).await, Default::default()).await?;
                while member.next().await.transpose()?.is_some() {
                    member.commit().await?;
                }
                Ok::<_, sennit::GroupError>(())
            });
            for _ in 0..RECORDS_PER_ROUND / 4 {
                let records = (0..4).map(|_| forge_group_record(&tenant, random)).collect();
                tenant.append("_group.mine", 0, records);
                tenant.append("clicks", random.u32(..4), vec![NewEntry::new(Bytes::new())]);
                let described =
                    tenant.run(async |client| client.describe_group("mine").await.map(|it| it.to_string()));
                (0..4).for_each(|_| tally.count(described.is_ok()));
            }
            tenant.world.run_for(Duration::from_millis(random.u64(..4000)));
            tenant.world.kill_client(worker.id);
            tenant.run(async |client| {
                black_box((client.groups().await.is_ok(), client.delete_group("mine").await.is_ok()))
            });
        }
        // The tenant's group must not keep another from trimming behind a snapshot.
        tenant.run(async |client| {
            let topic = client.create_topic("ledger", 1).await.unwrap();
            client.session().save_snapshot("ledger", &read(&client, &topic).await.1, "").await.unwrap();
            client.session().trim_behind_snapshot("ledger", [&topic]).await.unwrap();
        });
    });
}

/// An index of manifests and floors, spelled out field by field. `writer` is that of the forged chunks.
fn forge_index_record(tenant: &Tenant, writer: u64, random: &mut Rng) -> NewEntry<Bytes> {
    let count = |random: &mut Rng| [0, 1, 1, 1, 2, 17][random.usize(..6)];
    let manifests: Vec<_> = (0..count(random))
        .map(|_| {
            let recent = tenant.bookmarks[SNAPSHOT_INDEX].delivered[Origin(0)];
            let stamp = recent.plus(random.u64(..50)).wide()
                ^ u128::from(seldom_extreme(random)) << random.u32(..=64);
            let (bytes, time_ms) = (mutate::number(random), mutate::number(random));
            let sha256 = Bytes::from(vec![7; if random.u8(..8) == 0 { random.usize(..100) } else { 32 }]);
            let stamp = sennit::Stamp::from_wide(stamp);
            ((stamp, (writer, bytes)), (sha256, (time_ms, tenant.forge_bookmark(CLICKS, random))))
        })
        .collect();
    let floors: Vec<_> = (0..count(random))
        .map(|_| (Origin(seldom_extreme(random) as u8), tenant.forge_bookmark(CLICKS, random)))
        .collect();
    sometimes_mutated((tenant.forge_bookmark(SNAPSHOT_INDEX, random), (manifests, floors)).to_bytes(), random)
}

/// One forged floor can leave a name with no snapshot for good, so each round has a new region.
fn attack_snapshot(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    (0..ROUNDS).for_each(|_| forge_snapshots(random, tally));
}

fn forge_snapshots(random: &mut Rng, tally: &mut Tally) {
    tally.measure(LIMIT_BYTES, |tally| {
        let (mut tenant, writer) = (Tenant::start(), random.u64(..));
        for _ in 0..5 {
            let chunk = sometimes_mutated([&writer.to_le_bytes()[..], b"state"].concat().into(), random);
            tenant.append("_snapshot.mine", 1, vec![chunk]);
            tenant.append("_snapshot.mine", 0, vec![forge_index_record(&tenant, writer, random)]);
            let is_found = tenant.run(async |client| {
                let session = client.session();
                black_box(session.trim_behind_snapshot("mine", [&clicks(&client).await]).await.is_ok());
                let Ok(Some(loading)) = session.load_snapshot("mine").await else { return false };
                black_box(SnapshotJson::new(&client, loading.snapshot()));
                black_box(session.save_snapshot("mine", &loading.snapshot().bookmark, "state").await.is_ok());
                black_box(loading.read_to_end().await.is_ok());
                true
            });
            tally.count(is_found);
        }
        tenant.assert_payments_are_whole();
    });
}

/// Payloads that no SDK would make. Each must come back, and be fit to print.
fn attack_metadata(_: &Samples, random: &mut Rng, tally: &mut Tally) {
    tally.measure(LIMIT_BYTES, |tally| {
        let mut tenant = Tenant::start();
        let shard = tenant.run(async |client| first_shard(&client, "clicks").await);
        let entry = NewEntry::new("data").key("account-17").header("trace", "4bf92f35").header("é", "");
        let payload = sennit::Addressed::new([shard], &entry).expect("it is within the limits").payload;
        let mut mutants: Vec<_> = (0..2000).map(|_| mutate::raw(&payload, &payload, random)).collect();
        let (count, writer) = (mutants.len(), tenant.world.new_client(Origin(0)));
        tenant.world.run_program(writer, move |client, now, _| {
            for mutant in mutants.drain(..) {
                client.submit(now, &client.session(), shard, &mutant).expect("there is room");
            }
        });
        tenant.world.run_for(Duration::from_secs(1));
        let has_keys = tenant.run(async move |client| {
            let describe = |entry: &Entry| black_box(EntryJson::new(&client, entry)).key.is_some();
            read(&client, shard).await.0.iter().skip(1).map(describe).collect::<Vec<_>>()
        });
        assert_eq!(has_keys.len(), count);
        has_keys.into_iter().for_each(|has_key| tally.count(has_key));
    });
}
