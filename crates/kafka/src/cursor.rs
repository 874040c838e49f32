//! A consumer's place in one partition. Finding an offset takes a search, so the reader stays open between fetches.
//!
//! Each cursor begins with a reader of its own. Once it is level with an older one of its token, it shares that one's
//! batches. So records are read and encoded once, however many consumers keep up with them.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use sennit::{Session, Shard};
use sennit_gateway::{Fingerprint, Permit};
use sennit_wire::Wire;
use tokio::time::timeout;

use crate::broker::Caller;
use crate::failure::Failure;
use crate::packing::Packing;
use crate::read_ahead::{Opening, ReadAhead};
use crate::source::Source;
use crate::window::{ConsumerId, Ending, Window};

/// The readers that a broker has open.
#[derive(Default)]
pub struct Readers(RefCell<BTreeMap<ReadersKey, Rc<Siblings>>>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct ReadersKey {
    token: Fingerprint,
    /// Ranges, so that a merged topic of many shards takes little.
    shards: Vec<(Shard, Shard)>,
    shard_count: usize,
    is_merged: bool,
    consumed: Option<Bytes>,
    restorer: Option<String>,
    packing: Packing,
    overrule_mark: u64,
}

/// Readers that give the same records, oldest first.
type Siblings = RefCell<Vec<Weak<ReadAhead>>>;

pub struct Cursor {
    reader: Rc<ReadAhead>,
    id: ConsumerId,
    /// The offset of the first record that has yet to be sent.
    offset: u64,
    least_end: u64,
    readers: Rc<Readers>,
    key: ReadersKey,
    siblings: Rc<Siblings>,
    _permit: Permit,
}

impl Cursor {
    pub async fn open(
        caller: &Caller,
        readers: Rc<Readers>,
        session: Session,
        source: Source,
        opening: Opening,
        _permit: Permit,
    ) -> Result<Self, Failure> {
        let (token, offset) = (caller.credentials.authorization.fingerprint, opening.span.offset);
        let key = ReadersKey {
            token,
            shards: source.sets().iter().map(|set| set.range()).collect(),
            shard_count: source.shards.len(),
            is_merged: source.is_merged(),
            consumed: source.consumed.as_ref().map(Wire::to_bytes),
            restorer: source.changelog.as_ref().map(|it| it.instance.clone()),
            packing: source.packing,
            overrule_mark: opening.offsets.overrule_mark(),
        };
        let reader = Rc::new(ReadAhead::open(session, source, opening, caller).await?);
        let (id, least_end) =
            (reader.shared.window.borrow_mut().add_consumer(offset), reader.shared.end.get());
        let siblings = readers.0.borrow_mut().entry(key.clone()).or_default().clone();
        siblings.borrow_mut().retain(|reader| reader.strong_count() > 0);
        siblings.borrow_mut().push(Rc::downgrade(&reader));
        Ok(Self { reader, id, offset, least_end, readers, key, siblings, _permit })
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// It is past all that was acknowledged before the cursor was opened, so a consumer that stops there misses none of that.
    pub fn high_watermark(&self) -> u64 {
        self.least_end.max(self.reader.shared.end.get()).max(self.window().next_offset())
    }

    pub fn ready_bytes(&self) -> usize {
        self.window().bytes_from(self.offset)
    }

    /// Whether it must be opened again, since its next records were dropped to save memory.
    pub fn is_lost(&self) -> bool {
        !self.window().serves(self.offset)
    }

    /// It is lost if records that are waiting for it have been trimmed, or if that cannot be told in time.
    pub async fn check_for_trims(&self, patience: Duration) {
        if timeout(patience, self.reader.check_for_trims(self.offset)).await.is_err() {
            self.reader.shared.window.borrow_mut().end(Ending::Displaced);
        }
    }

    pub fn expects_more(&self) -> bool {
        self.window().ending.is_none() && !self.is_lost()
    }

    pub fn wake_on_change(&self, waker: &Waker) {
        self.reader.shared.window.borrow_mut().wake_on_change(self.id, waker);
    }

    /// Moves to the oldest reader that has its next records.
    pub fn share(&mut self) {
        let is_level = |reader: &Rc<ReadAhead>| {
            let window = reader.shared.window.borrow();
            window.ending.is_none() && window.serves(self.offset)
        };
        let oldest = self.siblings.borrow().iter().filter_map(Weak::upgrade).find(is_level);
        if let Some(oldest) = oldest.filter(|oldest| !Rc::ptr_eq(oldest, &self.reader)) {
            self.least_end = self.high_watermark();
            self.reader.shared.window.borrow_mut().remove_consumer(self.id);
            self.id = oldest.shared.window.borrow_mut().add_consumer(self.offset);
            oldest.shared.taken.notify_waiters();
            self.reader = oldest;
        }
    }

    /// See [`Window::take`].
    pub fn take_batches(&mut self, max_bytes: usize, needs_one: bool) -> Result<Vec<Bytes>, Failure> {
        let mut window = self.reader.shared.window.borrow_mut();
        if self.offset == window.next_offset() {
            return match &window.ending {
                Some(Ending::Failed(failure)) => Err(failure.clone()),
                _ => Ok(Vec::new()),
            };
        }
        let (batches, offset) = window.take(self.id, max_bytes, needs_one);
        self.offset = offset;
        self.reader.shared.taken.notify_waiters();
        Ok(batches)
    }

    fn window(&self) -> Ref<'_, Window> {
        self.reader.shared.window.borrow()
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.reader.shared.window.borrow_mut().remove_consumer(self.id);
        // The other reference is that of `readers`.
        if Rc::strong_count(&self.siblings) == 2 {
            self.readers.0.borrow_mut().remove(&self.key);
        }
    }
}
