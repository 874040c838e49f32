//! Places in the region's order.

use sennit_wire::{EpochVector, Origin, PerOrigin, Stamp, StreamState};

use super::admissions::admitted;

pub fn keep_newer(newest: &mut StreamState, other: &StreamState) {
    if other.clock > newest.clock {
        *newest = *other;
    }
}

/// The place in the region's order just after a local record.
pub fn place_of(record: &StreamState, here: Origin) -> PerOrigin<Stamp> {
    let mut place = PerOrigin::default();
    skip_admitted(&mut place, &record.deps);
    place[here] = record.clock;
    place
}

/// Raises `start` past every remote entry that `deps` admit.
pub fn skip_admitted(start: &mut PerOrigin<Stamp>, deps: &EpochVector) {
    for (origin, _) in deps.iter() {
        start[origin] = start[origin].max(admitted(deps, origin));
    }
}
