# Retention and the bucket are committed in the region's log

2027-01-02. Status: in use. Code: `protocol/src/region/settings.rs`, `client/src/status/settings.rs` and `cli/src/settings.rs`.
Repeat with `cargo test -p sennit-sim --test settings`.

## The problem

Each node had retention and the bucket in its own file. Outside testing followed "Add a node" as it was written, and the new node had no retention.
Once it led the epoch lane, the region trimmed nothing, and `status` said healthy. A region that was made by the lost-region recipe had no bucket.
A token that had reached one node of three gave its client "the catalogue of topics did not answer in time".

## The options

| Where the settings live | For | Against |
|---|---|---|
| The files, with `add-node` copying more, and `status` comparing | Small | A change is still a rolling restart, during which a short retention on one node deletes for all |
| The controller's map | Every node has it at once | Raft here keeps nothing on disk. A power cut could undo an acknowledged change, and bring back a shorter retention. |
| **The epoch lane's state** | As durable as an entry. Its head already works out the horizons. It is in the backup. | Other nodes need a copy |

## How it works

- A change is a compare-and-set on a revision, as for a topic's retention, so a delayed request cannot undo a later one.
- The head tells every node on a change, and once a second. The store keeps the copy, since it sizes segments and extents before the protocol starts.
- No deletion rests on a copy. Horizons carry their revision, and a lane ignores those of any other. A new revision also resets them, so a longer
  retention keeps a backlog that had expired during a split.
- A bucket's URL keeps `{region}`, so `admin found` can give a new region its peers' settings. If `found` is cut short, the region is at revision 0, and `status` says so.
- The head judges from its range map whether a bucket has the only copy of anything. `--copied` takes the operator's word for a move, since the head cannot list a bucket in a request.
- Each report has the values that must agree. `status` names the nodes in the minority. So a rolling restart that changes them needs `--excuse-differing-files`.

## What failed

- A node first starts before it knows the settings, so it reserved 20 MiB for a region that keeps 128 KiB. The reserve is now resized.
- We first kept the expired horizon across a change. A topic that was kept for ever under a short retention, and then went back to a long one, lost its entries at once.
- An append that waits for a node that refuses its token could fail at once. But the file may be on its way, so it waits out its timeout, and then says why.
