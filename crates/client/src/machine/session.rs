//! What a session has seen. Its acknowledgements and its readers add to it, without the client.

use std::sync::Arc;

use parking_lot::Mutex;
use sennit_wire::{ClusterId, Context, PerOrigin, Stamp};

/// A growing [`Context`]. Clones share it.
#[derive(Clone, Debug)]
pub struct Session(Arc<Mutex<Context>>);

impl Session {
    pub fn new(cluster: ClusterId) -> Self {
        Self(Arc::new(Mutex::new(Context { cluster, seen: PerOrigin::default() })))
    }

    pub fn context(&self) -> Context {
        *self.0.lock()
    }

    #[inline]
    pub(super) fn see(&self, stamp: Stamp) {
        let seen = &mut self.0.lock().seen[stamp.origin()];
        *seen = stamp.max(*seen);
    }

    pub(super) fn see_all(&self, stamps: &PerOrigin<Stamp>) {
        self.0.lock().seen.merge(stamps);
    }
}
