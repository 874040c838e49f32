//! What clients send. An append's payload is its name, so that its entries can be recognised.

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Guard, Key, Lane, Read, ReadId, Request, Seek, Selection, Sequence, Shard, Stamp,
    Stream, Tag, Tagging, WriterId, put_batch_entry,
};

pub const WRITER: WriterId = WriterId { key: 0, incarnation: 0 };

pub fn payload(AppendId { writer, sequence, serial }: AppendId) -> Bytes {
    format!("{}.{} {sequence:?} {serial}", writer.key, writer.incarnation).into()
}

/// One entry for the lane's first shard. Each lane has a writer of its own.
pub fn batch(lane: u16, serial: u64) -> Append {
    let id =
        AppendId { writer: WriterId { key: lane.into(), ..WRITER }, sequence: Sequence::Batches, serial };
    let mut batch = Vec::new();
    put_batch_entry(&mut batch, Shard(lane.into()), &payload(id));
    Append {
        lane: Lane(lane),
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body: Body::Batch(batch.into()),
    }
}

/// An entry for `shards`. The writer's key is the place among them of the one whose lane decides.
pub fn atomic(writer: WriterId, serial: u64, shards: &[u32]) -> Append {
    let id = AppendId { writer, sequence: Sequence::Atomics, serial };
    let lane = Lane(shards.get(writer.key as usize).map_or(0, |shard| *shard as u16));
    let body = Body::Atomic {
        shards: shards.iter().map(Shard::from).collect(),
        key: None,
        tagging: None,
        data: payload(id),
    };
    Append {
        lane,
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body,
    }
}

/// An entry from a writer of its own, under the one key that all of these share. Lane 0 remembers it.
pub fn keyed(writer: u64, shards: &[u32], data: &'static str) -> Append {
    let id = AppendId { writer: WriterId { key: writer, ..WRITER }, sequence: Sequence::Atomics, serial: 0 };
    let key = Some(Key { hash: (0, 0), since: Stamp::ZERO, is_undated: false });
    let body = Body::Atomic {
        shards: shards.iter().map(Shard::from).collect(),
        key,
        tagging: None,
        data: data.into(),
    };
    Append {
        lane: Lane(0),
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body,
    }
}

/// A conditional append from a writer of its own, in a region of so many lanes. A tag is a shard and a
/// letter, and each guard is from the beginning.
pub fn conditional(
    lanes: u16,
    writer: u64,
    shards: &[u32],
    tags: &[(u32, char)],
    guards: &[(u32, char)],
) -> Append {
    let tag = |&(shard, name): &(u32, char)| Tag { shard: Shard::from(shard), hash: name.into() };
    let guards = guards.iter().map(|it| Guard { tag: tag(it), since: Stamp::ZERO }).collect();
    let tagging = Box::new(Tagging { tags: tags.iter().map(tag).collect(), guards });
    let id = AppendId { writer: WriterId { key: writer, ..WRITER }, sequence: Sequence::Atomics, serial: 0 };
    let shards: sennit_wire::Shards = shards.iter().map(Shard::from).collect();
    let layout = crate::tests::process::cluster(1, lanes).layout();
    let lane = layout.coordinator(id.writer, None, Some(&tagging), &shards);
    let body = Body::Atomic { shards, key: None, tagging: Some(tagging), data: payload(id) };
    Append {
        lane,
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body,
    }
}

/// The same append with each of its guards from `stamp`.
pub fn since(stamp: Stamp, mut append: Append) -> Append {
    if let Body::Atomic { tagging: Some(tagging), .. } = &mut append.body {
        tagging.guards.iter_mut().for_each(|guard| guard.since = stamp);
    }
    Append { after: stamp, ..append }
}

/// The same append under the key that [`keyed`] uses, so that lane 0 decides it.
pub fn under_key(mut append: Append) -> Append {
    if let Body::Atomic { key, .. } = &mut append.body {
        *key = Some(Key { hash: (0, 0), since: Stamp::ZERO, is_undated: false });
    }
    Append { lane: Lane(0), ..append }
}

pub fn shards_of(append: &Append) -> Vec<Shard> {
    match &append.body {
        Body::Batch(_) | Body::Run(..) | Body::Keyed(..) | Body::Claim(..) => {
            vec![Shard(append.lane.0.into())]
        }
        Body::Atomic { shards, .. } => shards.to_vec(),
    }
}

/// Asks for the lane's whole history at once.
pub fn read(lane: u16, selection: Selection) -> Request {
    let (id, stream) = (ReadId { cursor: 1, serial: 1 }, Stream { lane: Lane(lane), ..Stream::default() });
    Request::Read(Box::new(Read {
        id,
        stream,
        selection,
        seek: Seek::default(),
        seen: Default::default(),
        need: Stamp::ZERO,
        max_bytes: 1 << 20,
        window_bytes: 0,
        until: Stamp::MAX,
        is_tailing: false,
        keys: sennit_wire::KeyFilter::NONE,
    }))
}
