# Scripts select messages by type, and fail if their fault never fired

2027-01-01. Status: adopted. Code: `testing/sim/src/world/filter.rs`.
Repeat with `cargo test -p sennit-sim --test unfired`.

## The problem

A script chose the messages to lose or delay by searching their `Debug` text, as in `mentions("End { id")`. Nothing
required a match. Renaming a field would have left the script passing with no fault at all, and many renames were planned.
A reviewer noticed it.

## Options

| Option | Verdict |
|---|---|
| Keep the text, and require a match | A rename then fails the test, but only at run time, and `"Lane(1)"` still matches any field |
| Select by type, and return a counter for the script to assert on | The compiler follows renames, but an author can forget the assertion |
| Select by type, and check when the world is dropped | Chosen |

The check is in a destructor, and not in `World::finish`, because some scripts return early or never call that. It covers
every fault that waits for something to run into it: filters, cuts, fuses and failing syncs. The cuts that one line makes
count as one fault, since a partition has many idle links. Random seeds are exempt, and count their faults instead.

The protocol crate shows its kinds of message in a hidden module, `messages`. What they carry stays private unless a script
needs it.

## What it found

I expected some of the existing scripts to have been disarmed already. None had: every filter and cut fired. Counting a
`reached!` mark now fails if the code has no such mark. The model checker also searched `Debug` text, for the name of one
type, and now takes that name from a value.

A watcher that asserts that some message is *never* sent cannot prove itself in this way. It relies on the types alone.
