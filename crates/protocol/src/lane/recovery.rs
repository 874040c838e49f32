//! How a new head finds a log that has every committed record.
//!
//! A record is committed once *all* members of its generation have synced it. So one member that
//! has not restarted since is a **witness**: it has whatever was committed, and once it is sealed
//! that generation commits no more. A member that has restarted proves nothing, because an old
//! copy of a disk looks whole. Without a witness, the head must hear from every member.
//!
//! The one exception is a member that has been *excluded*, by an operator or after `exclude_after`.
//! The head then trusts the disks of the other members, provided that enough of them are their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{NodeId, Position, Time};

use super::{Kind, Log, Sealed};
use crate::control::{Member, Placement, Roster};
use crate::head::Head;
use crate::host::Host;

const ASK_EVERY: Duration = Duration::from_millis(50);
const FETCH_EVERY: Duration = Duration::from_millis(200);

/// A replica that has stopped answering cannot hand over its log, so another is looked for.
const ANSWER_LASTS: Duration = Duration::from_secs(1);

/// How long an overruled lane listens before it takes the best that it has heard of.
const OVERRULE_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Recovery {
    placement: Placement,
    answers: BTreeMap<NodeId, (Sealed, Time)>,
    /// The followers that have taken up their role. The others would ignore a transfer.
    joined: BTreeSet<NodeId>,
    began: Time,
    asked: Time,
    fetch_again: Time,
}

impl Recovery {
    pub fn begin(host: &mut Host, log: &Log, placement: Placement) -> Self {
        let now = host.now;
        let (answers, joined) = Default::default();
        let mut recovery = Self { placement, answers, joined, began: now, asked: now, fetch_again: now };
        recovery.ask(host, log);
        recovery
    }

    fn ask(&mut self, host: &mut Host, log: &Log) {
        self.asked = host.now;
        let rosters = self.placement.earlier.iter().chain([&self.placement.roster]);
        // If every member is lost, the best log is on some node that holds the lane's history.
        let holders = host.map.present_nodes().filter(|_| self.placement.overruled);
        let mut nodes: Vec<_> =
            rosters.flat_map(Roster::nodes).chain(holders).filter(|node| *node != host.me.node).collect();
        nodes.sort();
        nodes.dedup();
        for node in nodes {
            log.tell(host, node, self.placement.generation(), Kind::Seal);
        }
    }

    pub fn hear(&mut self, host: &Host, from: NodeId, sealed: Sealed) {
        self.answers.insert(from, (sealed, host.now));
    }

    pub fn hear_joined(&mut self, host: &Host, from: NodeId, sealed: Sealed) {
        self.joined.insert(from);
        self.hear(host, from, sealed);
    }

    pub fn tick(&mut self, host: &mut Host, log: &Log) {
        self.answers.retain(|_, (_, heard)| host.now - *heard < ANSWER_LASTS);
        if host.now - self.asked >= ASK_EVERY {
            self.ask(host, log);
        }
    }

    /// Becomes the head once this replica's own log is known to be complete.
    pub fn advance(&mut self, host: &mut Host, log: &Log) -> Option<Head> {
        let mine = log.sealed(host);
        self.hear(host, host.me.node, mine.clone());
        let (holder, best) = self.best();
        let overruled = self.placement.overruled && host.now - self.began >= OVERRULE_AFTER;
        if self.is_complete(host, mine.last) || (overruled && mine.last == best) {
            let is_fork = mine.last.generation.incarnation() != self.placement.generation().incarnation()
                || self.placement.overruled
                || !self.in_doubt(mine.last).all(|roster| self.is_witnessed(roster, mine.last));
            let mut head = Head::open(host, log, &self.placement, is_fork);
            for (node, (theirs, _)) in self.answers.iter().filter(|(node, _)| self.joined.contains(node)) {
                head.catch_up(host, log, *node, theirs, 0);
            }
            return Some(head);
        }
        if (overruled || self.is_complete(host, best)) && host.now >= self.fetch_again {
            reached!("a new head fetched a better log than its own");
            self.fetch_again = host.now + FETCH_EVERY;
            log.tell(host, holder, self.placement.generation(), Kind::Fetch(mine));
        }
        None
    }

    fn best(&self) -> (NodeId, Position) {
        let logs = self.answers.iter().map(|(node, (sealed, _))| (*node, sealed.last));
        logs.max_by_key(|(_, last)| *last).unwrap_or_default()
    }

    /// Whether a log that ends at `last` is sure to have every committed record.
    fn is_complete(&self, host: &Host, last: Position) -> bool {
        last.generation >= self.placement.active
            && self.in_doubt(last).all(|roster| self.vouches(host, roster, last))
    }

    /// The generations that could have committed something beyond `last`. The head that wrote
    /// `last` had already accounted for those before its own.
    fn in_doubt(&self, last: Position) -> impl Iterator<Item = &Roster> {
        self.placement.earlier.iter().filter(move |roster| roster.generation >= last.generation)
    }

    fn no_further(&self, node: NodeId, last: Position) -> Option<&Sealed> {
        self.answers.get(&node).map(|(sealed, _)| sealed).filter(|sealed| sealed.last <= last)
    }

    fn is_witnessed(&self, roster: &Roster, last: Position) -> bool {
        roster
            .members
            .iter()
            .any(|member| self.no_further(member.node, last).is_some_and(|it| it.run == member.run))
    }

    fn vouches(&self, host: &Host, roster: &Roster, last: Position) -> bool {
        let no_further = |node| self.no_further(node, last);
        let accounted_for = |node| {
            host.map.is_forgotten(node) || no_further(node).is_some_and(|it| it.commit_seen <= last.index)
        };
        // An empty disk, or a copy from before the lane's last known generation, is not the lane's own.
        let holds_lane = |it: &Sealed| it.last.index > 0 && it.last.generation >= self.placement.active;
        // But a member of a later generation may never have had a record. Its disk is known by having served its run.
        let is_unconfirmed = roster.generation > self.placement.active;
        let has_own_disk = |member: &&Member| {
            no_further(member.node)
                .is_some_and(|it| holds_lane(it) || is_unconfirmed && it.boots.contains(member.run))
        };
        let own_disks = roster.members.iter().filter(has_own_disk).count();
        let is_excused = |node| {
            !self.answers.contains_key(&node)
                && host.map.excluded.get(&node).is_some_and(|exclusion| own_disks >= exclusion.min_disks())
        };
        // H4: a state that an outsider took for repair says nothing of what its generation committed later.
        let has_a_disk = own_disks > 0 || roster.generation != self.placement.active;
        self.is_witnessed(roster, last)
            || (has_a_disk && roster.nodes().all(|node| accounted_for(node) || is_excused(node)))
    }

    /// Why the lane is waiting, in words for an operator.
    pub fn obstacle(&self, host: &Host, log: &Log) -> String {
        let best = self.best().1.max(host.store.last(log.lane));
        let unvouched = self.in_doubt(best).filter(|roster| !self.vouches(host, roster, best));
        let silent = unvouched.flat_map(Roster::nodes).filter(|node| !self.answers.contains_key(node));
        let silent = silent.filter(|node| !host.map.is_forgotten(*node));
        let silent = silent.min_by_key(|node| host.map.excluded.contains_key(node));
        match silent {
            Some(node) if host.map.excluded.contains_key(&node) => {
                format!("too few of its own disks answer for it to go on without {}", host.map.name_of(node))
            }
            Some(node) => {
                format!("{} may hold committed records that no one else does", host.map.name_of(node))
            }
            None if self.is_complete(host, best) => "the head is fetching the best log".into(),
            None => "no replica has every committed record; restore a disk, or overrule the lane".into(),
        }
    }
}
