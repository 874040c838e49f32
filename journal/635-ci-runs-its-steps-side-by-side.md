# CI runs its steps side by side

2027-01-10. Status: in use. It replaces the stages of [175](175-ci-runs-fixed-seeds-in-three-stages.md). Code: `.ci/run`, `.ci/steps` and `.ci/quick`. Repeat with `CI=true .ci/run` in a fresh clone, which ends with a table of times.

## The problem

A run took 27 minutes on 32 cores, and the aim was 15. Six stages ran in turn, each as long as its slowest step. The first failure hid the later stages.

## What the steps cost

These were run singly, on two or four cores of a busy machine. So the CPU times say more than the wall times.

| Step | Cores | Wall, s | CPU, s | Note |
|---|--:|--:|--:|---|
| `build` | 4 | 880 | 2,290 | With the dependencies built. It takes about 160 s on 32 cores. |
| `python_build` | 2 | 96 | 138 | |
| `seeds` | | | 4,400 | From 24 seeds |
| `mixed_seeds`: 100 lifetimes | 2 | 310 | 604 | |
| `mixed_seeds`: 200 of readers | 2 | 137 | 271 | |
| `quick_tests`: the simulator's scripts | | | 2,000 | From the first 76 of 972 |
| `quick_tests`: the protocol's | 4 | 36 | 162 | |
| `chaos` and `recipes`, each | 2 | 180 | Over 350 | From runs of 20 s, which filled both cores. They wrote 11 and 47 MB a second. |
| `old_releases`, the recordings alone | 2 | 185 | 331 | |
| `kafka_clients` | 2 | 539 | 643 | In two processes, on 0.6.0. It left 4.6 GB of folders, which a run that passes now deletes. |
| `python_tests` | 2 | 69 | 81 | |
| `reproductions` | 2 | 49 | 15 | |
| `console` | 2 | 22 | 7 | |
| `compose` | 2 | 10 | 9 | |
| `.ci/quick`, with nothing to compile | 4 | 85 | | |

The other steps were not timed. We had guessed that real clusters dominate. In CPU the simulator does, with about half of some 19,000 s. So 32 cores cannot take under ten minutes.

## What changed

The gains are estimates from that table, and were not measured one by one.

| Change | Gain |
|---|---|
| Simulations get half of the cores, and real clusters the other half, at the same time | Five minutes or so |
| Real clusters run in four queues, in place of five stages | Several minutes |
| The long tests run with `--ignored`. The quick ones had run again with them. | Over 2,000 s of CPU |
| The next release is built once. `git apply` gave its files new times, so the test compiled it again, beside real clusters. | A build, and a cause of starved nodes |
| The Python package is built and linted once | A wheel |
| Tools and the last release are kept outside the clone | Four builds, after a machine's first run |
| Kafka's tests have six processes on 16 cores, and an idle one takes another's tests | Up to half of that step |

The quick tests of real processes now drive only the nodes that `cargo test` builds, which are not fully optimised.

## What we did not do

| Option | Why not |
|---|---|
| One profile for all tests | A newcomer's `cargo test` would take about 30% longer to build ([85](85-shorter-first-builds.md)). The two profiles write one `target/debug/sennit`, so the quick tests wait for the long ones. |
| Simulations on every core, at a low priority | A priority holds only within a group of the scheduler. Separate cores need no such trust. |
| A network namespace for each step | It needs privileges, and hides the package registries. Only two steps have fixed ports. They used to lie in the range that other clusters lease from, and now lie below it. |
| Keeping the next release's build between clones | Cargo trusts files' times, so another commit's build could pass for this one's. |
| A release build of the simulator for the seeds | It is untried. It may save two minutes, and is the next thing to try. |

## More seeds

CI ran 8 lifetimes, 18 seeds of readers and 40 of damage. It now runs the first 100, 200 and 500. One failed, by the test's fault: [BUG-4140](bug-4140-a-survey-refused-a-retention-that-came-ahead.md).
The fault of the probe for writers' names remains. None of these seeds meets it, but two other lifetimes do, so a change may make one of these meet it.

## The first whole run

It was at 037841dc, from a fresh clone, while eight other builds shared the 32 cores. The load average reached 180, and the run took 39 minutes. So only its CPU times say much. They add up to 24,000 s.

| Step | CPU, s |
|---|--:|
| The builds, lints and packages | 5,850 |
| `seeds` | 6,400 |
| `long_scripts` | 2,700 |
| `quick_tests` | 2,140 |
| `mixed_seeds` | 1,210 |
| All real clusters but the quick tests' | 5,630 |

Eight steps failed.

| Step | Cause |
|---|---|
| `seeds` | [BUG-4145](bug-4145-oldest-skipped-past-a-trim.md), a wrong answer |
| `long_scripts` | A script restored while retention was shorter than the uploads' period, where no point is promised. It fails under 2 of 24 salts, on 0.6.0 too. It now takes only that refusal there, and must also restore later. |
| `lints`, `python_tests`, `quick_tests`, `open_bugs` | A missing annotation, and tests or pages that the day's changes had outdated |
| `recipes` | Its median append took 156 ms on the shared cores, and one recipe never had its turn. Its history was clean. |
| `long_tests` | In `s3_lets_a_split_outlast_the_disks`, a replay took over 60 s. Alone, the whole test took 41. The cause was not traced. |

## The second run

It left out only `seeds`, which ran beside its builds, and it had its dependencies built. It took 15 minutes and 28 s. `recipes` and `long_tests` passed on cores of their own.
Two steps failed: `long_scripts` by [BUG-4146](bug-4146-a-former-member-never-renewed-its-lease.md), and `quick_tests` by a stale list of bugs. **So a whole run from a fresh clone still misses the aim of 15 minutes.** The load average still passes 60, since the simulations have more threads than cores.
