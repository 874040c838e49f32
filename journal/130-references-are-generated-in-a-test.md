# References are generated in a test, and the OpenAPI file stays hand-written

2027-01-01. Status: adopted. Code: `crates/cli/tests/documents/`, `testing/lab/src/bench/results/plot.rs`.
To regenerate: `SENNIT_RECORD=1 cargo test -p sennit-cli --test documents generated`. To repeat a row of the table, time
`cargo build --release` in an empty crate with and without the library.

## The problem

In 0.2, no page listed the settings, limits, errors or metrics. Pages mentioned some of them in passing, and nothing checked those numbers. The first
build is already [slower than we want](85-shorter-first-builds.md), at about 440 CPU seconds, so a generator should add nothing to it.

## The references

| Option | |
|---|---|
| Derive a schema for each struct, and add a `sennit reference` command | Not built. It puts another macro in the first build, and private constants would have to become public. |
| **Parse the source in a test, with `syn`** | Doc comments, defaults, messages and constants are read where they are. Metrics and help come from the running program. |

The cost is that the test knows where things are: moving a constant fails it, until the link in `limits.md` is changed. The choice of limits is made by hand, so
a new one can be left out unnoticed. A new setting, error, metric or command cannot, unless it is in a new file or appears only in unusual states.

## Two libraries

Three clean builds each, with four jobs, on a 32-core VM that was busy with other work.

| Library | CPU seconds added | Decision |
|---|--:|---|
| `plotters` 0.3, with only SVG and lines | 3.6 to 4.0 | Adopted, in place of three hand-written plotters |
| `utoipa` 6, with 21 paths and 12 schemas, beside `serde`, `tokio` and `tracing` | 26 to 32 | Not adopted |

`utoipa` would add about 6% to the first build, and 9 to 11 s of waiting in this trial. Most handlers also answer with `json!` values, so their schemas would still be written by hand, as
structs. Tests now check that every route and query parameter is in `openapi.json`, and that every path there is served. Nothing checks its response schemas.

## What a trial of the documents found

Their author built a box office from them: seats booked with guards, takings counted by a consumer group, and a ticket read over HTTP in another region.

- The guide's first advice on state was wrong. It said to reload when `member.shards` changes. A worker that was idle while a shard went away and came back saw no change,
  and counted 4 of 5 entries. It now catches up on the results before each commit, and a test plays that case.
- No page said how to find a key's shard, that a topic's shards are large numbers in Python, or how to wait for an entry with a timeout.
