//! Sends with no copy: a node that passes a record on lends the kernel the pages in which it arrived.
//!
//! The kernel reads lent pages later, when it sends them or, on loopback, when the receiver asks. So:
//!
//! **While the kernel may hold a lent page, nothing writes to it.**
//!
//! - Only a [`Buffer`] is lent. It has its pages to itself, and cannot be changed.
//! - A [`Loan`] is repaid only when the receiver says that it has read those bytes. TCP's acknowledgement does not
//!   show that. Only another node is believed, so nothing is lent to a client.
//! - A buffer that is dropped with a loan unpaid gives its pages up to the kernel, before the allocator has it back.
//!
//! See journal/700.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::io::Interest;
use tokio::net::TcpStream;

#[cfg_attr(not(target_os = "linux"), path = "no_pipe.rs")]
mod pipe;

/// Lending takes three system calls where copying takes one, so less than this is copied.
pub(crate) const MIN_LENT_BYTES: usize = 48 << 10;

const PAGE_BYTES: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;

/// A debug build writes this over each buffer as it frees it, as the next owner of the memory might.
const POISON: u8 = 0xff;

/// Every live buffer, by the address of its first page.
static BUFFERS: Mutex<BTreeMap<usize, Weak<Buffer>>> = Mutex::new(BTreeMap::new());

/// One message, in an allocation that includes the whole of each page that the message touches.
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    unpaid_loans: AtomicUsize,
}

/// Room for a message of this length, which is to follow what the vector holds.
pub(crate) fn allocate(length: usize) -> Vec<u8> {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    let mut bytes = Vec::<u8>::with_capacity(length + 3 * PAGE_BYTES);
    // On loopback the kernel copies from the sender's buffer to this one, which some processors do slowly if the two begin
    // at nearly the same offset in a page.
    let skew =
        (TURN.fetch_add(37, Ordering::Relaxed) + length) % (PAGE_BYTES / CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
    bytes.resize(bytes.as_ptr().addr().wrapping_neg() % PAGE_BYTES + skew, 0);
    bytes
}

/// Shares the message that begins at `start` of what [`allocate`] returned.
pub(crate) fn share(bytes: Vec<u8>, start: usize) -> Bytes {
    struct Owner(Arc<Buffer>);
    impl AsRef<[u8]> for Owner {
        fn as_ref(&self) -> &[u8] {
            &self.0.bytes[self.0.start..]
        }
    }
    let buffer = Arc::new(Buffer { bytes, start, unpaid_loans: AtomicUsize::new(0) });
    let (pages, first) = (buffer.pages(), buffer.bytes.as_ptr().addr());
    assert!(first <= pages.start && pages.end <= first + buffer.bytes.capacity(), "a buffer shares a page");
    BUFFERS.lock().insert(pages.start, Arc::downgrade(&buffer));
    Bytes::from_owner(Owner(buffer))
}

impl Buffer {
    fn pages(&self) -> Range<usize> {
        let message = self.bytes[self.start..].as_ptr_range();
        message.start.addr() / PAGE_BYTES * PAGE_BYTES..message.end.addr().next_multiple_of(PAGE_BYTES)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let pages = self.pages();
        BUFFERS.lock().remove(&pages.start);
        if *self.unpaid_loans.get_mut() > 0 && pipe::discard(&mut self.bytes, pages).is_err() {
            // The pages are locked in memory, so only a leak keeps them unwritten.
            std::mem::forget(std::mem::take(&mut self.bytes));
        }
        if cfg!(any(test, debug_assertions)) {
            self.bytes.fill(POISON);
            std::hint::black_box(&self.bytes);
        }
    }
}

/// Unless it is [repaid](Self::repay), its buffer's pages are never used again.
struct Loan(Arc<Buffer>);

impl Loan {
    fn of(slice: &[u8]) -> Option<Self> {
        let addresses = slice.as_ptr_range();
        let nearest = BUFFERS.lock().range(..=addresses.start.addr()).next_back()?.1.clone();
        let buffer = nearest.upgrade().filter(|buffer| addresses.end.addr() <= buffer.pages().end)?;
        buffer.unpaid_loans.fetch_add(1, Ordering::Relaxed);
        Some(Self(buffer))
    }

    fn repay(self) {
        self.0.unpaid_loans.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Piece<'a> {
    bytes: IoSlice<'a>,
    is_lent: bool,
}

/// The slices of one write, with a loan of each that is to be lent.
pub struct Offer<'a> {
    slices: &'a [IoSlice<'a>],
    loans: SmallVec<[Option<Loan>; 16]>,
}

impl<'a> Offer<'a> {
    /// None unless most of the bytes can be lent.
    pub(crate) fn of(slices: &'a [IoSlice<'a>]) -> Option<Self> {
        let is_large = |slice: &IoSlice| slice.len() >= MIN_LENT_BYTES;
        if !slices.iter().any(is_large) || !pipe::is_available() {
            return None;
        }
        let loans = slices.iter().map(|slice| is_large(slice).then(|| Loan::of(slice)).flatten()).collect();
        let offer = Self { slices, loans };
        let bytes = |lent| {
            offer.pieces().filter(|piece| piece.is_lent == lent).map(|it| it.bytes.len()).sum::<usize>()
        };
        if bytes(true) > bytes(false) {
            return Some(offer);
        }
        offer.loans.into_iter().flatten().for_each(Loan::repay);
        None
    }

    pub(crate) fn slices(&self) -> &[IoSlice<'a>] {
        self.slices
    }

    fn pieces(&self) -> impl Iterator<Item = Piece<'a>> {
        self.slices
            .iter()
            .zip(&self.loans)
            .map(|(bytes, loan)| Piece { bytes: *bytes, is_lent: loan.is_some() })
    }

    /// Writes as much as the socket will take.
    pub(crate) fn poll_write(&self, cx: &mut Context, tcp: &TcpStream) -> Poll<io::Result<usize>> {
        loop {
            ready!(tcp.poll_write_ready(cx))?;
            match tcp.try_io(Interest::WRITABLE, || pipe::send(self.pieces(), tcp)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }
}

/// What one stream has lent, each with the offset in the stream at which its bytes end.
#[derive(Default)]
pub(crate) struct Loans(VecDeque<(u64, Loan)>);

impl Loans {
    /// The socket has taken these bytes of the stream from the offer, and none of the rest.
    pub fn record(&mut self, offer: Offer, taken: Range<u64>) {
        let mut offset = taken.start;
        for (slice, loan) in offer.slices.iter().zip(offer.loans) {
            let end = offset + slice.len() as u64;
            match loan {
                Some(loan) if offset < taken.end => self.0.push_back((end.min(taken.end), loan)),
                Some(loan) => loan.repay(),
                None => {}
            }
            offset = end;
        }
    }

    /// The receiver has read the stream up to this offset.
    pub fn repay(&mut self, read_bytes: u64) {
        while let Some((_, loan)) = self.0.pop_front_if(|(end, _)| *end <= read_bytes) {
            loan.repay();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
