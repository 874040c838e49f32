# Tests that do not depend on luck

2027-01-08. Status: in use. Code: `testing/sim/src/traced.rs`, `salt` in `rng.rs`, `tests/sim/median.rs`, and `crates/cli/tests/documents/generated/bugs.rs`.
To repeat: `.ci/nightly salts`.

## The problem

Any change to the protocol gives every script and seed another schedule. One flipped bit made two expected failures pass, and one seed in 2,500 failed on a known delay. So CI would have refused a redesign by chance.

## Expected failures

Any panic counted as the bug. That had already happened: the test of BUG-1540 was failing in the codec. Each now has `should_panic(expected)`. We chose that over a macro of our own because libtest then judges it, and CI's loop could go.

## Scripts

We ran all scripts under salts 0 to 3. Besides those that unfinished work had broken, these changed their verdicts:

| Script | Why | Now |
|---|---|---|
| Shipping past an entry that every disk has damaged | A real stall, of [BUG-550](bug-550-a-loss-that-was-never-shipped-blocks-shipping.md)'s kind | Fixed since, as [BUG-1660](bug-1660-a-loss-that-was-awaited-was-never-reported.md) |
| Retention frees a full disk (four scripts) | A real stall | [BUG-1641](bug-1641-copies-took-the-last-of-a-reserve.md) |
| The new script for BUG-1595, under 3 salts of 16 | A real stall | [BUG-1640](bug-1640-a-seek-ran-from-the-disk-into-a-loss.md) |
| Moving lanes | 353 ms against 350, where 300 is usual | The median of seven seeds |
| A link that carries no bulk | 5.25 s against 5, where 3.9 is usual | The same |
| Tails spread over replicas | Thirty draws were uneven. | Four seeds' bytes are summed. |
| A mended node; a surplus copy | The set-up missed its case. | Several seeds, of which enough must reach it |
| The log of a move; a loss that was never shipped | The script assumed one of two right orders. | It allows both, or avoids the race. |

So three of the first ten causes were real bugs, and a script must be traced before it is changed. Each salt showed something new, so more remain. The nightly run now tries a new one.

## Seeds

| Option | Against it |
|---|---|
| Excuse a message in any seed | A new cause has the same message. Of 0.4.0's 13 failures, only one was traced. |
| Skip the listed seeds, or excuse their panics | A seed that stops at a delay never gets to the checks of its history. |
| **Record delays, go on, and excuse only those of a listed seed** | Someone must trace each one. |

The first traced seed, 75028585, passed again after a few unrelated commits. That is why a listed seed may pass.

## The lists of bugs

Of 0.4.0's 247 commits, 110 edited `open.md`, 98 `bugs.md` and 73 the README. All three now come from the bugs' files. The early bugs, which have no files, stay in `bugs.md` as they were written.
