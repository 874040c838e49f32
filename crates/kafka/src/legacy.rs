//! Version 1 of OffsetCommit, which `kafka-protocol` lacks. sarama 1.38 sends it whatever a broker lists, and does not
//! report that its commits fail. Version 2 has the same answer.
//!
//! ```text
//! version 1  group, generation, member,            count, (topic, count, (partition, offset, time, metadata)…)…
//! version 2  group, generation, member, retention, count, (topic, count, (partition, offset,       metadata)…)…
//! ```

use bytes::{Buf, Bytes};

const DEFAULT_RETENTION: i64 = -1;

/// The same body at version 2. None if it is malformed.
pub fn upgrade_offset_commit(input: &[u8]) -> Option<Bytes> {
    let mut copier = Copier { input, output: Vec::new() };
    copier.copy_text()?;
    copier.copy(size_of::<i32>())?;
    copier.copy_text()?;
    copier.output.extend(DEFAULT_RETENTION.to_be_bytes());
    for _ in 0..copier.copy_count()? {
        copier.copy_text()?;
        for _ in 0..copier.copy_count()? {
            copier.copy(size_of::<i32>() + size_of::<i64>())?;
            copier.input.try_get_i64().ok()?;
            copier.copy_text()?;
        }
    }
    Some(copier.output.into())
}

struct Copier<'a> {
    input: &'a [u8],
    output: Vec<u8>,
}

impl<'a> Copier<'a> {
    fn copy(&mut self, bytes: usize) -> Option<&'a [u8]> {
        let field = self.input.split_off(..bytes)?;
        self.output.extend(field);
        Some(field)
    }

    fn copy_count(&mut self) -> Option<u32> {
        Some(self.copy(size_of::<u32>())?.get_u32())
    }

    fn copy_text(&mut self) -> Option<&'a [u8]> {
        let length = self.copy(size_of::<i16>())?.get_i16();
        self.copy(length.max(0) as usize)
    }
}
