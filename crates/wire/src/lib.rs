//! Sennit's vocabulary, and how each word of it is spelled in bytes.
//!
//! Everything that crosses a socket or rests on a disk is built from these types. Every decoder
//! here takes hostile input: it returns [`Malformed`], and allocates in proportion to the input.

extern crate self as sennit_wire;

mod append;
mod bookmark;
mod bundle;
mod chunk;
mod cluster;
mod codec;
mod commit;
mod context;
mod count;
mod cutoff;
mod fair_queue;
mod fan_out;
pub mod frame;
mod gap;
mod hello;
mod ids;
mod key_hash;
mod named_writer;
mod rate_window;
mod read;
mod record;
mod report;
mod request;
mod run;
mod schema;
mod settings;
mod shard_stamps;
mod shares;
mod signed;
mod stamp;
mod subscription;
mod tagging;
mod time;
mod token;
mod topic;
mod version;

pub use append::*;
pub use bookmark::*;
pub use bundle::*;
pub use chunk::*;
pub use cluster::*;
pub use codec::*;
pub use commit::*;
pub use context::*;
pub use count::*;
pub use cutoff::*;
pub use fair_queue::*;
pub use fan_out::*;
pub use gap::*;
pub use hello::*;
pub use ids::*;
pub use key_hash::*;
pub use named_writer::*;
pub use rate_window::*;
pub use read::*;
pub use record::*;
pub use report::*;
pub use request::*;
pub use run::*;
pub use schema::*;
pub use sennit_wire_derive::Wire;
pub use settings::*;
pub use shard_stamps::*;
pub use shares::*;
pub use signed::*;
pub use stamp::*;
pub use subscription::*;
pub use tagging::*;
pub use time::*;
pub use token::*;
pub use topic::*;
pub use version::*;

/// A trial's switch.
#[macro_export]
macro_rules! sx {
    ($name:literal, $default:expr) => {{
        static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *V.get_or_init(|| std::env::var($name).map_or($default as u64, |it| it.parse().unwrap()))
    }};
}
