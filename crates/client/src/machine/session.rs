//! What a session has seen. Its acknowledgements and its readers add to it, without the client.

use std::sync::Arc;

use parking_lot::Mutex;
use sennit_wire::{Anchor, ClusterId, Context, PerOrigin, Stamp, Trailing};

/// A growing [`Context`]. Clones share it.
#[derive(Clone, Debug)]
pub struct SessionState(Arc<Mutex<Context>>);

impl SessionState {
    pub fn new(cluster: ClusterId) -> Self {
        Self(Arc::new(Mutex::new(Context {
            cluster,
            seen: PerOrigin::default(),
            anchors: Trailing::default(),
        })))
    }

    pub fn context(&self) -> Context {
        *self.0.lock()
    }

    #[inline]
    pub(super) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    #[inline]
    pub(super) fn see(&self, stamp: Stamp, anchor: Anchor) {
        raise(&mut self.0.lock(), stamp, anchor);
    }

    pub(super) fn see_all(&self, stamps: &PerOrigin<Stamp>, anchors: &PerOrigin<Anchor>) {
        let context = &mut self.0.lock();
        stamps.iter().for_each(|(origin, stamp)| raise(context, stamp, anchors[origin]));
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
