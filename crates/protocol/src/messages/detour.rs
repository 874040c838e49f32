//! Between two nodes of a region whose link is cut, by way of a third.

use sennit_wire::{NodeId, Wire};

use super::{ArchiveMessage, Channel, ControlMessage, LaneMessage, Message, SettingsMessage};

/// A node that gets this and is not `to` passes it on.
#[derive(Clone, Debug, Wire)]
pub struct Detour {
    pub from: NodeId,
    pub to: NodeId,
    pub body: DetourMessage,
}

#[derive(Clone, Debug, Wire)]
pub enum DetourMessage {
    /// The sender hears nothing on the direct link, and asks to be sent to by the way that this has come.
    Unheard,
    /// The answer, on both paths, so that the asker learns which work.
    Hello,
    /// Each of the rest means the same as the [`Message`] of its name.
    Control(ControlMessage),
    Lanes(Vec<LaneMessage>),
    Archive(ArchiveMessage),
    Settings(SettingsMessage),
}

impl DetourMessage {
    /// None for what must take the direct link. Probes and inventories show the controller which links work, and shipping
    /// has its own paths.
    pub(crate) fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Control(
                ControlMessage::Probe(_) | ControlMessage::ProbeAck { .. } | ControlMessage::Receiving,
            )
            | Message::History(_)
            | Message::Shipping(_)
            | Message::ShippingBatch(_)
            | Message::Detour(_) => return None,
            Message::Control(message) => Self::Control(message.clone()),
            Message::Replica(lane, message) => {
                Self::Lanes(vec![LaneMessage::Replica(*lane, message.clone())])
            }
            Message::Head(lane, message) => Self::Lanes(vec![LaneMessage::Head(*lane, message.clone())]),
            Message::Lanes(parts) => Self::Lanes(parts.clone()),
            Message::Archive(message) => Self::Archive(message.clone()),
            Message::Settings(message) => Self::Settings(message.clone()),
        })
    }

    pub(crate) fn channel(&self) -> Channel {
        if matches!(self, Self::Lanes(_)) { Channel::Data } else { Channel::Control }
    }

    /// Whether it is needed before the region's nodes agree on its UUID.
    pub(super) fn is_for_any_uuid(&self) -> bool {
        matches!(self, Self::Unheard | Self::Hello | Self::Control(_))
    }
}
