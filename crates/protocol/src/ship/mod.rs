//! Getting committed records to a replica that lacks them.
//!
//! Committed records never change, so copying them needs no agreement, and one mechanism serves
//! every purpose: shipping between regions, relaying round a cut, filling in a learner's history
//! and replacing what a disk damaged.
//!
//! ```text
//! receiver ── Pull(this stream, from here) ──▶ source      one for each feed, repeated as a keep-alive
//!          ── Grant(so many bytes) ──────────▶             one for the session: all feeds between the two nodes
//!          ◀─ Records … Tally ────────────────             one batch for all feeds, the oldest epoch first
//!          ◀─ FeedStatus ─────────────────────             one for each Pull
//!          ◀─ Sent, behind the Records ───────             one too, if any have yet to arrive
//! ```

mod accepted_damage;
mod backfill;
mod bundler;
mod gap;
mod handover;
mod headroom;
mod inflow;
mod inputs;
mod mirror;
mod mirrors;
mod missed_trims;
mod outflow;
mod partial;
mod patchwork;
mod receiver;
mod refill;
mod sender;
mod senders;
mod sessions;
mod shared_credit;
mod slow_paths;
mod source_log;
mod sources;
mod tombstones;

pub(crate) use self::accepted_damage::AcceptedDamage;
pub(crate) use self::handover::Handovers;
pub(crate) use self::inputs::ShippingInputs;
pub(crate) use self::mirrors::Mirrors;
pub(crate) use self::senders::MirrorSenders;
pub use self::shared_credit::NODE_CREDIT_BYTES;
