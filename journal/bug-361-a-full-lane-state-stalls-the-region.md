# BUG-361: a region that had seen many writers failed over again and again

2027-01-02. Severity: high (outage). Status: partly fixed.

## How it showed

With default settings and no fault, after 80,000 writers had come and gone, or with 300 busy named writers, nodes were taken for silent and appends waited for seconds.
With 7,600 names on one lane, its state was over `MAX_FRAME_BYTES`, and no replica could join it.

## The cause

Each checkpoint, catch-up and new head sorted, encoded, decoded or cloned a lane's whole state on the protocol thread. Each failover caused more of them.

## The fix

The tables of writers and names stay encoded, in pages that are shared, and a name's numbers are packed ([200](200-a-lanes-tables-are-paged.md)).

## The tests

`crates/protocol/src/tests/full_state.rs` fills each table, and bounds the bytes that a clone, an encoding or a decoding must make afresh.

## What is left

The bytes of a checkpoint and of a catch-up still grow with the state.
