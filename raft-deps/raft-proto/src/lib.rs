//! Stands in for `raft-proto`, which generates these types with `protoc`. See `raft-deps/README.md`.
//!
//! The types and the four rules in this file follow `raft-proto` 0.7.0, which is
//! Copyright TiKV Project Authors, under Apache-2.0.

pub mod eraftpb;

use std::borrow::Cow;
use std::collections::BTreeSet;

pub use eraftpb as prelude;
use eraftpb::{
    ConfChange, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Snapshot,
};

pub fn new_conf_change_single(node_id: u64, change_type: ConfChangeType) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id }
}

/// Whether two configurations are the same, in whatever order they list their members.
pub fn conf_state_eq(one: &ConfState, other: &ConfState) -> bool {
    let sets = |state: &ConfState| {
        [&state.voters, &state.learners, &state.voters_outgoing, &state.learners_next]
            .map(|members| members.iter().copied().collect::<BTreeSet<_>>())
    };
    sets(one) == sets(other) && one.auto_leave == other.auto_leave
}

impl Snapshot {
    pub fn is_empty(&self) -> bool {
        self.get_metadata().index == 0
    }
}

impl ConfChangeV2 {
    /// If this change needs joint consensus: whether Raft leaves the joint configuration by itself.
    pub fn enter_joint(&self) -> Option<bool> {
        match self.transition {
            ConfChangeTransition::Auto => (self.changes.len() > 1).then_some(true),
            ConfChangeTransition::Implicit => Some(true),
            ConfChangeTransition::Explicit => Some(false),
        }
    }

    pub fn leave_joint(&self) -> bool {
        self.transition == ConfChangeTransition::Auto && self.changes.is_empty()
    }
}

/// A change of members in either of its two forms.
pub trait ConfChangeI {
    fn into_v2(self) -> ConfChangeV2;
    fn as_v2(&self) -> Cow<'_, ConfChangeV2>;
    fn as_v1(&self) -> Option<&ConfChange>;
}

impl ConfChangeI for ConfChange {
    fn into_v2(self) -> ConfChangeV2 {
        let changes = vec![new_conf_change_single(self.node_id, self.change_type)];
        ConfChangeV2 { transition: ConfChangeTransition::Auto, changes, context: self.context }
    }

    fn as_v2(&self) -> Cow<'_, ConfChangeV2> {
        Cow::Owned(self.clone().into_v2())
    }

    fn as_v1(&self) -> Option<&ConfChange> {
        Some(self)
    }
}

impl ConfChangeI for ConfChangeV2 {
    fn into_v2(self) -> ConfChangeV2 {
        self
    }

    fn as_v2(&self) -> Cow<'_, ConfChangeV2> {
        Cow::Borrowed(self)
    }

    fn as_v1(&self) -> Option<&ConfChange> {
        None
    }
}

impl<V: IntoIterator<Item = u64>, L: IntoIterator<Item = u64>> From<(V, L)> for ConfState {
    fn from((voters, learners): (V, L)) -> Self {
        Self { voters: Vec::from_iter(voters), learners: Vec::from_iter(learners), ..Self::default() }
    }
}
