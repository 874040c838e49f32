//! Whose folder this is. It is written in a file of its own, and at the start of every segment.

use bytes::Bytes;
use sennit_wire::{ClusterId, Decoder, Encoder, Layout, Malformed, NodeId, Origin, Wire};

use super::{MIN_VERSION, VERSION};
use crate::OpenError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub origin: Origin,
    pub layout: Layout,
}

impl Identity {
    /// The version comes first and always will, so that it can be read when the rest cannot.
    pub(crate) fn label(&self, version: u32) -> Bytes {
        (version, *self).to_bytes()
    }

    /// Refuses a label that is someone else's, or of an unknown version. Returns its version, or none
    /// if it cannot be read at all.
    pub(crate) fn check(&self, label: Bytes) -> Result<Option<u32>, OpenError> {
        let mut input = Decoder::new(label);
        let Ok(version) = u32::decode(&mut input) else { return Ok(None) };
        if version < MIN_VERSION {
            return Err(OpenError::TooOld);
        } else if version > VERSION {
            return Err(OpenError::Version(version));
        }
        let Ok(Self { cluster, node, origin, layout }) = Self::decode(&mut input) else { return Ok(None) };
        if cluster != self.cluster {
            Err(OpenError::OtherCluster { found: cluster, expected: self.cluster })
        } else if (node, origin) != (self.node, self.origin) {
            Err(OpenError::OtherNode { node, origin })
        } else if !layout.has_same_founding(&self.layout) {
            Err(OpenError::OtherLayout {
                shards: layout.shards,
                lanes: layout.founding_lanes(),
                stagger: layout.stagger,
            })
        } else {
            Ok(Some(version))
        }
    }
}

impl Wire for Identity {
    fn encode(&self, out: &mut Encoder) {
        let Layout { shards, max_entry_bytes, stagger, .. } = self.layout;
        self.cluster.encode(out);
        (self.node, self.origin).encode(out);
        (shards, self.layout.founding_lanes()).encode(out);
        (max_entry_bytes, stagger).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (cluster, (node, origin)) = Wire::decode(input)?;
        let ((shards, lanes), (max_entry_bytes, stagger)) = Wire::decode(input)?;
        Ok(Self {
            cluster,
            node,
            origin,
            layout: Layout::new(shards, lanes, max_entry_bytes).with_stagger(stagger),
        })
    }
}
