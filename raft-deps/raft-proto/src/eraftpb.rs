//! The types of `eraftpb.proto`, field for field, with the accessors that `raft` and Sennit call.

use std::sync::LazyLock;

use bytes::Bytes;
use sennit_wire::Wire;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum EntryType {
    #[default]
    EntryNormal,
    EntryConfChange,
    EntryConfChangeV2,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Entry {
    pub entry_type: EntryType,
    pub term: u64,
    pub index: u64,
    pub data: Bytes,
    pub context: Bytes,
    pub sync_log: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotMetadata {
    pub conf_state: Option<ConfState>,
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub data: Bytes,
    pub metadata: Option<SnapshotMetadata>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MessageType {
    #[default]
    MsgHup,
    MsgBeat,
    MsgPropose,
    MsgAppend,
    MsgAppendResponse,
    MsgRequestVote,
    MsgRequestVoteResponse,
    MsgSnapshot,
    MsgHeartbeat,
    MsgHeartbeatResponse,
    MsgUnreachable,
    MsgSnapStatus,
    MsgCheckQuorum,
    MsgTransferLeader,
    MsgTimeoutNow,
    MsgReadIndex,
    MsgReadIndexResp,
    MsgRequestPreVote,
    MsgRequestPreVoteResponse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    pub msg_type: MessageType,
    pub to: u64,
    pub from: u64,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub entries: Vec<Entry>,
    pub commit: u64,
    pub commit_term: u64,
    pub snapshot: Option<Snapshot>,
    pub request_snapshot: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub deprecated_priority: u64,
    pub priority: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum ConfChangeTransition {
    #[default]
    Auto,
    Implicit,
    Explicit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConfState {
    pub voters: Vec<u64>,
    pub learners: Vec<u64>,
    pub voters_outgoing: Vec<u64>,
    pub learners_next: Vec<u64>,
    pub auto_leave: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum ConfChangeType {
    #[default]
    AddNode,
    RemoveNode,
    AddLearnerNode,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ConfChange {
    pub change_type: ConfChangeType,
    pub node_id: u64,
    pub context: Bytes,
    pub id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ConfChangeSingle {
    pub change_type: ConfChangeType,
    pub node_id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ConfChangeV2 {
    pub transition: ConfChangeTransition,
    pub changes: Vec<ConfChangeSingle>,
    pub context: Bytes,
}

/// Writes accessors, each as `KIND name(field) -> Type`. An optional field reads as its default while unset.
macro_rules! accessors {
    ($owner:ty: $($kind:ident $name:ident($field:ident) -> $type:ty),+ $(,)?) => {
        impl $owner {
            $(accessors!(@$kind $name $field $type);)+
        }
    };
    (@copy $name:ident $field:ident $type:ty) => {
        pub fn $name(&self) -> $type { self.$field }
    };
    (@borrow $name:ident $field:ident $type:ty) => {
        pub fn $name(&self) -> &$type { &self.$field }
    };
    (@borrow_mut $name:ident $field:ident $type:ty) => {
        pub fn $name(&mut self) -> &mut $type { &mut self.$field }
    };
    (@set $name:ident $field:ident $type:ty) => {
        pub fn $name(&mut self, value: $type) { self.$field = value.into() }
    };
    (@take $name:ident $field:ident $type:ty) => {
        pub fn $name(&mut self) -> $type { std::mem::take(&mut self.$field) }
    };
    (@optional $name:ident $field:ident $type:ty) => {
        pub fn $name(&self) -> &$type {
            static UNSET: LazyLock<$type> = LazyLock::new(<$type>::default);
            self.$field.as_ref().unwrap_or(&UNSET)
        }
    };
    (@optional_mut $name:ident $field:ident $type:ty) => {
        pub fn $name(&mut self) -> &mut $type { self.$field.get_or_insert_default() }
    };
    (@optional_take $name:ident $field:ident $type:ty) => {
        pub fn $name(&mut self) -> $type { self.$field.take().unwrap_or_default() }
    };
}

accessors! { Entry:
    copy get_entry_type(entry_type) -> EntryType,
    copy get_index(index) -> u64,
    copy get_term(term) -> u64,
    borrow get_data(data) -> [u8],
    take take_data(data) -> Bytes,
    set set_entry_type(entry_type) -> EntryType,
}

accessors! { SnapshotMetadata:
    optional get_conf_state(conf_state) -> ConfState,
    optional_take take_conf_state(conf_state) -> ConfState,
    set set_conf_state(conf_state) -> ConfState,
}

accessors! { Snapshot:
    optional get_metadata(metadata) -> SnapshotMetadata,
    optional_mut mut_metadata(metadata) -> SnapshotMetadata,
    optional_take take_metadata(metadata) -> SnapshotMetadata,
}

accessors! { Message:
    copy get_msg_type(msg_type) -> MessageType,
    copy get_index(index) -> u64,
    optional get_snapshot(snapshot) -> Snapshot,
    borrow_mut mut_entries(entries) -> Vec<Entry>,
    take take_context(context) -> Bytes,
    take take_entries(entries) -> Vec<Entry>,
    optional_take take_snapshot(snapshot) -> Snapshot,
    set set_msg_type(msg_type) -> MessageType,
    set set_index(index) -> u64,
    set set_commit(commit) -> u64,
    set set_entries(entries) -> Vec<Entry>,
    set set_snapshot(snapshot) -> Snapshot,
}

accessors! { ConfState:
    borrow get_voters(voters) -> [u64],
    borrow get_learners(learners) -> [u64],
    borrow get_voters_outgoing(voters_outgoing) -> [u64],
    borrow get_learners_next(learners_next) -> [u64],
    set set_voters(voters) -> Vec<u64>,
    set set_learners(learners) -> Vec<u64>,
    set set_voters_outgoing(voters_outgoing) -> Vec<u64>,
    set set_learners_next(learners_next) -> Vec<u64>,
}

accessors! { ConfChangeSingle:
    copy get_change_type(change_type) -> ConfChangeType,
}
