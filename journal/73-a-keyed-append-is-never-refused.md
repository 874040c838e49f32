# A keyed append is never told "not appended"

2027-01-01. Status: adopted. Code: `KeyedError` in `crates/client/src/error.rs`, `crates/http/src/problem.rs`,
`crates/cli/src/append.rs`. Repeat with `cargo test --workspace key`.

## The problem

In an outside test of version 0.2 under overload, 205 retries of committed appends were told "not appended". Each retry had timed out
in its client's queue, and that attempt was indeed never sent. But a caller asks about its payment, and not about an attempt, and one that
believes the answer refunds a payment that was made. The SDK's documentation said that a refusal speaks only for its own attempt,
and the simulator quietly rewrote such answers as unknown before it checked them.

## Options

1. **Call only passing causes unknown,** such as overload or a full disk, and keep "refused" for mistakes. This was our first plan. But no
   mistake proves anything about other attempts. A token that is refused may have been revoked since, or may replace the one that appended.
   A body may have been cut short on its second journey. A client with another cluster file may know other shards and limits.
2. **Commit the refusal under the key,** so that every later attempt is refused too. That makes "not appended" true, but only
   if the key's lane can be reached, and only for ten minutes. It also turns a moment of full disk into a key that can never succeed, and a lane
   that has no room for keys has no room for refusals.
3. **Never say it.** We chose this, since it is one rule, and a type can enforce it.

## What callers see

| | Acknowledged | Another entry has the key | Anything else |
|---|---|---|---|
| Rust | `Ok(stamp)` | `KeyedError::Reused` | `KeyedError::Unknown`, with `is_retryable` |
| Python | a stamp | `KeyReused` | `OutcomeUnknown`, with `retryable` |
| HTTP `outcome` | | `conflict` | `unknown` |
| Exit status | 0 | 1 | 3, or 2 for bad usage |

`KeyedError` has no variant that means "not appended", and no conversion to `AppendError`. The pure client has a separate
`submit_keyed`, so a keyed append cannot reach a caller through the other type. The cause is kept, and HTTP keeps it in the status.

A reused key is not called refused either. Its likeliest cause is a retry that built its body again with a new timestamp, and that caller's payment was made.

The cost is that a caller who wants to give up on a keyed append cannot learn that it never will happen. It must repeat the append, or
use a named writer, whose fence does give that answer.

## How it is checked

The history checker used to allow a refused attempt beside one that succeeded. That is now a violation, and the simulator rewrites nothing.
The checker also reports two entries under one key, a false "key reused", and "too old" inside the window. One seed in eight adds a
stream of keys that are repeated, reused, expired and pushed back. The model checker races entries for one key. Patches 35 to 39 in
`testing/mutants/` put the defects back, and each is caught.
