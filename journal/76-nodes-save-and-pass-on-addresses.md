# Nodes save and pass on the addresses that they learn

2027-01-01. Status: adopted. Code: `crates/protocol/src/context/addresses.rs`, `crates/protocol/src/context/regions.rs`.
Repeat with `cargo test -p sennit-sim --test addresses` and `cargo test -p sennit-cli --test processes keep_in_touch -- --ignored`.

## The problem

The runbook lets other regions keep an old `cluster.toml` while one replaces its nodes. They learned the new addresses from
answers to their hails, and kept them only in memory. So replacing all of east and then restarting far stopped shipping both
ways: far hailed dead machines, and could not answer east's hails for want of an address.

## Options

Each row is a case that the tests run. No one mechanism covers them all, so all four are used.

| Case | What covers it |
|---|---|
| East was replaced, perhaps before far had ever heard from it | A hail carries its caller's address |
| Both were replaced, and then both lost power | Each node saves what its cluster file does not say |
| A node is wiped, or two regions were replaced while only a third reached both | A hail lists the regions that its caller cannot reach, and the answer refers it to their nodes |
| A wiped node's file lists no living node of its own region | The controller's leader sends the map to silent nodes once a second |

Putting other regions' addresses in the controller's map was rejected without being built. A region without a controller
could not record them, and it covers only the second case and half of the third.

## Which address wins

A node's own word, or its region's, replaces any other. A referral does so only if its sender reaches the region now, and
otherwise fills gaps. A saved address records what the cluster file said at the time, so a file that has been edited since
wins. For the same reason the map on the disk no longer overrides the file at start-up.

## Wrong guess, and limits

The two simulator seeds that looked like this bug needed no restart: they are the first row. Saving addresses alone would have
left them failing.

Knowledge passes with hails, five times a second. Two regions that are both replaced with no path between them, even through a
third, need an edited file.
