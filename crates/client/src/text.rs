//! Text files, as editors and shells really save them.

use std::path::Path;
use std::{fs, io};

/// Windows programs begin a UTF-8 file with this.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Refuses the start of a UTF-16 file, which is what `>` writes in Windows PowerShell.
pub fn refuse_utf16(start: &[u8]) -> io::Result<()> {
    match start {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            Err(io::Error::new(io::ErrorKind::InvalidData, "it is UTF-16; save it as UTF-8"))
        }
        _ => Ok(()),
    }
}

pub fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(bytes)
}

/// A value that may have been copied out of a file, without what the file had around it.
pub(crate) fn bare(value: &str) -> &str {
    value.trim_start_matches(BYTE_ORDER_MARK).trim()
}

pub fn read(path: &Path) -> io::Result<String> {
    let bytes = fs::read(path)?;
    refuse_utf16(&bytes)?;
    io::read_to_string(without_mark(&bytes))
}
