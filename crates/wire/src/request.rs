//! The conversation between a client and a node. Any request may be lost, and all can be repeated.

use bytes::Bytes;

use crate::{
    Anchor, Append, AppendId, Damage, Generation, Lane, NewTopic, NodeId, NodeInfo, Origin, Ownership,
    Position, Read, ReadAnswer, ReadId, Receipt, Refusal, RegionSettings, RegionUuid, Rejection, Report,
    Selection, SettingsRefusal, ShardRanges, SharedCutoff, SignedCommit, Stamp, Stream, StreamState,
    TlsFault, TopicId, TopicListing, Wire, WriterId, WriterState,
};

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Request {
    /// Answered by [`Response::Pong`]. Also sent as a keep-alive.
    Ping {
        /// Since the connection opened, by the client's monotonic clock.
        sent_nanos: u64,
    },
    /// The answer to a [`Response::Challenge`].
    Echo(u64),
    /// To a lane's head.
    Append(Append),
    /// To a lane's head: fences all earlier incarnations of a named writer. Incarnation 0 asks for
    /// a new one, and goes to the writer's [home](crate::Layout::home) first.
    Fence {
        id: u64,
        lane: Lane,
        writer: WriterId,
    },
    Read(Box<Read>),
    Subscribe(Box<crate::Subscribe>),
    /// Forgets a cursor's waiting read.
    Cancel {
        cursor: u64,
        lane: Lane,
    },
    /// To a lane's head: raises its clock to a local stamp that the client has seen. No answer.
    AdvanceClock {
        lane: Lane,
        stamp: Stamp,
    },
    /// To a lane's head: asks for a stream state that covers everything acknowledged or delivered on the
    /// selected shards before now.
    End {
        id: u64,
        lane: Lane,
        selection: Selection,
    },
    Report {
        id: u64,
        /// Each head is to compare its lane with the bucket, unless it has done so within this time. The answer does not
        /// wait for that, but [says so](crate::BucketReport::is_unchecked).
        checked_within_ms: Option<u64>,
    },
    /// To every node of a region, until reports show that it has taken effect.
    Admin {
        id: u64,
        command: AdminCommand,
    },
    /// To any replica of the anchor's lane: asks whether the region has the history that a stamp is from.
    /// A remote stamp must have been admitted. One that cannot tell answers [`ReadAnswer::Elsewhere`].
    Verify {
        id: u64,
        stamp: Stamp,
        anchor: Anchor,
        /// The furthest place that the anchor stands for, be it an entry or a bound. A restore may have kept all up to
        /// there, though not the anchor's record.
        place: Option<Stamp>,
    },
    /// To any replica of the epoch lane: asks for up to `limit` topics, by id, from its committed state.
    Topics {
        id: u64,
        from: TopicId,
        limit: u32,
    },
    /// To the epoch lane's head: creates the topic unless its id is taken. Either way the answer lists that id.
    CreateTopic {
        id: u64,
        topic: NewTopic,
    },
    /// To the epoch lane's head: changes a topic's retention and configs, if they still have
    /// [this digest](crate::TopicDefinition::settings_digest). So a request that was long delayed cannot undo a later one.
    /// Either way the answer lists that id.
    ChangeTopic {
        id: u64,
        topic: TopicId,
        /// None only asks.
        digest: Option<u64>,
        change: crate::TopicChange,
    },
    /// To a lane's head: raises the cutoffs of some of its shards.
    Trim {
        id: u64,
        lane: Lane,
        cutoffs: Vec<SharedCutoff>,
        /// The furthest record that the client has seen in each lane.
        seen: Vec<SignedCommit>,
    },
    /// To any replica of the lane: asks how far the stream's selected shards are trimmed. One that cannot tell answers
    /// [`ReadAnswer::Elsewhere`].
    Cutoffs {
        id: u64,
        stream: Stream,
        selection: Selection,
        /// It leaves out what retention has taken.
        only_trims: bool,
    },
    /// To the epoch lane's head: changes the region's settings, if these are their next revision. Either way the answer
    /// has the present ones. So a request that was long delayed cannot undo a later one.
    SetSettings {
        id: u64,
        settings: Box<RegionSettings>,
        /// The operator has copied every object to the new bucket.
        is_bucket_copied: bool,
    },
    /// To the epoch lane's head: the region's bucket was emptied, and is to be marked as the region's again. The answer
    /// has the region's settings.
    MarkBucket {
        id: u64,
    },
    /// To the epoch lane's head. It is told to retry until every lane of the region refuses the topic's appends.
    DeleteTopic {
        id: u64,
        topic: TopicId,
    },
    /// To the epoch lane's head: begins to raise a topic's count of shards, if it can have this one. The answer has the topic.
    ResizeTopic {
        id: u64,
        topic: TopicId,
        shards: u32,
    },
    /// To the epoch lane's head: begins a [`LoosePeriod`](crate::LoosePeriod) for the shard's topic, unless it has one
    /// that will do. It needs the grant to append to the shard. The answer has the topic.
    LoosenKeys {
        id: u64,
        shard: crate::Shard,
        stride: u32,
    },
    /// To the head of the stream's lane: asks how many entries each shard has there, stamped at or below `at`.
    Count {
        id: u64,
        stream: Stream,
        shards: Vec<crate::Shard>,
        at: crate::CountAt,
    },
    /// To any node: asks for the clock of each lane that it is a member of.
    Clocks {
        id: u64,
    },
    /// To the epoch lane's head: opens the next epoch, if this one is still the newest. No answer.
    OpenEpoch {
        after: crate::Epoch,
    },
    /// To the epoch lane's head: claims the name with this hash if it is free, and asks who owns it.
    ClaimName {
        id: u64,
        name: u64,
        /// The [outline](ShardRanges::outline) of what the token may append to.
        reach: ShardRanges,
        /// Claims it even if it is not free. Its earlier owners committed all numbers up to this one, and no others.
        takeover: Option<u64>,
        /// The sum of every lane's [`overruled_ms`](crate::WriterState::overruled_ms), which each overrule changes.
        overrules: u64,
    },
    /// To the epoch lane's head: orders an erasure in every region, and deletes its topics. It is told to retry until no reader
    /// of this region gets the entries, and is then answered by [`Response::Trimmed`].
    Erase {
        id: u64,
        erasure: Box<crate::Erasure>,
    },
    /// To the epoch lane's head: asks whether the region has committed this order. Answered by [`Response::ErasureFound`].
    FindErasure {
        id: u64,
        erasure: Box<crate::Erasure>,
    },
    /// To the epoch lane's head: logs an entry that says nothing, so that the other regions have something to answer. Answered by
    /// [`Response::Trimmed`] once that is committed.
    MarkCatalogue {
        id: u64,
    },
}

impl Request {
    /// Decodes a client's request, and says how much memory its lists take. An item can take a hundred times its bytes,
    /// so they may have only 1 MiB, and four bytes for each of the request's. A list of distinct shards needs less.
    pub fn from_client(message: Bytes, version: u32) -> Result<(Self, usize), crate::Malformed> {
        let max_list_bytes = (1 << 20) + 4 * message.len();
        Self::from_bytes_within(message, version, max_list_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Response {
    /// Sent when a client connects, and whenever the routes change.
    Routes(Box<Routes>),
    /// The newest committed local stamp that the node knows. Also follows the first routes.
    Pong {
        clock: Stamp,
        /// The random number that the region drew when it was made, or zero if the node has yet to
        /// hear it. A node says it again as soon as it changes.
        region_uuid: RegionUuid,
        /// The node serves a lane under a controller. Otherwise its clock may be of any age.
        is_current: bool,
    },
    Receipt {
        lane: Lane,
        id: AppendId,
        receipt: Receipt,
        /// The lane's newest committed record, which [anchors](Anchor) the stamp.
        position: Position,
        /// If the head is batching, when it takes batches.
        timing: Option<BatchTiming>,
        /// For an atomic append: a record with which each other lane had its part. An answer to a retry may lack them.
        parts: Vec<Anchor>,
        /// With the lane and the position, it makes a [`SignedCommit`].
        signature: Option<u64>,
        /// How long requests are waiting for the node's CPU, or zero if it is keeping up. No wait for a disk or a peer counts.
        lag_ms: u16,
    },
    /// The node is not that lane's head, or has no room. It says nothing about any append's fate.
    /// Send again what is outstanding on the lane: all of it after new routes, or else the oldest after a short wait.
    Retry {
        lane: Lane,
    },
    Fenced {
        id: u64,
        writer_state: Box<WriterState>,
    },
    Read {
        id: ReadId,
        answer: ReadAnswer,
    },
    Update(Box<crate::Update>),
    /// The node has missed a request of this subscription, or the token does not grant one.
    Unsubscribed {
        id: u64,
    },
    End {
        id: u64,
        stream_state: Box<StreamState>,
        /// Where the head's copies of the lane end, which [anchors](Anchor) all that it has admitted.
        copies: Vec<(Origin, Position)>,
        /// With the lane and the state's position, it makes a [`SignedCommit`].
        signature: Option<u64>,
    },
    Report {
        id: u64,
        report: Box<Report>,
    },
    /// The order was heard. It may not have taken effect.
    AdminAck {
        id: u64,
    },
    /// A fence, end, report or order will not be served.
    Refused {
        id: u64,
        refusal: Refusal,
    },
    /// The append had to queue at its head, so its writer should keep less in flight there. It says
    /// nothing about the append's fate.
    Crowded {
        lane: Lane,
        id: AppendId,
    },
    Verified {
        id: u64,
        /// The region holds another record in the anchor's place, or has gone on without it.
        has_diverged: bool,
    },
    Topics {
        id: u64,
        /// The epoch lane's clock. The answer has every definition that was logged by then.
        clock: Stamp,
        topics: Vec<TopicListing>,
    },
    /// One for each shard that was asked for, in order.
    Counts {
        id: u64,
        counts: Vec<crate::Counting>,
        /// The last record that retention has dropped from the stream.
        last_dropped: Box<StreamState>,
    },
    /// The offset of a run's first entry, which the others follow. It comes just before the run's receipt, if nothing
    /// can still be stamped before the run or inside it.
    RunOffset {
        lane: Lane,
        id: AppendId,
        offset: Box<crate::RunOffset>,
    },
    Clocks {
        id: u64,
        /// In order of lane.
        lanes: Vec<LaneClock>,
        /// As in [`Routes`].
        fence: crate::Epoch,
    },
    /// How many shards of deleted topics the node knows of. It is sent on connecting, and whenever it rises.
    /// The same goes for the region's newest [fence](crate::StreamState::fence).
    TopicNews {
        deleted_shards: u64,
        fence: crate::Epoch,
    },
    /// The trim is committed.
    Trimmed {
        id: u64,
        /// The lane's. What the client appends next follows it, so no restore has that without the trim.
        clock: Stamp,
    },
    Cutoffs {
        id: u64,
        cutoffs: Vec<SharedCutoff>,
        expired: Box<crate::Expired>,
        /// Those of the cutoffs that the region took over from others as it joined.
        missed: Vec<SharedCutoff>,
        /// The last record that the stream has dropped.
        last_dropped: Box<StreamState>,
    },
    Settings {
        id: u64,
        settings: Box<RegionSettings>,
        /// Why they were not changed, if the request had their next revision.
        refusal: Option<SettingsRefusal>,
    },
    /// A fragment of a large page or update, or a piece of one, [sent ahead](Self::take_parts) of the rest.
    PagePart {
        cursor: u64,
        bytes: crate::Fragment,
        /// How much of the fragment is still to come.
        left_bytes: u64,
    },
    NameClaimed {
        id: u64,
        /// No earlier than the claim, so that the writer's entries come after that in every region.
        clock: Stamp,
        ownership: Ownership,
    },
    /// The client has been silent, so what comes from it now may be old. It may change nothing until it [echoes](Request::Echo) this.
    Challenge(u64),
    /// This [`Request::End`] waits for an atomic append that another lane has yet to decide.
    Held {
        id: u64,
        coordinator: Lane,
    },
    /// The node has been listening, and has missed a ping. Unless the client was paused, its link is cut in one direction.
    Unheard,
    /// Each lane with shards that has been overruled, and the newest generation that was allowed to open so. If there are
    /// any, it comes before each [`Self::Routes`].
    Overrules(Vec<(Lane, Generation)>),
    /// The token is over a quota, so the node is holding these back. It drops the appends unless a ping answers this.
    Throttled {
        /// The oldest that it holds of each sequence.
        appends: Vec<(Lane, AppendId)>,
        /// Each [flow](Self::bulk_flow) that has pages or updates waiting.
        flows: Vec<u64>,
    },
    /// This atomic append has reached a node that is far behind. Its receipt would say so too, but only after several more waits.
    Lagging {
        lane: Lane,
        id: AppendId,
        lag_ms: u16,
    },
    ErasureFound {
        id: u64,
        is_ordered: bool,
    },
}

/// The [flow](Response::bulk_flow) of a subscription's updates. No cursor of the SDK has this number.
pub const SUBSCRIPTION_FLOW: u64 = 0;

impl Response {
    /// If others may overtake it, its flow in the connection's [`FairQueue`](crate::FairQueue): its read's cursor.
    /// A client that replays must not wait behind those pages for its acknowledgements, or for its other reads.
    pub fn bulk_flow(&self) -> Option<u64> {
        match self {
            Self::Read { id, answer } if !answer.is_warning() => Some(id.cursor),
            Self::Update(_) => Some(SUBSCRIPTION_FLOW),
            _ => None,
        }
    }
}

/// The newest record that a member knows to be committed. It is of the generation that the member is still in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct LaneClock {
    pub newest: Anchor,
    pub clock: Stamp,
}

/// How long an append waited for the first group commit after its head took it up. Its client could have sent it that
/// much later, and so learns when to send the next, with no need of a common clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct BatchTiming {
    pub waited_us: u32,
    /// The time from one group commit to the next.
    pub length_us: u32,
}

/// Why a client can get nothing done until an operator acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum Outage {
    #[error(
        "all of the region's data folders are empty; mount its disks, or if it is new, run `sennit admin found`"
    )]
    Unfounded,
    #[error(
        "the region has stopped, because it is retired, or has found two histories of itself, as after a restore \
         from a backup; see `sennit status`"
    )]
    Stopped,
    /// A client finds this out for itself. No node says it.
    #[error(
        "the region has lost records that this client has seen, as after a restore from a backup; connect \
         again, and discard its bookmarks and contexts"
    )]
    RolledBack,
    /// Nor does any node say this. It fails only what has waited in vain for such a node.
    #[error(
        "a node that this needs does not accept the token, though others do; copy tokens.toml to every node, and \
         see `sennit status`"
    )]
    TokenUnknown,
    /// Nor this. The client's state can no longer be trusted, so it lasts for as long as the client does.
    #[error("a task of this client has panicked; connect again, and please report this")]
    Panicked,
    /// Nor these two. They end when a node accepts the client again.
    #[error("the nodes turn this client away: {0}")]
    Rejected(Rejection),
    #[error("this client cannot connect to the nodes: {0}")]
    Tls(TlsFault),
}

/// An operator's instruction to a region's controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum AdminCommand {
    /// Moves every replica off the node, without ever having fewer copies.
    Drain(NodeId),
    /// Undoes a drain or an exclusion.
    Enlist(NodeId),
    /// Declares the node and its disk gone for good, so that nothing waits to hear from it again.
    Forget(NodeId),
    /// Lets a waiting lane go on from the best log that it can find. This can lose entries.
    Overrule(Lane),
    /// Gives another region up for good, so that nothing waits for it. It is the last step of retiring one.
    Retire(Origin),
    /// Starts a new, empty region on nodes whose disks are all empty. Any other region ignores it.
    Found,
    /// Lets the region go on without a node that is down, until it returns or is enlisted.
    Exclude(NodeId),
    /// Moves the whole cluster to this protocol version, for good. Every node must already be able to speak it.
    Finalize(u32),
    /// Lets the region go on without records that it has lost. It is ignored unless they are
    /// [unrepairable](crate::BucketReport::unrepairable), or are its own and [damaged](crate::ReplicaReport::damaged).
    AcceptLoss(Damage),
    /// Has this region take no more appends, while it goes on shipping. It is the first step of retiring it.
    StopAppends,
    /// Lets a region whose disks were copied or moved write to the bucket that they name. It is part of `mark-bucket`.
    AdoptBucket,
    /// [`Self::Found`], for a region that is added to a cluster. `elders` has bit N set if origin N was founded earlier.
    /// The region serves no topic and no writer's name until it knows what those regions knew.
    Join { elders: u16 },
    /// Has the whole cluster split its lanes until so many have shards. It is ignored if there are as many already, or if
    /// that is above [`Layout::max_lanes`](crate::Layout::max_lanes).
    Grow { lanes: u16 },
    /// Has each node read its cluster file again, and take the regions that have been added to it.
    ReadRegions,
}

/// Where a region's lanes are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Routes {
    /// The controller, and its count of maps. Higher is newer. Zero until the node has heard from a controller.
    ///
    /// One that was formed at protocol version 5 is named by the generation that it counts from, and any other by its
    /// controller epoch. The former are all higher.
    pub version: (u64, u64),
    pub nodes: Vec<NodeInfo>,
    /// Indexed by lane, the epoch lane included. Empty until the lanes have been placed.
    pub lanes: Vec<Route>,
    /// The regions' names in the node's cluster file, by origin. They may be more than the client's file lists.
    pub regions: Vec<String>,
    /// Why the node takes no appends, if the cause is the whole region's.
    pub outage: Option<Outage>,
    /// The limit in the node's cluster file.
    pub max_entry_bytes: Option<u32>,
    /// For [`ProducerId::after_restores`](crate::ProducerId::after_restores).
    pub restores: u32,
    pub numberings: crate::OffsetNumberings,
    /// Every region's, as far as the node knows. They do not depend on `version`. A node sends new ones before anything
    /// that it has committed since (X4).
    pub splits: crate::Splits,
    /// The newest [fence](crate::StreamState::fence) that the node has committed. `splits` has all that the region had logged by then.
    pub fence: crate::Epoch,
    /// How many data lanes the region has been asked to grow to. Zero if it has never been asked.
    pub wanted_lanes: u16,
    /// How many data lanes have opened in the region, whether or not they have shards yet.
    pub open_lanes: u16,
    /// For each lane, a node that changes only when it stops. It is empty until the lanes are placed, or if none serves Kafka's clients.
    pub brokers: Vec<NodeId>,
}

impl Routes {
    pub fn controller_epoch(&self) -> u64 {
        let is_generation = self.version.0 > Generation(u64::MAX).controller_epoch();
        if is_generation { Generation(self.version.0).controller_epoch() } else { self.version.0 }
    }

    /// Whether the record is sure to be from this controller, and so from the region's present history.
    pub fn has_issued(&self, Anchor { lane, position }: Anchor) -> bool {
        let is_near = |route: &Route| route.generation.block() == position.generation.block();
        position.generation.controller_epoch() == self.controller_epoch()
            && (self.controller_epoch() == self.version.0
                || self.lanes.get(usize::from(lane.0)).is_some_and(is_near))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Route {
    pub generation: Generation,
    /// The head first.
    pub replicas: Vec<NodeId>,
}
