//! Links between nodes. A link carries one channel's messages one way, and is dialled by the sender.
//!
//! ```text
//! caller ──▶  Hello     Opening  Parcel  Parcel  Parcel …
//! caller ◀──     Greeting            Pulse            Pulse …
//! ```
//!
//! A link is one [`Stream`](sennit::transport::Stream), which adds connections while one is too slow.
//! The caller trusts the pulses and not TCP, which can take minutes to notice either a cut or a heal.

mod dial;
pub mod directory;
pub mod inbound;
mod link;
pub mod outbound;
pub mod parcel;

use std::time::Duration;

use sennit_protocol::Channel;
use sennit_wire::{Decoder, Encoder, Malformed, RunId, Wire};

/// The callee sends a pulse at least this often.
const PULSE_INTERVAL: Duration = Duration::from_millis(300);

/// Sent when the caller has chosen a connection to carry messages.
pub struct Opening {
    pub channel: Channel,
    /// Which of the caller's threads the link is from. Two may each have one for the same channel.
    thread: u8,
    run: RunId,
    /// Counts the link's connections, so that a straggler cannot put old messages after new ones.
    serial: u64,
}

#[derive(Wire)]
struct Pulse {
    /// All that has been read since the opening.
    received_bytes: u64,
}

/// Sent in place of a parcel on an idle connection, for the next pulse to count.
struct Probe;

impl Probe {
    /// No parcel begins with this byte.
    const BYTES: &[u8] = &[2];
}

impl Wire for Probe {
    fn encode(&self, out: &mut Encoder) {
        out.byte(Self::BYTES[0]);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        (input.byte()? == Self::BYTES[0]).then_some(Self).ok_or(Malformed("not a probe"))
    }
}

impl Wire for Opening {
    fn encode(&self, out: &mut Encoder) {
        out.byte(match self.channel {
            Channel::Control => 0,
            Channel::Data => 1,
            Channel::Bulk => 2,
        });
        out.byte(self.thread);
        (self.run, self.serial).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let channel = match input.byte()? {
            0 => Channel::Control,
            1 => Channel::Data,
            2 => Channel::Bulk,
            _ => return Err(Malformed("an unknown channel")),
        };
        let thread = input.byte()?;
        let (run, serial) = Wire::decode(input)?;
        Ok(Self { channel, thread, run, serial })
    }
}
