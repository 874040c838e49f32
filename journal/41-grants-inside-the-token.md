# A token's grants are inside it

2027-01-01. Status: in use. Code: `crates/wire/src/token.rs`.
Nothing was measured.

Grants are checked at the socket, before the server has looked for a duplicate. That is safe only if the answer never
changes. Suppose that an append commits, its receipt is lost, and an operator narrows the token. The retry would be
told "definitely refused" about an entry that is in the log. Two nodes with different copies of the tokens file could
do the same with no edit in between.

| Option | Trouble |
|---|---|
| Check grants in the lane, after the duplicate check | Grants become replicated state, and the hot path scans them. |
| Answer a forbidden append with "unknown" | An honest mistake gets no clear error. |
| Make the grants part of the secret | To change them you must issue a new token. |

We chose the last. A node stores only the hash of the whole token, so a token with other grants is simply unknown.
Every node gives every retry the same verdict. Revoking is not a verdict: the connection closes, and what was in flight
is unknown.

It solved a second problem too. Sessions share batches and a batch has one receipt, so one forbidden entry would have
failed its neighbours. The SDK reads the grants from its own token, and refuses that entry before it joins a batch.
