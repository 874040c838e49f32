//! Reads all of a segment's records and bundles them, unless they turn out to take too much room.

use sennit_wire::{LARGE_RECORD_BYTES, Record, bundle};

use crate::format::item::HEADER_BYTES;
use crate::span::{Fault, Span};
use crate::{Disk, Scratch};

/// So many records are in memory at once, before they are bundled.
const STEP_RECORDS: usize = 1024;

pub struct Squeeze {
    pub number: u64,
    pub spans: Vec<Span>,
    pub most_bytes: u64,
}

impl Squeeze {
    /// All of the records, or none if they do not fit.
    pub fn run(&self, disk: &dyn Disk, scratch: &mut Scratch) -> Result<Vec<Record>, Fault> {
        let (mut squeezed, mut bytes) = (Vec::new(), 0);
        for span in &self.spans {
            let spots = span.spots(disk)?;
            let steps = spots[span.row(span.first)..=span.row(span.last)].chunks(STEP_RECORDS);
            for (spots, first) in steps.zip((span.first..).step_by(STEP_RECORDS)) {
                // Large records do not shrink, so there is no need to read them to know.
                let sizes = spots.iter().map(|spot| u64::from(spot.body_bytes));
                if bytes + sizes.filter(|size| *size >= LARGE_RECORD_BYTES as u64).sum::<u64>()
                    > self.most_bytes
                {
                    return Ok(Vec::new());
                }
                let mut records = Vec::new();
                span.read_records(disk, scratch, first, spots, |record| records.push(record))?;
                let bundled = bundle(&records);
                bytes +=
                    bundled.iter().map(|record| (HEADER_BYTES + record.bytes().len()) as u64).sum::<u64>();
                if bytes > self.most_bytes {
                    return Ok(Vec::new());
                }
                squeezed.extend(bundled);
            }
        }
        Ok(squeezed)
    }
}
