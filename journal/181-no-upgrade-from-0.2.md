# Version 0.3 does not read the data of 0.1 or 0.2

2027-01-02. Status: in use. Code: `storage/src/format/identity.rs`. Repeat with `cargo test -p sennit-cli --test formats`.

After an upgrade from 0.2 with retention on, repair stuck in 2 runs of 9. In 0.2 each disk trimmed by itself, so a lane had to agree on its first trim by asking every member.
That was one of several branches that only old data took: keys without fingerprints, chunks without times, unbatched agreements, and optional fields in the index and the lane's state.
The simulator ran none of them.

Neither release has users, so we deleted the branches instead of mending one. An old folder gets an error that says so, and is not written to. From 0.3 on,
[upgrades roll](120-values-are-encoded-at-a-version.md), and each release's folders are recorded and read back.
