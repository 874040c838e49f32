//! A way in for the fuzzer, to the decoders of what a server keeps inside records and checkpoints.
//! Each of its functions decodes, uses what it got, and returns whether the bytes were well formed.

use std::hint::black_box;

use bytes::Bytes;
use sennit_storage::RecoveredLane;
use sennit_wire::{Cluster, Decoder, Record, RegionSettings, Routes, STORE_FORMAT, Schema, Split, Wire};

use crate::config::Tuning;
use crate::keep::archive::LaneManifest;
use crate::messages::AtomicMessage;
use crate::state::{Change, HardState, LaneState};

pub fn state(bytes: &Bytes) -> bool {
    LaneState::from_versioned_bytes(bytes.clone())
        .map(|state| {
            black_box((
                state.to_versioned_bytes(STORE_FORMAT),
                state.agreements.into_open().open_reservations().count(),
            ))
        })
        .is_ok()
}

pub fn changes(bytes: &Bytes) -> bool {
    let (mut state, mut input) = (LaneState::default(), Decoder::new(bytes.clone()));
    let tuning = Tuning { remembered: 2, ..Tuning::default() };
    while input.remaining() > 0 {
        match Change::decode(&mut input) {
            Ok(Change::Agreements(batch)) if batch.changes().all(|change| change.is_ok()) => {}
            Ok(Change::Agreements(_)) | Err(_) => return false,
            Ok(change) => state.apply(change, &tuning),
        }
    }
    true
}

/// For a simulator's fault model: whether a disk gives back every idempotency key that its lane's state names.
pub fn has_all_keys(recovered: &RecoveredLane) -> bool {
    let mut state =
        recovered.state.clone().and_then(|it| LaneState::from_versioned_bytes(it).ok()).unwrap_or_default();
    recovered.records.iter().all(|record| state.apply_record(record, &Tuning::default()).is_ok())
        && state.keys.missing_runs().all(|name| recovered.attachments.contains_key(&name.0))
}

/// For a simulator's checks: the region's settings, if the record changes them.
pub fn settings_in(record: &Record) -> Option<RegionSettings> {
    let settings = |change| if let Change::Settings(settings) = change { Some(*settings) } else { None };
    Change::all_in(record).flatten().filter_map(settings).last()
}

/// For a simulator's checks: the splits that the record logs.
pub fn splits_in(record: &Record) -> impl Iterator<Item = Split> {
    Change::all_in(record)
        .flatten()
        .filter_map(|it| if let Change::Split(split) = it { Some(split) } else { None })
}

pub fn map(bytes: &Bytes, cluster: &Cluster) -> bool {
    black_box(routes(bytes, cluster)).is_some()
}

/// For a simulator's fault model: where the map on a disk has the lanes.
pub fn routes(hard_state: &Bytes, cluster: &Cluster) -> Option<Routes> {
    Some(HardState::from_versioned_bytes(hard_state.clone()).ok()?.map.routes(cluster))
}

/// Lists what a server keeps on disk, for the test that holds a released format still.
pub fn describe(schema: &mut Schema) {
    LaneState::describe(schema);
    HardState::describe(schema);
    LaneManifest::describe(schema);
}

/// The same for what is encoded with no label, and so can never gain a field.
pub fn describe_unversioned(schema: &mut Schema) {
    Change::describe(schema);
    AtomicMessage::describe(schema);
}
