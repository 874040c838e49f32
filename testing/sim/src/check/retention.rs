//! Retention never drops an entry that some living region has yet to admit.

use std::collections::BTreeSet;

use sennit_wire::{Epoch, NodeId, Origin, Stream, StreamState};

use super::Admissions;

pub fn judge(
    node: NodeId,
    home: Origin,
    stream: Stream,
    trimmed: &StreamState,
    living: &BTreeSet<Origin>,
    admissions: &Admissions,
) {
    // Of a destroyed region, the others are owed only what this node's region has admitted.
    let owed = if living.contains(&stream.origin) {
        Epoch(u64::MAX)
    } else {
        admissions.admitted_by(home)[stream.origin]
    };
    for &region in living.iter().filter(|region| **region != stream.origin) {
        let (dropped, admitted) =
            (trimmed.newest_entry.min(owed), admissions.admitted_by(region)[stream.origin]);
        assert!(
            dropped <= admitted,
            "T7: entries were trimmed before they were shipped: n{node} dropped epoch {dropped} of {stream:?}, \
             and region {region} has admitted {admitted}"
        );
    }
}
