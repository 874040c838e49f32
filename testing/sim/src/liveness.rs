//! What is demanded once the faults are over: health, new appends, all entries everywhere, and
//! then rest.

use std::time::Duration;

use sennit::{ReadError, Start, Until};
use sennit_wire::{Origin, Stream};

use crate::check::{archives, health, holdings, kept, starts};
use crate::faults::Faults;
use crate::rng::ms;
use crate::{AppendId, ReaderId, SessionId, World};

/// A probe may meet the last effects of a fault, or a lane that has forgotten its writer.
const TRIES: u32 = 8;
const RETRY_AFTER: Duration = ms(1100);

/// `rest` is how long the cluster must at last go without writing.
pub fn demand(world: &mut World, faults: &Faults, rest: Duration) {
    converge(world, faults);
    let mut unstarted = world.live_readers();
    unstarted
        .retain(|reader| world.reading(*reader).from_oldest && world.reading(*reader).delivered.is_empty());
    let probes = probe(world, faults);
    converge(world, faults);
    // An append whose outcome was unknown may be committed during this wait, and then must be shipped too.
    world.outwait(|world| {
        attend(world, faults);
        straggler(world, &probes, &unstarted).or_else(|| health::obstacle(world))
    });
    world.declare_settled();
    read_everything(world, faults);
    demand_rest(world, faults, rest);
    read_from_the_beginning(world, faults);
    demand_merges(world, faults);
}

/// A merge may wait for room, but only until there is some.
fn demand_merges(world: &mut World, faults: &Faults) {
    if holdings::untidy_stream(world, false).is_none() {
        return;
    }
    trace!("lifting the quotas");
    if world.shape.storage.max_bytes.take().is_some() {
        for region in world.regions() {
            world.declare_troubled(region);
            for node in world.nodes_of(region) {
                world.crash(node);
                converge(world, faults);
            }
        }
    }
    world.outwait(|world| {
        attend(world, faults);
        holdings::untidy_stream(world, false)
    });
}

/// An operator and a supervisor stand by: a failing sync may still be lying in wait.
pub fn attend(world: &mut World, faults: &Faults) {
    world.all_nodes().for_each(|node| world.start(node));
    world.repeat_founding();
    faults.repeat_orders(world);
}

fn converge(world: &mut World, faults: &Faults) {
    world.outwait(|world| {
        attend(world, faults);
        health::obstacle(world).or_else(|| kept::obstacle(world)).or_else(|| world.unfinished_operation())
    });
}

/// Every client that lived through the faults must be able to append to every lane, if it has the
/// address of any node that did.
fn probe(world: &mut World, faults: &Faults) -> Vec<(u32, AppendId)> {
    trace!("probing");
    let clients: Vec<_> = world
        .regions()
        .into_iter()
        .flat_map(|region| world.clients_of(region))
        .filter(|client| world.knows_a_node(*client))
        .collect();
    let mut wanted: Vec<(SessionId, u32)> = Vec::new();
    for client in clients {
        let session = world.new_session_on(client);
        wanted.extend(
            (0..world.cluster.shards.min(world.layout().data_lane_count() as u32))
                .map(|shard| (session, shard)),
        );
    }
    let mut probes = Vec::new();
    for tries in 1.. {
        let sent: Vec<_> = wanted
            .drain(..)
            .map(|(session, shard)| (session, shard, world.append(session, &[shard])))
            .collect();
        converge(world, faults);
        for (session, shard, append) in sent {
            match world.await_append(append) {
                Ok(_) => probes.push((shard, append)),
                Err(_) if tries < TRIES => wanted.push((session, shard)),
                Err(error) => {
                    panic!("a healthy cluster takes no appends: {append:?} of {session:?}: {error}")
                }
            }
        }
        if wanted.is_empty() {
            break;
        }
        world.run_for(RETRY_AFTER);
    }
    probes
}

/// A reader that was following through the faults, and has yet to get a probe.
fn straggler(world: &World, probes: &[(u32, AppendId)], unstarted: &[ReaderId]) -> Option<String> {
    world.live_readers().into_iter().find_map(|reader| {
        let reading = world.reading(reader);
        // One that starts from the oldest entry may find that retention got there first.
        let is_owed = |shard: &u32| {
            reading.shards.contains(shard)
                && !(world.shape.may_trim() && reading.from_oldest && reading.delivered.is_empty())
        };
        let was_too_late = |shard, probe| {
            unstarted.contains(&reader)
                && !reading.delivered.iter().any(|earlier| precedes(world, *earlier, probe))
                && is_trimmed(world, world.home_of(reading.session), shard, probe)
        };
        // Where a clock was set back, a probe may be before a reader's time.
        let is_too_early = |probe| starts::before_start(world, reading.root).contains(probe);
        let (_, missed) = probes.iter().find(|(shard, probe)| {
            is_owed(shard)
                && !reading.delivered.contains(probe)
                && !was_too_late(*shard, *probe)
                && !is_too_early(probe)
        })?;
        Some(format!("a follower is stuck: {reader:?} lacks {missed:?}"))
    })
}

fn precedes(world: &World, one: AppendId, other: AppendId) -> bool {
    let stamp = |append| world.acknowledged_stamp(append);
    stamp(one).zip(stamp(other)).is_some_and(|(one, other)| one.origin() == other.origin() && one < other)
}

fn is_trimmed(world: &World, region: Origin, shard: u32, probe: AppendId) -> bool {
    let Some(Ok(stamp)) = world.result(probe) else { return false };
    let stream = Stream { lane: stamp.lane(), origin: stamp.origin() };
    let mut servers = world.nodes_of(region).into_iter().filter_map(|node| world.server(node));
    servers.any(|it| {
        it.store().trim(stream).through.clock.max(it.store().cutoffs(stream).of(shard.into())) >= stamp
    })
}

fn read_everything(world: &mut World, faults: &Faults) {
    let shards: Vec<_> = (0..world.cluster.shards).collect();
    let mut sessions: Vec<_> = world.regions().into_iter().map(|region| world.new_session(region)).collect();
    for tries in 1.. {
        let readers: Vec<_> =
            sessions.drain(..).map(|it| world.read(it, &shards, Start::Oldest, Until::End)).collect();
        converge(world, faults);
        for (reader, reading) in readers.into_iter().map(|reader| (reader, world.reading(reader))) {
            match reading.ending.as_ref().expect("every operation is finished") {
                Ok(()) => kept::judge_read(world, reader),
                Err(ReadError::Trimmed { .. } | ReadError::Unavailable(_) | ReadError::EndUnknown(_))
                    if tries < TRIES =>
                {
                    sessions.push(reading.session)
                }
                Err(error) => panic!("a healthy cluster cannot be read: {:?}: {error}", reading.session),
            }
        }
        if sessions.is_empty() {
            break;
        }
        // Retention may be overtaking a slow reader, and needs time to finish.
        world.run_for(RETRY_AFTER);
    }
}

/// Each shard is read alone, since one that has lost nothing must be read whole whatever the others have lost.
fn read_from_the_beginning(world: &mut World, faults: &Faults) {
    let mut readers = Vec::new();
    for region in world.regions().into_iter().filter(|_| world.shape.may_trim()).collect::<Vec<_>>() {
        let (session, shards) = (world.new_session(region), 0..world.cluster.shards);
        readers.extend(shards.map(|shard| world.read(session, &[shard], Start::Beginning, Until::End)));
    }
    converge(world, faults);
    for reader in readers.into_iter().filter(|reader| world.reading(*reader).ending == Some(Ok(()))) {
        kept::judge_read(world, reader);
    }
}

fn demand_rest(world: &mut World, faults: &Faults, rest: Duration) {
    trace!("awaiting rest");
    let nodes: Vec<_> = world.regions().into_iter().flat_map(|region| world.nodes_of(region)).collect();
    let written =
        |world: &World| nodes.iter().map(|node| world.node(*node).written_bytes).collect::<Vec<_>>();
    let (mut before, mut since, mut writer) = (written(world), world.now(), None);
    world.outwait(|world| {
        attend(world, faults);
        let now = written(world);
        if now != before {
            writer =
                now.iter().zip(&before).position(|(now, before)| now != before).map(|place| nodes[place]);
            (before, since) = (now, world.now());
        }
        match world.now() - since < rest {
            true => Some(format!("an idle cluster keeps writing: node {writer:?}")),
            false => health::obstacle(world)
                .or_else(|| holdings::untidy_stream(world, true))
                .or_else(|| archives::obstacle(world))
                .or_else(|| {
                    world.status().problems.first().map(|problem| format!("status is not healthy: {problem}"))
                }),
        }
    });
}
