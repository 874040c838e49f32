//! The data path between regions: each replica copies the other regions' streams of its lane, from their origin or round a cut.
//!
//! A [pull](crate::pull) asks for records, and this module chooses its source, gives it credit, answers it, and decides
//! what is stored next. What to do when records are missing is for [`crate::repair`], whose pulls use the same sessions.
//!
//! ```text
//! receiver ── Pull(this stream, from here) ──▶ source      one for each feed, repeated as a keep-alive
//!          ── Grant(so many bytes) ──────────▶             one for the session: all feeds between the two nodes
//!          ◀─ Records … Tally ────────────────             one batch for all feeds, the oldest epoch first
//!          ◀─ FeedStatus ─────────────────────             one for each Pull
//!          ◀─ Sent, behind the Records ───────             one too, if any have yet to arrive
//! ```

mod bundler;
mod handover;
mod headroom;
mod inflow;
mod inputs;
mod mirror;
mod mirrors;
mod outflow;
mod relief;
mod sender;
mod senders;
mod sessions;
mod shared_credit;
mod slow_paths;
mod sources;

pub(crate) use self::handover::Handovers;
pub(crate) use self::inputs::ShippingInputs;
pub(crate) use self::mirrors::Mirrors;
pub(crate) use self::senders::MirrorSenders;
pub use self::shared_credit::NODE_CREDIT_BYTES;
