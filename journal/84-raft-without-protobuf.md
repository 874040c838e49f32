# Keep `raft` unchanged, and replace three of its dependencies

2027-01-01. Status: adopted, until `raft` has a new release. Code: `raft-deps/`, `deny.toml`.
Repeat with `cargo deny check`, `cargo tree -i protobuf` and `cargo run --release -p sennit-sim -- --seeds 10000`.

## The problem

`raft` 0.7.0 brings in `protobuf` 2.28, whose parser recurses without bound (RUSTSEC-2024-0437), and `fxhash`, which is
unmaintained (RUSTSEC-2025-0057). Neither could be exploited: Raft's messages cross the network in Sennit's own codec. But
everyone who audits Sennit had to take our word for that. Looking closer, its build also ran a prebuilt `protoc` out of a
crate, which has none for macOS on ARM.

## Options

| Option | Finding |
|---|---|
| A newer `raft` | 0.7.0 is the newest release. |
| Its `prost-codec` feature | `raft` depends on `protobuf` 2 and `fxhash` under either codec. |
| `rmqtt-raft-core` 0.9, a fork | It has neither advisory, and its differences that we read are mechanical. But it compiles `protoc` from C++ sources in every build, and hashes with random keys. |
| `jopemachine-raft` 0.7.14, a fork | It has the same two dependencies. |
| `openraft` 0.10 | It runs its own tasks and timers on an async runtime, which the simulator cannot step. |
| `raft-io` 1.0 | A pure state machine, but newly written. TiKV's has run for years. |
| Copy `raft` into the repository | 10,000 lines to own, and later advisories against `raft` would no longer match it. |
| Ignore the two advisories | True, but an exception that every reader has to check again. |
| **Patch its three dependencies** | 340 lines of structs and accessors. The algorithm stays byte for byte what TiKV published. |

The first guess was that a fork would do. The best one broke the rule that Rust and a C compiler are enough.

## How it was checked

- The simulator's report for seeds 0 to 999 is the same before and after, and so is every line of the traces of seeds 1 to 6.
- Seeds 0 to 9,999 pass with the replacements.
- The 44 unit tests in `raft`'s own package pass against the replacements, given the few more accessors that they call. Its two
  files of data-driven tests do not compile with the published `datadriven`, and its integration tests are not in the package.

## What it costs

The three crates carry the names and versions of those that they replace, since that is how `[patch]` works. `cargo deny`
matches advisories only against crates from the registry, which is right here, because the code in question is gone. A scanner
that ignores a crate's source will still report them. A patch applies only within this workspace, so the server crates cannot be
published as they are. The SDK does not use Raft.

The RustSec database could not be reached from the machine on which this was done. So `cargo deny`'s checks of bans, licences
and sources were seen to pass, and its check of advisories was not run. The workflows run it.
