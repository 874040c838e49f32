//! A link's bytes: how its stream of [frames](sennit_wire::frame) is striped over several connections.
//!
//! It has no sockets, clocks or threads, so the simulator can run it. `sennit-transport` puts it on a network.

pub mod stripe;
