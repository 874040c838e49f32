//! Tells the disk what a reader will want next, so that it works while earlier pages are sent.

use sennit_wire::Selection;

use crate::Disk;
use crate::span::{Fault, Span};

/// However large the records turn out to be, one job asks for about this much at most.
const MAX_WARM_BYTES: u64 = 4 << 20;

#[derive(Debug)]
pub struct Warm {
    pub spans: Vec<Span>,
    pub selection: Selection,
}

impl Warm {
    /// Damage is left for the read itself to find and report.
    pub fn run(&self, disk: &dyn Disk) {
        let mut bytes = 0;
        for span in &self.spans {
            let name = span.segment.log_name();
            for (offset, length) in self.stretches(disk, span).unwrap_or_default() {
                disk.prefetch(&name, offset, length);
                bytes += length;
                if bytes >= MAX_WARM_BYTES {
                    return;
                }
            }
        }
    }

    /// The offset and length of everything in the span that a read will touch.
    fn stretches(&self, disk: &dyn Disk, span: &Span) -> Result<Vec<(u64, u64)>, Fault> {
        Ok(match &self.selection {
            Selection::All => {
                let spots = &span.spots(disk)?[span.row(span.first)..=span.row(span.last)];
                spots.iter().map(|spot| (spot.offset, spot.end() - spot.offset)).collect()
            }
            selection => {
                let runs = span.postings(disk, span.first..=span.last, |shard| selection.contains(shard))?;
                runs.iter().map(|run| (run.offset, run.length.into())).collect()
            }
        })
    }
}
