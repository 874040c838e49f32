//! Which inputs are worth waking a server for.

use sennit_wire::Request;

use super::{HeadMessage, Input, Message, ReplicationMessage, ShippingMessage};

/// How soon an input needs a round. One that is below [`Server::wakes_for`](crate::Server::wakes_for) may wait in the
/// driver's queue until the next round, since the server would only hold it until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Copies, pulls and reports.
    Background,
    /// What goes into a draft: appends, epochs and the steps of agreement.
    Append,
    /// Replication and its acks, reads, finished writes, and all that is rare.
    Urgent,
}

impl Input {
    pub fn urgency(&self) -> Urgency {
        match self {
            Input::Peer { message, .. } => message.message.urgency(),
            Input::Request { request: Request::Append(_), .. } => Urgency::Append,
            _ => Urgency::Urgent,
        }
    }
}

impl Message {
    fn urgency(&self) -> Urgency {
        match self {
            Message::Replica(_, message) => match message.body {
                ReplicationMessage::Commit(_) | ReplicationMessage::Copied(_) => Urgency::Background,
                _ => Urgency::Urgent,
            },
            Message::Head(_, HeadMessage::Progress(..)) => Urgency::Background,
            Message::Head(_, HeadMessage::ClockUpdate { .. }) => Urgency::Append,
            // These measure the round trip.
            Message::Shipping(ShippingMessage::Ping(_) | ShippingMessage::Pong(_)) => Urgency::Urgent,
            Message::Shipping(_) => Urgency::Background,
            _ => Urgency::Urgent,
        }
    }
}
