# A read from the oldest entry holds back its first entries

2027-01-02. Status: in use. Code: `client/src/machine/read/lead.rs`. Repeat with `cargo test -p sennit-sim --test oldest`.

`read --from oldest` on a busy log often failed, with advice to start from `oldest`. We guessed that it was overtaken before it had delivered anything, and should move on.
It already did that. Every failure came after it had delivered its first pages, which were hundreds or thousands of entries. It begins at the edge of retention, and a lane trims every
100 ms, so the next trim can come at any moment.

It cannot skip entries after that, since a gap would be silent. It could begin some way beyond the edge, but would then leave out entries that are kept.
So it holds back what it has merged, until it has fetched all there is, holds a quarter of `reader_bytes`, or has tried for 500 ms. If it is overtaken meanwhile, it drops
them and begins again just after a trim. A log that has lost nothing is read as before.

On a `dev` cluster of two regions, with `--retain-age 3s` and about 20,000 appends a second, 5 of 25 reads failed before, and none of 25 after.
A reader that is slower than the writers is still overtaken, and told so.
