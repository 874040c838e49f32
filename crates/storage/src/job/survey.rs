//! Works out a stream's next trim from the indexes of the records that it would drop.

use sennit_wire::{Epoch, Header, Links, Stream};

use crate::span::{Fault, Span};
use crate::{Disk, Trim};

pub struct Survey {
    pub stream: Stream,
    /// The present trim.
    pub trim: Trim,
    /// What follows it. There is at least one.
    pub spans: Vec<Span>,
    /// Ends the trim inside the last span, at the first record that closes this epoch.
    pub closing: Option<Epoch>,
    /// The trim stays where it is if its last record would admit more than this.
    pub links: Option<Links>,
    pub has_gap: bool,
}

impl Survey {
    pub fn run(mut self, disk: &dyn Disk) -> Result<Trim, Fault> {
        let end = self.last_header(disk)?;
        if self.links.is_some_and(|links| !links.covers(&end.summary.links)) {
            return Ok(self.trim);
        }
        (self.trim.through, self.trim.holds) = (end.summary, Some(end.holds));
        for span in &self.spans {
            span.newest_stamps(disk, |shard, stamp| self.trim.account_for(shard, stamp))?;
        }
        if self.has_gap {
            self.trim.assume_the_worst();
        }
        Ok(self.trim)
    }

    fn last_header(&self, disk: &dyn Disk) -> Result<Header, Fault> {
        let span = self.spans.last().expect("a survey has a span");
        let spots = span.spots(disk)?;
        let header = |index| span.header(disk, index, spots[span.row(index)]);
        let (mut low, mut high) = (span.first, span.last);
        while let Some(epoch) = self.closing.filter(|_| low < high) {
            let middle = low.midpoint(high);
            if header(middle)?.summary.closed >= epoch {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        header(high)
    }
}
