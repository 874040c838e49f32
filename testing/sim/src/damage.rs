//! The family `damage`: a different byte goes bad on each replica, all at once.
//!
//! Each is in another entry's record, so every record stays whole on all replicas but one. The region must then give every
//! entry, and make each replica whole, with no help from an operator, a bucket or another region.
//!
//! See journal/548.

use fastrand::Rng;
use sennit::{Start, Until};
use sennit_storage::Disk;
use sennit_wire::{Lane, NodeId, Origin, Stream};

use crate::rng::{RngExt, ms};
use crate::{Death, Shape, Tally, World};

const EAST: Origin = Origin(0);
/// One shard's entries end with this, so that their chunks are compressed.
const PADDING: [u8; 600] = [b' '; 600];

const SHARDS: u32 = 4;

pub fn run(seed: u64, choices: &mut String, tally: &mut Tally) {
    let mut random = Rng::with_seed(seed);
    let mut shape = Shape::of(random.pick(&[&[3][..], &[3, 1], &[3, 1], &[3, 3]]), random.u16(1..=2), SHARDS);
    shape.storage.segment_bytes = random.pick(&[64 << 10, 256 << 10, 4 << 20]);
    shape.storage.compact_after = Some(ms(random.pick(&[300, 2000, 600_000])));
    shape.storage.cache_bytes = random.pick(&[0, 1 << 20]);
    *choices = shape.to_string();
    let mut world = World::new(shape, random.u64(..));
    world.allow_unfired_faults();
    world.await_health();
    world.isolate(EAST);

    let entries = append(&mut world, &mut random);
    world.run_for(ms(200) + random.up_to(ms(6000)));
    // Neighbours are likely to share a bundle or a block. A lane's very last record is a known limit.
    let reach = random.pick(&[3, 12, entries.len() / 2]);
    let first = random.usize(..entries.len() - reach - 2 * SHARDS as usize);
    let (nodes, victims) = (world.nodes_of(EAST), random.choose_multiple(first..first + reach, 3));
    for (&node, victim) in nodes.iter().zip(victims) {
        let place = spoil(&world, node, &entries[victim], &mut random);
        choices.push_str(&format!("\nn{node} has entry {victim} of {} damaged, at {place:?}", entries.len()));
        tally.add_evidence("bytes damaged", place.iter().len());
    }
    let count = random.pick(&[0, 1, 3, 3]);
    restart(&mut world, &random.choose_multiple(nodes.clone(), count));
    choices.push_str(&format!("\nand {count} restart"));

    judge_entries(&mut world, EAST, &entries);
    world.mend_all();
    world.outwait(|world| (!world.status().healthy || !is_whole(world)).then(|| world.status().to_string()));
    restart(&mut world, &nodes);
    for region in world.regions() {
        judge_entries(&mut world, region, &entries);
        tally.add_evidence("entries read after damage", entries.len());
    }
    tally.add_time(&world);
}

/// Each entry has a record of its own. It begins with random bytes, so that they can be found once they are compressed.
fn append(world: &mut World, random: &mut Rng) -> Vec<Vec<u8>> {
    let (process, longest) = (world.new_process(EAST), random.pick(&[40, 300, 3000]));
    let (session, pause) = (process.client().session(), ms(random.pick(&[5, 40])));
    let mut entries = Vec::new();
    for number in 0..random.u32(40..300) {
        let mut data = vec![0; random.usize(24..longest)];
        random.fill(&mut data);
        if number % SHARDS == 0 {
            data.extend(PADDING);
        }
        entries.push(data.clone());
        let session = session.clone();
        world
            .block_on(&process, async move { session.append(number % SHARDS, data).await })
            .expect("the region is serving");
        world.run_for(random.up_to(pause));
    }
    entries
}

/// Changes one byte in one of the node's copies of the data. Returns its file and offset.
fn spoil(world: &World, node: NodeId, data: &[u8], random: &mut Rng) -> Option<(String, usize)> {
    let (disk, mut copies) = (world.disk(node), Vec::new());
    let data = data.strip_suffix(&PADDING).unwrap_or(data);
    let within = random.usize(..data.len());
    for (name, length) in disk.list().expect("the disk has power") {
        let mut bytes = vec![0; length as usize];
        disk.read_at(&name, 0, &mut bytes).expect("the disk has power");
        copies.extend(memchr::memmem::find_iter(&bytes, data).map(|start| (name.clone(), start + within)));
    }
    let (name, offset) = random.choice(copies)?;
    let written = disk.write_at(&name, offset as u64, &[data[within] ^ random.u8(1..)]);
    written.and_then(|()| disk.sync(&name)).expect("the disk has power");
    Some((name, offset))
}

fn restart(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.kill(*node, Death::Crash));
    nodes.iter().for_each(|node| world.start(*node));
}

fn is_whole(world: &World) -> bool {
    let mut stores = world.all_nodes().filter_map(|node| Some(world.server(node)?.store()));
    let streams = || (0..world.cluster.lanes).map(|lane| Stream { lane: Lane(lane), origin: EAST });
    stores.all(|store| streams().all(|stream| store.holds(stream, 1..=store.tip(stream).position.index)))
}

fn judge_entries(world: &mut World, region: Origin, entries: &[Vec<u8>]) {
    let (process, count) = (world.new_process(region), entries.len());
    let session = process.client().session();
    let read = world.spawn(&process, async move {
        let mut reader = session.read(0..SHARDS, Start::Beginning, Until::Forever).await.expect("it waits");
        let mut found = Vec::new();
        while found.len() < count
            && let Some(entry) = reader.next().await
        {
            found.push(entry.expect("every entry is whole on two disks").data);
        }
        found
    });
    world.outwait(|world| {
        (!read.is_ready()).then(|| format!("region {region} cannot be read: {:?}", world.status().problems))
    });
    assert!(read.take().is_some_and(|found| found == entries), "region {region} gave other entries");
    world.kill_client(process.id);
}
