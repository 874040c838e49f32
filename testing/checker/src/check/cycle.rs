//! Finds a short cycle in a graph that is too large to hold with its labels.
//!
//! The graph lists its edges on demand. Peeling off nodes that nothing leads to proves it acyclic at four
//! bytes an edge. Only if some nodes are left are their edges collected, labels and all, and searched.

use std::collections::VecDeque;

/// The most breadth-first searches spent on shortening a cycle.
const SEARCHES: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct Edge<Why> {
    pub from: u32,
    pub to: u32,
    pub why: Why,
}

pub(super) trait Graph {
    type Why: Copy + Eq;

    fn nodes(&self) -> usize;

    /// Whether a node adds to a cycle's length. The others are only junctions.
    fn counts(&self, node: u32) -> bool;

    /// Lists the same edges each time. A path whose edges are listed in a row, with one label, is one step.
    fn edges(&self, visit: &mut impl FnMut(Edge<Self::Why>));
}

pub(super) fn find<G: Graph>(graph: &G) -> Option<Vec<Edge<G::Why>>> {
    let downstream = peel(graph, |edge| Some((edge.from, edge.to)))?;
    let within = |nodes: &[bool], edge: &Edge<G::Why>| nodes[edge.from as usize] && nodes[edge.to as usize];
    let core = peel(graph, |edge| within(&downstream, edge).then_some((edge.to, edge.from)))?;
    let mut edges = Vec::new();
    graph.edges(&mut |edge| edges.extend(within(&core, &edge).then_some(edge)));
    let exits =
        Lists::new(graph.nodes(), |add| (0..).zip(&edges).for_each(|(index, edge)| add(edge.from, index)));
    let search = Search { graph, edges: &edges, exits };

    // Every cycle goes through a fault, so the nodes of one cycle are good places to look for a shorter one.
    let length = |cycle: &[Edge<G::Why>]| cycle.iter().filter(|edge| graph.counts(edge.to)).count();
    let mut tried = vec![search.node_on_a_cycle()];
    let mut best = search.shortest_through(tried[0]);
    while tried.len() < SEARCHES && length(&best) > 2 {
        let mut nodes = best.iter().map(|edge| edge.to);
        let Some(node) = nodes.find(|node| graph.counts(*node) && !tried.contains(node)) else { break };
        tried.push(node);
        best = std::cmp::min_by_key(best, search.shortest_through(node), |cycle| length(cycle));
    }
    Some(best)
}

/// A list of numbers for each node, in two flat arrays.
struct Lists {
    starts: Vec<u32>,
    items: Vec<u32>,
}

impl Lists {
    fn new(nodes: usize, pairs: impl Fn(&mut dyn FnMut(u32, u32))) -> Self {
        let mut starts = vec![0u32; nodes + 2];
        pairs(&mut |node, _| starts[node as usize + 2] += 1);
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        let mut items = vec![0; starts[nodes + 1] as usize];
        pairs(&mut |node, item| {
            let end = &mut starts[node as usize + 1];
            items[*end as usize] = item;
            *end += 1;
        });
        Self { starts, items }
    }

    fn of(&self, node: u32) -> &[u32] {
        &self.items[self.starts[node as usize] as usize..self.starts[node as usize + 1] as usize]
    }
}

/// Removes nodes that no arrow leads to until there are none, and returns which are left, if any are.
fn peel<G: Graph>(graph: &G, arrow: impl Fn(&Edge<G::Why>) -> Option<(u32, u32)>) -> Option<Vec<bool>> {
    let targets = Lists::new(graph.nodes(), |add| {
        graph.edges(&mut |edge| arrow(&edge).into_iter().for_each(|(from, to)| add(from, to)));
    });
    let mut arrows_in = vec![0u32; graph.nodes()];
    targets.items.iter().for_each(|target| arrows_in[*target as usize] += 1);
    let mut free: VecDeque<u32> =
        (0..).zip(&arrows_in).filter(|(_, count)| **count == 0).map(|(node, _)| node).collect();
    while let Some(node) = free.pop_front() {
        for &target in targets.of(node) {
            arrows_in[target as usize] -= 1;
            free.extend((arrows_in[target as usize] == 0).then_some(target));
        }
    }
    arrows_in.iter().any(|count| *count > 0).then(|| arrows_in.iter().map(|count| *count > 0).collect())
}

struct Search<'a, G: Graph> {
    graph: &'a G,
    edges: &'a [Edge<G::Why>],
    /// Each node's edges, by index. Every node that an edge leads to has one.
    exits: Lists,
}

impl<G: Graph> Search<'_, G> {
    fn node_on_a_cycle(&self) -> u32 {
        let mut seen = vec![false; self.graph.nodes()];
        let mut node = self.edges[0].from;
        while !std::mem::replace(&mut seen[node as usize], true) {
            node = self.edges[self.exits.of(node)[0] as usize].to;
        }
        node
    }

    fn shortest_through(&self, start: u32) -> Vec<Edge<G::Why>> {
        let mut reached_by: Vec<Option<Edge<G::Why>>> = vec![None; self.graph.nodes()];
        let mut taken = vec![false; self.edges.len()];
        let mut queue = VecDeque::from([start]);
        while reached_by[start as usize].is_none() {
            let from = queue.pop_front().expect("the start is on a cycle");
            for &first in self.exits.of(from) {
                let (why, mut tip) = (self.edges[first as usize].why, from);
                for (edge, taken) in self.edges[first as usize..].iter().zip(&mut taken[first as usize..]) {
                    if edge.from != tip || edge.why != why || std::mem::replace(taken, true) {
                        break;
                    }
                    tip = edge.to;
                    if reached_by[tip as usize].is_none() {
                        reached_by[tip as usize] = Some(Edge { from, to: tip, why });
                        if self.graph.counts(tip) { queue.push_back(tip) } else { queue.push_front(tip) }
                    }
                    if !self.graph.counts(tip) {
                        break;
                    }
                }
            }
        }
        let earlier = |edge: &Edge<G::Why>| reached_by[edge.from as usize].filter(|_| edge.from != start);
        let mut cycle: Vec<_> = std::iter::successors(reached_by[start as usize], earlier).collect();
        cycle.reverse();
        cycle
    }
}
