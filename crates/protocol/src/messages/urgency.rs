//! Which inputs are worth waking a server for.

use sennit_wire::{Request, Stamp};

use super::{HeadMessage, Input, LaneMessage, Message, ReplicationMessage, ShippingMessage};

/// How soon an input needs a round. One that is below [`Server::wakes_for`](crate::Server::wakes_for) may wait in the
/// driver's queue until the next round, since the server would only hold it until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Copies, pulls and reports.
    Background,
    /// What goes into a draft: appends, epochs and the steps of agreement but the last.
    /// Also pings, and the requests of polls and tails, since thousands of clients would each cause a round.
    Append,
    /// Replication and its acks, an agreement's last step, other reads, finished writes, and all that is rare.
    Urgent,
}

impl Input {
    pub fn urgency(&self) -> Urgency {
        match self {
            Input::Peer { message, .. } => message.message.urgency(),
            Input::Request {
                request:
                    Request::Append(_)
                    | Request::AdvanceClock { .. }
                    | Request::End { .. }
                    | Request::Ping { .. }
                    | Request::Subscribe(_)
                    | Request::Cancel { .. },
                ..
            } => Urgency::Append,
            Input::Request { request: Request::Read(read), .. }
                if read.until != Stamp::MAX && read.seek.from <= 1 =>
            {
                Urgency::Append
            }
            _ => Urgency::Urgent,
        }
    }
}

impl Message {
    fn urgency(&self) -> Urgency {
        match self {
            Message::Replica(_, message) => message.body.urgency(),
            Message::Head(_, message) => message.urgency(),
            Message::Lanes(parts) => {
                parts.iter().map(LaneMessage::urgency).max().unwrap_or(Urgency::Background)
            }
            Message::ShippingBatch(batch) => match batch.items[..] {
                // These are timed, as pings are.
                [ShippingMessage::ProbeAnswer { .. }] => Urgency::Urgent,
                _ => Urgency::Background,
            },
            _ => Urgency::Urgent,
        }
    }
}

impl LaneMessage {
    fn urgency(&self) -> Urgency {
        match self {
            Self::Replica(_, message) => message.body.urgency(),
            Self::Head(_, message) => message.urgency(),
        }
    }
}

impl ReplicationMessage {
    fn urgency(&self) -> Urgency {
        match self {
            Self::Commit(_) | Self::Copied(_) => Urgency::Background,
            _ => Urgency::Urgent,
        }
    }
}

impl HeadMessage {
    fn urgency(&self) -> Urgency {
        match self {
            Self::Progress(..) | Self::Usage(..) => Urgency::Background,
            Self::ClockUpdate { steps, .. } if !steps.is_urgent() => Urgency::Append,
            _ => Urgency::Urgent,
        }
    }
}
