//! Links between nodes. A link carries one channel's messages one way, and is dialled by the sender.
//!
//! ```text
//! caller ──▶  Hello     Opening  Frame  Frame  Frame …
//! caller ◀──     Greeting            Ack            Ack …
//! ```
//!
//! A link is one [`StripedStream`](sennit::transport::StripedStream), which adds connections while one is too slow.
//! The caller trusts the acks and not TCP, which can take minutes to notice either a cut or a heal.

mod dial;
pub mod directory;
pub mod frame;
pub mod inbound;
mod link;
pub mod outbound;

use std::time::Duration;

use sennit_protocol::Channel;
use sennit_wire::{BootId, Decoder, Encoder, Malformed, Wire};

/// The callee sends an ack at least this often.
const ACK_INTERVAL: Duration = Duration::from_millis(300);

/// Sent when the caller has chosen a connection to carry messages.
pub struct LinkHeader {
    pub channel: Channel,
    /// Which of the caller's threads the link is from. Two may each have one for the same channel.
    thread: u8,
    boot_id: BootId,
    /// Counts the link's connections, so that a straggler cannot put old messages after new ones.
    serial: u64,
}

#[derive(Wire)]
struct LinkAck {
    /// All that has been read since the opening.
    received_bytes: u64,
}

/// Sent in place of a frame on an idle connection, for the next ack to count.
struct LinkProbe;

impl LinkProbe {
    /// No frame begins with this byte.
    const BYTES: &[u8] = &[2];
}

impl Wire for LinkProbe {
    fn encode(&self, out: &mut Encoder) {
        out.byte(Self::BYTES[0]);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        (input.byte()? == Self::BYTES[0]).then_some(Self).ok_or(Malformed("not a probe"))
    }
}

impl Wire for LinkHeader {
    fn encode(&self, out: &mut Encoder) {
        out.byte(match self.channel {
            Channel::Control => 0,
            Channel::Data => 1,
            Channel::Bulk => 2,
        });
        out.byte(self.thread);
        (self.boot_id, self.serial).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let channel = match input.byte()? {
            0 => Channel::Control,
            1 => Channel::Data,
            2 => Channel::Bulk,
            _ => return Err(Malformed("an unknown channel")),
        };
        let thread = input.byte()?;
        let (boot_id, serial) = Wire::decode(input)?;
        Ok(Self { channel, thread, boot_id, serial })
    }
}
