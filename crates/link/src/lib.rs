//! A link without its sockets: what each end measures of it, and how its [frames](sennit_wire::frame) are striped over
//! several connections.
//!
//! It has no clocks or threads either, so the simulator can run it. `sennit-transport` puts it on a network.

pub mod meter;
pub mod stripe;

/// A receiver hears of an unfinished message each time that this much more of it has arrived. So a link that moves is
/// never silent for long, whatever the size of its messages.
pub const PART_BYTES: usize = 16 << 10;
