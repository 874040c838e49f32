//! Between two nodes of a region whose link is cut, by way of a third.

use sennit_wire::{NodeId, Wire};

use super::{
    ArchiveMessage, Batch, Channel, ControlMessage, HistoryMessage, LaneMessage, Message, SettingsMessage,
    ShippingMessage,
};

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
    /// Sent directly: only the sender's control channel gets through, so the receiver should ask for a detour.
    Blocked,
    /// Each of the rest means the same as the [`Message`] of its name.
    Control(ControlMessage),
    Lanes(Vec<LaneMessage>),
    Archive(ArchiveMessage),
    Settings(SettingsMessage),
    History(HistoryMessage),
    Shipping(ShippingMessage),
    ShippingBatch(Batch),
}

impl DetourMessage {
    /// None for what is about the direct link itself.
    pub(crate) fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Control(
                ControlMessage::Probe(_) | ControlMessage::ProbeAck { .. } | ControlMessage::Receiving,
            )
            | Message::Detour(_) => return None,
            Message::Control(message) => Self::Control(message.clone()),
            Message::Replica(lane, message) => {
                Self::Lanes(vec![LaneMessage::Replica(*lane, message.clone())])
            }
            Message::Head(lane, message) => Self::Lanes(vec![LaneMessage::Head(*lane, message.clone())]),
            Message::Lanes(parts) => Self::Lanes(parts.clone()),
            Message::Archive(message) => Self::Archive(message.clone()),
            Message::Settings(message) => Self::Settings(message.clone()),
            Message::History(message) => Self::History(message.clone()),
            Message::Shipping(message) => Self::Shipping(message.clone()),
            Message::ShippingBatch(batch) => Self::ShippingBatch(batch.clone()),
        })
    }

    pub(crate) fn channel(&self) -> Channel {
        match self {
            Self::Lanes(_) => Channel::Data,
            Self::Shipping(message) => message.channel(),
            Self::ShippingBatch(batch) => batch.channel(),
            _ => Channel::Control,
        }
    }

    /// Whether it is needed before the region's nodes agree on its UUID.
    pub(super) fn is_for_any_uuid(&self) -> bool {
        matches!(
            self,
            Self::Unheard
                | Self::Hello
                | Self::Blocked
                | Self::Control(_)
                | Self::Shipping(_)
                | Self::ShippingBatch(_)
        )
    }
}
