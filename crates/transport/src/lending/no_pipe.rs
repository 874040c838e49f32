//! Other systems than Linux lend nothing.

use std::io;
use std::ops::Range;

use super::Piece;

pub(super) fn is_available() -> bool {
    false
}

pub(super) fn send<'a, S>(_: impl Iterator<Item = Piece<'a>>, _: &S) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(super) fn discard(_: &mut [u8], _: Range<usize>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
