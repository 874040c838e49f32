//! Stands in for `protobuf` 2, and has no Protocol Buffers in it. See `raft-deps/README.md`.
//!
//! Raft measures entries, and encodes a change of members into an entry that it then decodes again.
//! Those bytes never leave the process, so any codec will do.

pub use sennit_wire::Malformed as ProtobufError;
use sennit_wire::Wire;

pub trait Message: Wire {
    fn compute_size(&self) -> u32 {
        self.to_bytes().len().try_into().unwrap_or(u32::MAX)
    }

    fn write_to_bytes(&self) -> Result<Vec<u8>, ProtobufError> {
        Ok(self.to_bytes().into())
    }

    /// Raft merges only into a default value, so this replaces it. As in Protocol Buffers, no bytes
    /// mean no change.
    fn merge_from_bytes(&mut self, bytes: &[u8]) -> Result<(), ProtobufError> {
        if !bytes.is_empty() {
            *self = Self::from_bytes(bytes.to_vec().into())?;
        }
        Ok(())
    }
}

impl<T: Wire> Message for T {}
