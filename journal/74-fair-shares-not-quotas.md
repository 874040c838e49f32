# Tokens get max-min fair shares of a node, not quotas

2027-01-01. Status: in force. Code: `crates/wire/src/shares.rs`, `read_slots.rs`, and `crates/gateway/src/pool.rs`.
Repeat with `cargo test -p sennit-node -p sennit-protocol fairness`.

## The problem

Every table in 0.2 had a bound, and all were first come, first served. We attacked the HTTP port of one node, with TLS and
a limit of 20,000 files, and then tried it with another token:

| One token holds | Others, in 0.2 | Peak memory in 0.2 |
|---|---|---|
| Nothing | served | 38 MiB |
| 2,100 idle connections, with no grants | 429, even for `/metrics` | 74 MiB |
| 2,100 unfinished bodies of 1 MiB, with no grants | 429 | 1,838 MiB |
| The same, with a grant to append | 429 | 1,766 MiB |
| 300 followers | 429 for reads | 185 MiB |
| 400 pages that it never takes | served | 14,552 MiB |

Nobody had reported the last row. A page gave back its read slot before it was sent, and JSON spells a control byte with
six. Reading the native port found more of the kind: unfinished frames were not counted, requests reached the protocol
thread before they were charged for, a request for a report was charged by its few bytes, and readers could take every disk
read, which shipping needs too.

## Options

These were weighed, and only the last was built.

- **A quota for each token.** Any number is too small for a cluster with one busy token, and too large for one with fifty.
- **A reserve for newcomers.** It wastes the reserve, and two tokens can use it up.
- **Max-min fairness.** Anyone may use what is idle, and a token below an equal share is always admitted. It needs no setting.

## Winning the excess back

A waiting request ends by itself within seconds, so the protocol's tables evict nothing. They admit the token that is below
its share and run over for a while, by a factor of at most 1 + 1/2 + ... + 1/n for n tokens. A connection never ends by
itself, so a pool closes the largest holder's newest. It does so only if that holder would still have no less than the
newcomer, so that two tokens cannot take turns to evict each other.

A body or a frame reserves its whole length before it is read. Charging bytes as they come would let half-received bodies
fill the pool and wait for one another.

Unauthenticated callers have no token, so their shares go by source address.

## Result

The other token's appends, reads and scrapes are now served in every row. Peak memory, in the table's order, is 39, 75, 43, 587,
58 and 1,234 MiB. Our first version still reached 3,274 MiB in the last row, since each of 256 readers encoded one entry before
it asked for room. A large entry now waits for room first. What remains is mostly the readers' own buffers.

## Not done

Processor time is shared only as far as the charge for a request reflects it. Thousands of waiting reads are each tried when
their stream grows, and that is not charged to anyone.
