//! Members that joined under release 0.5.0, which logged no rosters.
//!
//! One placeholder stands for them all, for as long as they need to find their new coordinator. Each that calls in meanwhile
//! is adopted, and so keeps its partitions and its places in them. The placeholder's session then ends, and the rebalance
//! finds out what they subscribe to, and which partitions have lost their members.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::{Identity, MAX_MEMBERS, Member, Membership, OVERHEAD_BYTES, Phase};

const PLACEHOLDER: &str = "members-from-before-the-upgrade";
/// librdkafka's longest wait to connect again, and a heartbeat's interval, with a margin.
const ADOPTION_WAIT: Duration = Duration::from_secs(15);
/// A heartbeat says neither, so these are Kafka's defaults.
const SESSION_TIMEOUT: Duration = Duration::from_secs(45);
const REBALANCE_TIMEOUT: Duration = Duration::from_secs(300);

impl Membership {
    pub fn unlisted(protocol_type: String, running_at_ms: u64, now: Instant) -> Self {
        let members = [(PLACEHOLDER.into(), Member::unlisted(None, ADOPTION_WAIT, now))].into();
        Self {
            phase: Phase::Stable,
            protocol_type,
            members,
            running_at_ms: Some(running_at_ms),
            ..Self::default()
        }
    }

    pub(super) fn is_adopting(&self) -> bool {
        self.members.get(PLACEHOLDER).is_some_and(|it| !it.is_dismissed)
    }

    pub fn is_adopted(&self, id: &str) -> bool {
        self.members.get(id).is_some_and(Member::is_unlisted)
    }

    /// Returns whether the caller has just become a member.
    pub fn adopt(&mut self, who: Identity, generation: i32, now: Instant) -> bool {
        let is_adopted = self.is_adopting()
            && generation >= self.generation.max(1)
            && self.members.len() < MAX_MEMBERS
            && who.id.len() <= OVERHEAD_BYTES
            && !self.members.contains_key(who.id)
            && who.instance.and_then(|instance| self.id_of(instance)).is_none();
        if is_adopted {
            self.members.insert(who.id.into(), Member::unlisted(who.instance, SESSION_TIMEOUT, now));
            self.generation = generation;
            self.revision += 1;
        }
        is_adopted
    }
}

impl Member {
    /// Nothing is known of its protocols until it joins again.
    pub(super) fn is_unlisted(&self) -> bool {
        self.protocols.is_empty()
    }

    fn unlisted(instance: Option<&str>, session_timeout: Duration, now: Instant) -> Self {
        Self {
            instance: instance.map(Into::into),
            client_id: String::new(),
            session_timeout,
            rebalance_timeout: REBALANCE_TIMEOUT,
            protocols: Vec::new(),
            assignment: Bytes::new(),
            is_dismissed: false,
            is_inherited: true,
            heard_at: now,
            waiting: None,
        }
    }
}
