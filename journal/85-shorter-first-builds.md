# Optimise only what runs hot, and move long tests to CI

2027-01-01. Status: adopted; [both aims are missed](#at-the-end-of-03). Code: the profiles in `Cargo.toml`, `.ci/run`.
Repeat in a fresh clone with `time taskset -c 0-3 cargo run --release --timings -- --version` and
`time taskset -c 0-3 cargo test --workspace`.

## The problem

On a four-core machine, 0.2's two set-up commands took 4 and 12.5 minutes. The aims are 2.5 and 6.

Everything below was measured once, on four cores of a 32-core machine whose load was 25 to 100, so compare CPU seconds and
allow 10% for noise. The code grew between rows, as 0.3 was being written. Downloads are not counted.

## The release build

| Profile | Code | CPU s | Wall s | Instructions for 12 seeds |
|---|---|--:|--:|--:|
| Thin LTO, 16 units, line tables | 0.2 | 512 | 143 | |
| The same without line tables | 0.2 | 429 | 123 | |
| The same | early 0.3, without `protobuf` | 451 | 151 | 11.77 billion |
| **Four units** | the same | 384 | 116 | 11.60 billion |
| That, with one unit for dependencies, and eight cold ones optimised for size | the same | 397 | 130 | |
| One unit and no LTO | the same | 315 | 143 | 11.67 billion |

Instructions are counted by `valgrind --tool=cachegrind` on `sennit-sim --seeds 12 --jobs 1`, which runs the real protocol,
store and client. The last row is cheapest, but ends on one core, and the simulator cannot show what the node's sockets and
allocator would lose without LTO. So we kept LTO. `--profile profiling` brings the line tables back.

Built side by side at the end, 0.2 took 504 CPU s and 168 s, and this version 441 and 146. That is within the aim on this
machine, but in proportion the one that took 4 minutes will take 3.5.

## The tests' build

| Profile | CPU s |
|---|--:|
| 0.2: our crates at level 1, and all dependencies at 2 | 966 |
| Dependencies at 1, and macros and build scripts at 0, without `protobuf` | 729 |
| That, with 8 units in place of 256 | 704, so not adopted |
| The lab, the command line and the example at 0, and no Unicode tables for `reqwest` | 602 |
| **The node and `clap` at 0 too** | 543 |

The surprise was that `[profile.dev.package."*"]` also applies to procedural macros and what they use: optimising `syn`,
`serde_derive` and their like was about a quarter of the build. `Cargo.lock` holds `idna_adapter` at 1.0.0, its version with no tables.

Our crates' level 0 applies only to `cargo test`. `.ci/run` and `testing/mutants/run` test with `--profile dev`, so the fault tests
still drive optimised nodes.

## The tests

They took 277 s in 0.2, and had grown to 349. On four cores the tests of real processes take turns, and mostly wait. 52 tests
that take seconds each are now `#[ignore]`d, unchanged, and `.ci/run` runs every ignored test but the large model searches,
two measurements, and any that it names as known to fail. The quick set keeps the README's tour, the simulator's seeds, the small model searches, a failover, a power
cut and lost disks. It runs in 115 s.

So build and tests together took 308 s here, against 542 for 0.2. On the machine that took 12.5 minutes, that would be 6 to 7.

## At the end of 0.3

The code has since gained topics, groups, snapshots and object storage. `.ci/time-first-commands` ran once on four cores of a 32-core VM (AMD EPYC). Other
builds used its other cores for much of that time, so a quiet machine may do better.

| | Aim | Measured |
|---|--:|--:|
| `dev` is ready (s) | 150 | 212 |
| The tests have passed (s) | 360 | 450, of which 273 is the build |

Link-time optimisation is 45% of the release build. These three were built side by side on a busy machine:

| Release profile | CPU s |
|---|--:|
| As it is | 1,080 |
| About twenty cold dependencies optimised for size | 1,057 |
| No LTO, one unit for each dependency, and the command line and those dependencies not optimised | 824 |

The last would take about 160 s. We have not adopted it, because benchmarks and servers use this profile, and we have not measured what a node would lose.
Testing without line tables, and with five more crates unoptimised, halved the build folder but saved no time that we could measure.
