//! Getting committed records to a replica that lacks them.
//!
//! Committed records never change, so copying them needs no agreement, and one mechanism serves
//! every purpose: shipping between regions, relaying round a cut, filling in a learner's history
//! and replacing what a disk damaged.
//!
//! ```text
//! receiver ── Pull(from here, up to this many bytes) ──▶ feed       repeated, as credit and keep-alive
//!        ◀─ Records, over any number of connections ──
//!        ◀─ FeedStatus ───────────────────────────────            one for each Pull
//!        ◀─ Sent, behind the Records ─────────────────            one too, if any have yet to arrive
//! ```

mod accepted_damage;
mod backfill;
mod bundler;
mod detour;
mod gap;
mod mirror;
mod mirrors;
mod receiver;
mod refill;
mod sender;
mod source_log;
mod source_probe;
mod stand_in;
mod tombstones;

pub(crate) use self::accepted_damage::AcceptedDamage;
pub(crate) use self::mirrors::Mirrors;
pub use self::receiver::NODE_CREDIT_BYTES;
pub(crate) use self::sender::MirrorSenders;
