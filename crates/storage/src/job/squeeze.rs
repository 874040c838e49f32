//! Reads the first of a segment's records that are still in use, and bundles them.

use sennit_wire::{Record, bundle};

use crate::span::{Fault, Span};
use crate::{Disk, Scratch};

pub struct Squeeze {
    pub spans: Vec<Span>,
    /// It ends with the record that takes it to this size.
    pub max_bytes: u64,
}

impl Squeeze {
    pub fn run(&self, disk: &dyn Disk, scratch: &mut Scratch) -> Result<Vec<Record>, Fault> {
        let (mut squeezed, mut bytes) = (Vec::new(), 0);
        for span in &self.spans {
            if bytes >= self.max_bytes {
                break;
            }
            let spots = span.spots(disk)?;
            let spots = &spots[span.row(span.first)..=span.row(span.last)];
            let mut count = 0;
            while count < spots.len() && bytes < self.max_bytes {
                bytes += u64::from(spots[count].body_bytes);
                count += 1;
            }
            let mut records = Vec::new();
            span.read_records(disk, scratch, span.first, &spots[..count], |record| records.push(record))?;
            // A trim of the newest entries ends at the record that closes their epoch, and cannot split a bundle.
            let newest_entry = records.last().map(|last| last.summary().newest_entry);
            let (open, closed) =
                records.split_at(records.partition_point(|it| Some(it.summary().closed) < newest_entry));
            let (closing, rest) = closed.split_at(closed.len().min(1));
            squeezed.extend([open, closing, rest].into_iter().flat_map(bundle));
        }
        // A bundle whose middle was released is in two spans.
        squeezed.dedup();
        Ok(squeezed)
    }
}
