//! Linux's calls for lending. Pages go into a pipe with `vmsplice`, and from there to a socket with `splice`.
//!
//! A thread has one pipe for all its sockets, which is empty between writes.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};

use rustix::mm::{Advice, madvise};
use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};

use super::{PAGE_BYTES, Piece};

/// The most that Linux allows without privileges.
const PIPE_BYTES: usize = 1 << 20;

thread_local! {
    /// None where the system refuses any of the calls, as some sandboxes do.
    static PIPE: RefCell<Option<Pipe>> = RefCell::new(Pipe::open().ok());
}

struct Pipe {
    reader: OwnedFd,
    writer: OwnedFd,
    nowhere: File,
}

impl Pipe {
    fn open() -> io::Result<Self> {
        if rustix::param::page_size() != PAGE_BYTES {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        fcntl_setpipe_size(&writer, PIPE_BYTES)?;
        let pipe = Self { reader, writer, nowhere: File::options().write(true).open("/dev/null")? };
        let probe_bytes = pipe.put(&Piece { bytes: IoSlice::new(b"probe"), is_lent: true })?;
        pipe.pass(probe_bytes, &pipe.nowhere)?;
        Ok(pipe)
    }

    fn put(&self, piece: &Piece) -> io::Result<usize> {
        if !piece.is_lent {
            return Ok(rustix::io::write(&self.writer, &piece.bytes)?);
        }
        #[expect(unsafe_code, reason = "on a pipe's other end, the same call writes to the memory")]
        // SAFETY: this is the end for writing, so the kernel only reads the slice.
        let lent =
            unsafe { vmsplice(&self.writer, &[IoSliceRaw::from_slice(&piece.bytes)], SpliceFlags::NONBLOCK) };
        Ok(lent?)
    }

    /// Returns how much the pipe has taken.
    fn fill<'a>(&self, pieces: impl Iterator<Item = Piece<'a>>) -> io::Result<usize> {
        let mut total = 0;
        for piece in pieces {
            let bytes = match self.put(&piece) {
                Ok(bytes) => bytes,
                Err(_) if total > 0 => break,
                Err(error) => return Err(error),
            };
            total += bytes;
            if bytes < piece.bytes.len() {
                break;
            }
        }
        Ok(total)
    }

    fn pass(&self, bytes: usize, to: &impl AsFd) -> io::Result<usize> {
        Ok(splice(&self.reader, None, to, None, bytes, SpliceFlags::NONBLOCK)?)
    }
}

pub(super) fn is_available() -> bool {
    PIPE.with_borrow(Option::is_some)
}

/// Returns how much the socket took. The kernel holds none of the rest.
pub(super) fn send<'a>(pieces: impl Iterator<Item = Piece<'a>>, socket: &impl AsFd) -> io::Result<usize> {
    // The pipe is put back only once it is empty, or its bytes would go to the next socket.
    let pipe = PIPE.take().ok_or(io::ErrorKind::Unsupported)?;
    let filled = pipe.fill(pieces).map_err(io::Error::other)?;
    let sent = pipe.pass(filled, socket);
    let left = filled - sent.as_ref().unwrap_or(&0);
    if left == 0 || pipe.pass(left, &pipe.nowhere).is_ok_and(|bytes| bytes == left) {
        PIPE.set(Some(pipe));
    }
    sent
}

/// Takes the pages at these addresses out of the process. Whoever next touches an address gets a new page.
pub(super) fn discard(allocation: &mut Vec<u8>, pages: Range<usize>) -> io::Result<()> {
    let first = allocation.as_mut_ptr();
    assert!(first.addr() <= pages.start && pages.end <= first.addr() + allocation.capacity());
    #[expect(unsafe_code, reason = "it changes memory")]
    // SAFETY: it has the effect of writing zeros, within an allocation of bytes that is borrowed exclusively.
    let discarded =
        unsafe { madvise(first.with_addr(pages.start).cast(), pages.len(), Advice::LinuxDontNeed) };
    Ok(discarded?)
}
