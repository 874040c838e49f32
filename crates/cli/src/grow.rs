//! `sennit admin grow`, and the advice to run it.

use anyhow::{Context, ensure};
use sennit::{AdminCommand, Client, Status};
use sennit_wire::Layout;

use crate::exit::Exit;
use crate::progress::Progress;
use crate::status::POLL_EVERY;
use crate::target::Target;

/// Returns once every living region has split into so many lanes. The nodes carry the order out, so this may be
/// interrupted and run again.
pub async fn grow(
    target: &Target,
    lanes: u16,
    confirm: impl Fn(String) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let layout = target.cluster()?.layout();
    if lanes > layout.max_lanes() {
        return Err(Exit::usage(format!("a cluster can grow to {} lanes at most", layout.max_lanes())));
    }
    let clients = target.start_all()?;
    let status = Status::gather(&clients).await;
    ensure!(status.nodes.iter().any(|node| node.up), "no node answers; see `sennit status`");
    let present = status.wanted_lanes.max(layout.founding_lanes());
    if lanes < present {
        return Err(Exit::usage(format!(
            "the cluster has been given {present} lanes, and lanes never merge"
        )));
    } else if lanes > present {
        let even = even_count(layout, lanes.into());
        let caveat = match even {
            _ if even == lanes || even > layout.max_lanes() => String::new(),
            _ => format!(". Some will have twice the shards of others; {even} would be even"),
        };
        confirm(format!(
            "the cluster will go from {present} lanes to {lanes}, which cannot be undone{caveat}"
        ))?;
    }

    let (mut progress, mut status) = (Progress::start(), status);
    loop {
        // A region that loses its controller just then may forget the order.
        if status.wanted_lanes < lanes && lanes > layout.founding_lanes() {
            give_order(&clients, &status, lanes).await?;
        }
        status = Status::gather(&clients).await;
        let mut living = status.regions.iter().filter(|region| !region.retired);
        let Some(behind) = living.find(|region| region.lanes < lanes || region.growing.is_some()) else {
            eprintln!("every region has {lanes} lanes");
            return Ok(());
        };
        let unheard = match behind.leader {
            Some(_) => "it has yet to hear the order",
            None => "it has no controller; see `sennit status`",
        };
        let obstacle = behind.growing.as_deref().unwrap_or(unheard);
        progress.report(format!("{} uses {} of {lanes} lanes: {obstacle}", behind.name, behind.lanes));
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// One region is enough, since it tells the others. While none has a controller, the order waits for the next round.
async fn give_order(clients: &[Client], status: &Status, lanes: u16) -> anyhow::Result<()> {
    let mut able = clients.iter().zip(&status.regions).filter(|(_, it)| !it.retired && it.leader.is_some());
    let Some((client, _)) = able.next() else { return Ok(()) };
    client.order(AdminCommand::Grow { lanes }).await.context("cannot grow the cluster")
}

/// The fewest lanes, from `least` up, that all have the same share of the shards.
fn even_count(layout: Layout, least: usize) -> u16 {
    let founding = usize::from(layout.founding_lanes());
    (founding * least.div_ceil(founding).next_power_of_two()).try_into().unwrap_or(u16::MAX)
}

/// What to tell an operator whose region has so many nodes, if some of them can lead no lane.
pub fn advice(layout: Layout, lanes: u16, region: &str, nodes: usize) -> Option<String> {
    let wanted = even_count(layout, nodes).min(layout.max_lanes());
    // The epoch lane needs a head too.
    (nodes > usize::from(lanes) + 1 && wanted > lanes).then(|| {
        format!("{region} has {nodes} nodes, which is more than {lanes} lanes can keep busy; run `sennit admin grow --lanes {wanted}`")
    })
}

/// The same for the largest region that serves.
pub fn advice_for(layout: Layout, status: &Status) -> Option<String> {
    let size = |name: &str| status.members().filter(|node| node.region == name && !node.draining).count();
    let largest = status
        .regions
        .iter()
        .filter(|it| !it.retired && it.leader.is_some())
        .max_by_key(|it| size(&it.name))?;
    advice(layout, largest.lanes.max(status.wanted_lanes), &largest.name, size(&largest.name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_advice_is_the_next_even_count_once_a_node_can_lead_nothing() {
        let advised = |lanes, nodes| {
            let advice = advice(Layout::new(400, 3, 1), lanes, "east", nodes)?;
            advice.trim_end_matches('`').rsplit(' ').next()?.parse::<u16>().ok()
        };
        let found = [(3, 4), (3, 5), (3, 7), (12, 12), (12, 500), (256, 500)]
            .map(|(lanes, nodes)| advised(lanes, nodes));
        assert_eq!(found, [None, Some(6), Some(12), None, Some(256), None]);
    }
}
