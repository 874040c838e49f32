//! What a session has seen. Its acknowledgements and its readers add to it, without the client.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sennit_wire::{Anchor, ClusterId, Context, PerOrigin, SignedCommit, SignedPositions, Stamp};

use super::{Caller, Pace};
use crate::turns::Turns;

/// A growing [`Context`]. Clones share it.
#[derive(Clone, Debug)]
pub struct SessionState(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    seen: Mutex<Seen>,
    /// Whether `seen` has any hearsay. Every append asks, and most need not take the lock.
    has_hearsay: AtomicBool,
    own_pace: Pace,
    /// Stands in for that, if the caller has a session for each request.
    callers_pace: Option<Arc<Pace>>,
    caller: OnceLock<Box<dyn Caller>>,
    turns: Turns,
}

#[derive(Debug)]
struct Seen {
    context: Context,
    hearsay: Option<Arc<SignedPositions>>,
}

/// Signed positions of this region that a session has only from contexts and bookmarks (C10).
///
/// They may be forged, and a forged one would hide a true one that is not as far. So they are never merged with other
/// sessions'. They go with the session's own appends, until one is acknowledged whose record names them.
pub struct Hearsay {
    session: SessionState,
    positions: Arc<SignedPositions>,
}

impl SessionState {
    pub fn new(cluster: ClusterId) -> Self {
        Self::with_pace(cluster, None)
    }

    pub(crate) fn with_pace(cluster: ClusterId, callers_pace: Option<Arc<Pace>>) -> Self {
        let seen = Seen { context: Context { cluster, ..Context::default() }, hearsay: None };
        let (has_hearsay, own_pace) = (AtomicBool::new(false), Pace::default());
        Self(Arc::new(Shared {
            seen: Mutex::new(seen),
            has_hearsay,
            own_pace,
            callers_pace,
            caller: OnceLock::new(),
            turns: Turns::default(),
        }))
    }

    #[inline]
    pub(super) fn pace(&self) -> &Pace {
        self.0.callers_pace.as_deref().unwrap_or(&self.0.own_pace)
    }

    #[inline]
    pub(crate) fn turns(&self) -> &Turns {
        &self.0.turns
    }

    /// Has its appends withdrawn if this caller leaves.
    pub fn act_for(&self, caller: impl Caller + 'static) {
        self.0.caller.set(Box::new(caller)).expect("a session has one caller");
    }

    #[inline]
    pub(super) fn caller(&self) -> Option<&dyn Caller> {
        self.0.caller.get().map(Box::as_ref)
    }

    pub fn context(&self) -> Context {
        let seen = self.0.seen.lock();
        let mut context = seen.context.clone();
        if let Some(hearsay) = &seen.hearsay {
            context.signed.merge(hearsay.iter());
        }
        context
    }

    #[inline]
    pub(super) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// `signature` is a node's, for the anchor.
    #[inline]
    pub(super) fn see(&self, stamp: Stamp, anchor: Anchor, signature: Option<u64>) {
        let context = &mut self.0.seen.lock().context;
        raise(context, stamp, anchor);
        if let Some(signature) = signature {
            context.signed.raise(stamp.origin(), SignedCommit { record: anchor, signature });
        }
    }

    pub(super) fn see_all(&self, stamps: &PerOrigin<Stamp>, anchors: &PerOrigin<Anchor>) {
        let context = &mut self.0.seen.lock().context;
        stamps.iter().for_each(|(origin, stamp)| raise(context, stamp, anchors[origin]));
    }

    /// Keeps positions that its appends need not bring: the client has them from nodes, or they are of other regions.
    pub(super) fn see_signed(&self, positions: &SignedPositions) {
        self.0.seen.lock().context.signed.merge(positions.iter());
    }

    pub(super) fn add_hearsay(&self, mut positions: SignedPositions) {
        if positions.is_empty() {
            return;
        }
        let mut seen = self.0.seen.lock();
        if let Some(earlier) = &seen.hearsay {
            positions.merge(earlier.iter());
        }
        seen.hearsay = Some(Arc::new(positions));
        self.0.has_hearsay.store(true, Ordering::Release);
    }

    #[inline]
    pub(super) fn hearsay(&self) -> Option<Hearsay> {
        if !self.0.has_hearsay.load(Ordering::Acquire) {
            return None;
        }
        let positions = self.0.seen.lock().hearsay.clone()?;
        Some(Hearsay { session: self.clone(), positions })
    }
}

impl Hearsay {
    pub fn commits(&self) -> impl Iterator<Item = SignedCommit> {
        self.positions.iter().map(|(_, commit)| commit)
    }

    /// The most that it adds to a request.
    pub fn bytes(&self) -> usize {
        self.commits().count() * SignedCommit::MAX_BYTES
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.positions, &other.positions)
    }

    /// The session has seen a record that names these positions, which stands for them from now on.
    pub fn settle(&self) {
        let mut seen = self.session.0.seen.lock();
        if seen.hearsay.as_ref().is_some_and(|it| Arc::ptr_eq(it, &self.positions)) {
            seen.hearsay = None;
            self.session.0.has_hearsay.store(false, Ordering::Release);
        }
    }
}

/// A stamp that has no anchor leaves the last one, which the session has also seen.
#[inline]
fn raise(context: &mut Context, stamp: Stamp, anchor: Anchor) {
    let origin = stamp.origin();
    if stamp > context.seen[origin] {
        context.seen[origin] = stamp;
        if anchor.position.index > 0 {
            context.anchors.0[origin] = anchor;
        }
    }
}
