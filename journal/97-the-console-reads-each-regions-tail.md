# The console finds causes by reading each region's tail, and only `dev` injects faults

2027-01-01. Status: current. Code: `crates/http/src/console`. To repeat: `crates/cli/tests/console/check target/debug/sennit`.
These choices were reasoned, and the losers were not built.

## What an arrow can mean

A picture of causes and effects is the quickest way to see what Sennit is for. But the log does not know what a writer read. A session's
context only delays its append, and is not stored. What is stored is the remote epochs that a region had admitted.

| Option | Verdict |
|---|---|
| Follow the log in the serving node's region, and join neighbours | Wrong. Concurrent entries are neighbours there too, and a split hides the other side. |
| Store each writer's context in its entry | Exact, but every append would pay for a picture. |
| Look up each entry's epoch vector | True, but one more read for each entry. |
| **Read the tail of each region's own order** | True, and needs nothing new: what precedes an entry in its own region precedes it everywhere. The reader's bookmark also says which entries have yet to arrive. |

So an arrow means "its region already had this", and the page says so. The first drawing had every such arrow, which was a tangle with
three regions. It now leaves out those that others imply.

The page polls for the last 48 entries and does not follow. A follower of a busy log would be sent every entry, and a browser allows six
connections to a host where a cluster may have eight regions. The price is that a busy log is only sampled, and
that its samples are concurrent, so they have no arrows. An open page added 0.1 to 0.4 cores over the twelve nodes of `dev`, idle or at 75,000 appends a second
(a debug build on a busy machine, one run each).

## Faults

| Option | Verdict |
|---|---|
| `dev` serves a second console, on its own port | Two consoles, and the one that people learn is not the one that they run. |
| The page calls a port of `dev`'s | It needs CORS, and a looser Content-Security-Policy. |
| **The node passes four faults to `dev`'s Unix socket** | A node still has no code that injects a fault, so no setting can enable one in production. |

`dev` has no tokens by default, so any site could make a browser post to it. `Origin` must equal `Host`, which stops other sites, and
`Host` must be loopback, which stops DNS rebinding. Under `dev` the console's clients skip the node's `[dial]` table, since that leads through the links that a split cuts.

## The browser test

It speaks the DevTools protocol over a pipe, in about a hundred lines of Python. Playwright would have brought Node.js and a package tree
into CI for a handful of calls.
