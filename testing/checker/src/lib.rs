//! What clients sent and got, and a checker that judges it against Sennit's promises.
//!
//! The checker knows nothing of servers. Stamps are opaque to it, and it derives causality from the
//! history alone. `docs/CHECKER.md` gives the rules for recorders, and
//! `docs/reference/formats.md` the file format and every check.
//!
//! ```
//! use sennit_checker::{Checker, Event, Header, Outcome, Stamp};
//!
//! let mut checker = Checker::new(Header::new(["east", "far"]));
//! let (id, session, client, region, digest) = (1, 7, 1, 0, 9);
//! let (shards, keyed, writer) = ([3].into_iter().collect(), false, None);
//! let begun = Event::AppendBegun { id, session, client, region, shards, digest, keyed, writer };
//! checker.record(1_000, &begun);
//! checker.record(2_000, &Event::AppendEnded { id, session, outcome: Outcome::Acknowledged(Stamp(41)) });
//! let report = checker.finish();
//! assert!(report.is_clean(), "{report}");
//! ```

mod check;
mod event;
mod file;
mod header;
mod ledger;
pub mod marks;
mod report;

pub use check::{Checker, check};
pub use event::{Ending, Event, Guard, Outcome, Region, Shards, Stamp, Start, Tag, Time, Until, Writer};
pub use file::{FileError, HistoryReader, HistoryWriter, check_file};
pub use header::{Bounds, Header, Retention};
pub use report::{Evidence, Promise, Report, Violation};
