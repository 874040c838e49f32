//! Retention never drops an entry that some living region has yet to admit.

use std::collections::BTreeSet;

use sennit_wire::{NodeId, Origin, Stream, Summary};

use super::Admissions;

pub fn judge(
    node: NodeId,
    stream: Stream,
    trimmed: &Summary,
    living: &BTreeSet<Origin>,
    admissions: &Admissions,
) {
    for &region in living.iter().filter(|region| **region != stream.origin) {
        let (dropped, admitted) = (trimmed.newest_entry, admissions.admitted_by(region)[stream.origin]);
        assert!(
            dropped <= admitted,
            "entries were trimmed before they were shipped: n{node} dropped epoch {dropped} of {stream:?}, \
             and region {region} has admitted {admitted}"
        );
    }
}
