//! Which stage holds remote entries back, and at which nodes.
//!
//! An epoch passes four stages on its way to another region's readers, and each waits for its slowest lane. So each has a
//! newest epoch that has passed it, and the origin knows the age of the oldest entry after that. The stage that adds most
//! to that age is the one that holds entries back.

use std::fmt;

use sennit_wire::{CopyReport, CopyWait, Epoch, Lane, NodeId};
use serde::Serialize;

use super::region::RegionReports;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Every lane of the origin ends the epoch, and decides its atomic appends.
    Closing,
    /// One replica of each lane gets it from the origin.
    Shipping,
    /// The other replicas get it from that one.
    Copying,
    /// The epoch lane admits it, with its causes from other regions.
    Admitting,
}

#[derive(Clone, Debug, Serialize)]
pub struct Holdup {
    pub stage: Stage,
    /// How much of the lag is this stage's.
    pub stage_ms: u64,
    /// The slowest lane, and its slowest node.
    pub lane: u16,
    pub node: String,
    /// In shipping and copying: the node that it gets the records from, if one answers.
    pub source: Option<String>,
    /// In those stages: `source`, `pacer` or `disk`.
    pub waits_for: Option<&'static str>,
}

/// The slowest place in a stage.
#[derive(Clone, Copy)]
struct Frontier<'a> {
    passed: Epoch,
    lane: Lane,
    node: NodeId,
    copy: Option<&'a CopyReport>,
}

impl Holdup {
    /// None if some lane has no report. `admitted` is the newest epoch of `from` that `to` has admitted.
    pub(super) fn find(from: &RegionReports, to: &RegionReports, admitted: Epoch) -> Option<Self> {
        let lanes = || from.layout.all_lanes();
        let copies = |lane| {
            to.replicas_by_node(lane).filter_map(move |(node, replica)| {
                let copy = replica.copies.iter().find(|it| it.origin == from.origin)?;
                Some(Frontier { passed: copy.tip.closed, lane, node, copy: Some(copy) })
            })
        };
        let head = |region: &RegionReports, lane| {
            let (node, replica) = region.replicas_by_node(lane).next()?;
            Some(Frontier { passed: replica.tip.closed, lane, node, copy: None })
        };
        // Of replicas that are level, the others wait for the one that gets the records first, or that its source is ahead of.
        let is_first = |it: &Frontier| it.copy.is_some_and(|copy| copy.source != Some(to.origin));
        let is_offered = |it: &Frontier| it.copy.is_some_and(|copy| copy.offered.closed > it.passed);
        let stages = [
            (Stage::Closing, slowest(lanes().map(|lane| head(from, lane)))?),
            (
                Stage::Shipping,
                slowest(lanes().map(|lane| copies(lane).max_by_key(|it| (it.passed, is_first(it)))))?,
            ),
            (
                Stage::Copying,
                slowest(lanes().map(|lane| copies(lane).min_by_key(|it| (it.passed, !is_offered(it)))))?,
            ),
            (Stage::Admitting, Frontier { passed: admitted, ..head(to, to.layout.epoch_lane())? }),
        ];
        let age_ms = |passed: Epoch| {
            let replicas = lanes().flat_map(|lane| from.replicas(lane));
            let oldest = replicas.filter_map(|replica| replica.oldest_after(passed.max(admitted)));
            oldest.map(|it| it.age_ms).max().unwrap_or(0)
        };
        let ages_ms = stages.map(|(_, frontier)| age_ms(frontier.passed));
        let before_ms = |place: usize| ages_ms[..place].iter().copied().max().unwrap_or(0);
        let added_ms = (0..stages.len()).map(|place| ages_ms[place].saturating_sub(before_ms(place)));
        let (stage_ms, (stage, frontier)) =
            added_ms.zip(stages).max_by_key(|it| it.0).filter(|it| it.0 > 0)?;
        let source = frontier.copy.and_then(|copy| copy.source_node);
        let name = |node| from.known_name(node).or_else(|| to.known_name(node));
        let name = |node| name(node).unwrap_or_else(|| format!("node-{node}"));
        Some(Self {
            stage,
            stage_ms,
            lane: frontier.lane.0,
            node: name(frontier.node),
            source: source.map(name),
            waits_for: frontier.copy.map(|copy| copy.waits_for.name()),
        })
    }
}

fn slowest<'a>(lanes: impl Iterator<Item = Option<Frontier<'a>>>) -> Option<Frontier<'a>> {
    lanes.collect::<Option<Vec<_>>>()?.into_iter().min_by_key(|it| it.passed)
}

impl fmt::Display for Holdup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stage, stage_ms, lane, node, .. } = self;
        let verb = match stage {
            Stage::Closing => return write!(f, "{stage_ms} ms in closing lane {lane}'s epochs, at {node}"),
            Stage::Admitting => return write!(f, "{stage_ms} ms in admitting what is copied, at {node}"),
            Stage::Shipping => "shipping",
            Stage::Copying => "copying",
        };
        write!(f, "{stage_ms} ms in {verb} lane {lane} ")?;
        let Some(source) = &self.source else { return write!(f, "to {node}, which no source answers") };
        write!(f, "from {source} to {node}")?;
        match self.waits_for.filter(|it| *it != CopyWait::Source.name()) {
            Some(what) => write!(f, ", which waits for its {what}"),
            None => Ok(()),
        }
    }
}
