//! What a session has seen. Its acknowledgements and its readers add to it, without the client.

use std::sync::Arc;

use parking_lot::Mutex;
use sennit_wire::{Anchor, ClusterId, Context, Origin, PerOrigin, SignedCommit, Stamp, Trailing};

/// A growing [`Context`]. Clones share it.
#[derive(Clone, Debug)]
pub struct SessionState(Arc<Mutex<Context>>);

impl SessionState {
    pub fn new(cluster: ClusterId) -> Self {
        Self(Arc::new(Mutex::new(Context {
            cluster,
            seen: PerOrigin::default(),
            anchors: Trailing::default(),
            commits: Trailing::default(),
        })))
    }

    pub fn context(&self) -> Context {
        self.0.lock().clone()
    }

    #[inline]
    pub(super) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    #[inline]
    pub(super) fn see(&self, stamp: Stamp, anchor: Anchor) {
        raise(&mut self.0.lock(), stamp, anchor);
    }

    /// Keeps another context's signed records, to pass them on in this one's.
    pub(super) fn carry(&self, commits: &[(Origin, SignedCommit)]) {
        add_commits(&mut self.0.lock(), commits.iter().copied());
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

impl super::ClientCore {
    /// The session's context, with the nodes' word for all that it may have seen.
    pub fn context_of(&self, session: &SessionState) -> Context {
        let (mut context, here) = (session.context(), self.view.origin);
        if context.anchors.0[here].position.index > 0 {
            add_commits(&mut context, self.view.signed_commits.all().into_iter().map(|it| (here, it)));
        }
        context
    }
}

/// Keeps the furthest of each lane.
fn add_commits(context: &mut Context, more: impl Iterator<Item = (Origin, SignedCommit)>) {
    let commits = &mut context.commits.0;
    commits.extend(more);
    commits.sort_by_key(|(origin, it)| (*origin, it.record.lane, std::cmp::Reverse(it.record.position)));
    commits.dedup_by_key(|(origin, it)| (*origin, it.record.lane));
}
