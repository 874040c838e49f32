# The model checker searches the real server

2027-01-01. Status: in use. Code: `crates/protocol/src/tests/model/mod.rs`.
Repeat with `cargo test -p sennit-protocol tests::model`.

## The problem

A model written beside the code checks the design, and drifts from the code. We wanted to search the real replicas, heads
and store. But a server cannot be cloned, and rebuilding three of them for each state would allow thousands of states a
second, where the smallest useful search has a hundred thousand.

## What we chose

A server is a function of the events that it has had, and a region's states are mostly new *combinations* of a few
servers' states. So each state of one server gets each event once, by replay, and the outcome is remembered under a
fingerprint. The search itself handles only small numbers. In one search, 23 million states of the region were made of
10,678 states of single servers.

## What did not fit

Letting every message come in any order reaches 97,000 states with one new generation, and did not finish in five minutes
with two. So there are two kinds of search: any order with few faults, and causal order with more faults, among which a
delay is one.

## What breaking it taught us

Twelve of fourteen broken rules were caught at once. A seal that is not obeyed was not, because any two pairs of three
nodes share a member, who fences the old generation by accident; it takes four nodes. An abort without a record needed a
retry, a repeat and a deposed decider together. Small bounds say less than their state counts suggest.
[test-runs.md](test-runs.md#broken-rules) has the figures.
