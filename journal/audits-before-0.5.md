# The audits of 0.4.0 and before

Every run of [the audit](../testing/audit/README.md) on those releases, the newest first.

## Version 0.4.0

**No run found a lost entry or a wrong answer, but for one use of keys that is known to duplicate with clients of 0.3.0. Four lines of the list are broken, and three are late:**

- A trim behind a snapshot fails in a split (line 44; BUG-460, known).
- On links of 2 Mbit/s, a large entry leaves the other regions minutes behind (line 47; BUG-1501, new, and partly fixed).
- On links of 1 MB/s, large entries still cost healthy nodes their lanes (line 59; BUG-1120, known).
- A lane waits for an operator if every replica restarts with a recent record damaged (line 60; BUG-1500, new).
- A backlog of 30 million took 14.1 s to read (lines 10 and 49; BUG-1121, known).
- On a quiet machine, two heals took 1.02 s and 1.10 s (line 48; BUG-1502, new).

Other [known issues](../README.md#known-issues) break further lines, in cases that no run here provokes. [PROMISES.md](../testing/audit/PROMISES.md) has the result for each line.
A run marked † was made with a second recorder, which is not in this repository, and one marked ‡ with `sennit bench`. All data was on a memory file system, so no run had a real disk.

### On the final code, on a quiet machine

All on `f19182b`. The first three had 32 cores, and the split went on during the first. The rest ran three at a time, on 12, 8 and 4 cores, and were judged afterwards.

| Run | Result |
|---|---|
| `catchup`‡: 30.1 million entries, 6 GB | **Late:** the first came after 0.61 s, and the last after 14.1 s ([BUG-1121](bug-1121-thirty-million-entries-took-13-s.md)). No local delivery took over 0.22 s. |
| `long_split`†: 15 minutes, at 500 appends a second in each region | Passed. Entries flowed after 0.60 s, and all were there after 3.1 s. |
| `one-region`‡, for 20 s | Passed, with 3 million appends a second, and a p99 of 7 ms. |
| Seed 1, at the default rate | **Late:** one heal of 12 took 1.02 s (BUG-1502). It had 259,756 appends, with a median of 27 ms. All 26 forgeries were caught. |
| `tls`, at a rate of 100 | **Late:** one heal of 16 took 1.10 s (BUG-1502). |
| `catch_up` at a rate of 300; `slow_link`, `lost_route`, `host_names` and `hostile_tokens` at 100; `many_writers`, `missing_nodes` | Passed. |
| `timed_splits`†, `timed_slow_third_region`†, `timed_hot_backlogs`†, `timed_jittery_backlogs`† | Passed. The slowest of 64 heals took 0.87 s, and backlogs of up to a million 3.0 s. |
| `timed_clients`†, `timed_sick_nodes`† | Passed. Members took over in 3.4 s at most, and sick nodes lost their lanes in 0.82 s. |
| `ages`†, `edges`†, `unfounded`†, `trimmed_starts`†, `short_of_keys`† | Passed. |
| `split_operations`† | **Broken, by BUG-460.** The other 19 kinds of request worked. |
| `large`‡: four nodes of 1 MB/s | **Broken, by BUG-1120:** lanes changed heads 16 times in 45 s, and a delivery waited 11 s. |
| `hot-spot`‡, for 30 s on 12 cores | No violation, and all was acknowledged. But those cores were too few: local deliveries took up to 3.0 s, and retention overtook three tails, which went unchecked from there. |
| `timed_splits_with_failovers`†, `timed_power_cuts`†, `timed_backlogs`†, `timed_rest`†, `timed_thin_links`† | **None started,** since a port was in use. |
| The first four of those again, once the machine was busy, and `full_split`† | `full_split`, `timed_rest` and `timed_power_cuts` passed: after a power cut, a split added 1.4 s. **`timed_splits_with_failovers` was late** in 4 of 60 heals, by up to 0.09 s, each as a node froze or restarted. We stopped `timed_backlogs` for lack of time. `timed_thin_links` was not run. |

### On the final code, on a busy machine

All on `f19182b`. Three or four runs at a time shared ten cores, which were never idle, so their missed times say little. Scenarios and seeds had `--rate 50 --excuse-slow-nodes`, and those with applications a rate of 20 or 50.

| Run | Result |
|---|---|
| `upgrade`, from the real 0.3.0 | Passed, with 114,980 appends. |
| The probes, `restores`, `bucket_repairs`, `lost_regions`, `rival_counts`, `late_retries`, `retention_in_a_split`, `new_region`, both overrules | Passed. |
| `chaos`† with seed 42, `bucket_away`†, `on_the_disks`†, `whole_entries`† | Passed. `chaos` had 110,365 appends. |
| `scattered`† | **Broken, by BUG-1500.** |
| `slow_links`† | **Failed, by what is left of BUG-1501.** On 2 Mbit/s, 1 MB took 11 s. On three shards it took 76 s, and two regions were then three minutes behind when the run ended. 0.3.0 took 10 s and 84 s, and fell two minutes behind. |
| `slow_drain`†: only that second entry, and then no load | Passed. It took 23 s, and every region had everything 17 s later. |
| `bucket_losses` on an S3 server, twice | **The first ended early:** a minute after a fault, the bucket was not full again, and regions lagged by 12 s. We did not confirm that the busy cores were the cause. The second was **late:** heal 1.02 s, median append 81 ms. |
| `applications` | **Late:** a dead client's append took 3.0 s, a request beside it failed, and a heal took 2.3 s. One of 31 forgeries was missed. |
| `moves` | **Late:** heal 1.54 s. |
| Seed 6, with `--unfinalized` | **Late:** heal 1.03 s. It was stopped among its forgeries, after every check had been judged. |
| `full_split`†, twice | **Both were void, by our mistake:** they ran at once in one folder. |

### Before the final code

These were as busy. `85c8867` had none of that day's fixes, `c5ba8c3` about half, and `9f4ab07` all.

| Commit | Run | Result |
|---|---|---|
| `9f4ab07` | `chaos`† with seed 41, `lost_regions` | Passed. |
| `9f4ab07` | `slow_links`† | **Failed** as above, with 11 s and 45 s. |
| `c5ba8c3` | `upgrade`, `bucket_repairs`, `lost_route`, `new_region`, `lost_regions`, `retention_in_a_split`, both overrules, `full_split`†, `full_disks`†, `bucket_away`† | Passed. |
| `c5ba8c3` | `chaos`† with the SDK of 0.3.0 | Passed, with 111,909 appends. |
| `c5ba8c3` | `applications` with the SDK and command line of 0.3.0, three times | The first stopped, since that SDK cannot list topics once two regions' counts have met (BUG-341). The others had no rival topics. **The second had duplicates, by the harness's fault:** 0.3.0 takes `undated:` for part of a key's name, [as is known](bug-348-a-retry-under-a-chosen-key-duplicates.md). The third gave it bare names, had none, and was **late:** heal 1.22 s, takeover 5.2 s. |
| `c5ba8c3` | `slow_links`† | **Found BUG-1501:** nothing more came from one region for six minutes. In six shorter runs, that entry took 9 and 11 s on 0.3.0, 40 and 50 s on `85c8867`, and 44 s here, or 14 s with no load. |
| `c5ba8c3` | `bucket_losses` on an S3 server, `moves` | **Late:** heals 1.97 s and 1.19 s. |
| `85c8867` | `late_retries`; `cramped`†, `odd`†, `three`†, `large`†, `storm_retained`†, `trimmed_starts`†, `short_of_keys`†, `timed_rest`†, `unfounded`† | Passed. |
| `85c8867` | `tls`, `overload`, `isolation`, `settings`, `applications_retained`; seed 5 and `restores` with `--unfinalized` | **Late:** median appends of 78 to 386 ms, and heals of up to 1.7 s. |
| `85c8867` | `retention`, `bucket` | **Very late,** beside a build and two more runs: heals 8.8 s and 11.9 s. In `bucket` a local request failed in a split, and two of 27 forgeries were missed. |
| `85c8867` | `bucket` on an S3 server, twice | In the first, we had failed to start the server. The second was **late:** heal 1.57 s. |
| `85c8867` | `storm_bucket`†, twice | **The first was unhealthy** before any fault, beside the same work. With fewer runs beside it, the same seed passed. |
| `85c8867` | `long_split`† | **Late:** heal 1.15 s, and 8.5 s for the backlog. |
| `85c8867` | `on_the_disks`† three times, `scattered`† | **Found BUG-1500,** in the three runs whose damaged record was 3 s old or so. With one a minute old, it passed. |
| `85c8867` | `whole_entries`† twice, and a shorter form twice | **Each first run failed, by the recorder's fault:** it took an atomic entry's time on one lane for its time on another. Also, `status` reported minutes of lag, since one region's clocks were up to 200 s apart. The second runs, which excused that, passed. |
| `85c8867` | `bucket_away`† | The recorder failed at its last step, since it gave no token. |

The forgeries that were missed move a read by one second, which breaks no promise if nothing was acknowledged in it. We think that is why, but did not confirm it. In the run without rival topics, their forgery had nothing to spoil.

### The new runs of the second recorder

| Run | What it does |
|---|---|
| `whole_entries`† | Compares data, keys, headers and times in every region, by SDK and HTTP, among faults and on clocks that are up to 100 s wrong. Tries the limits of size. Trims everything, and replaces every disk. |
| `trimmed_starts`† | Compares 1,400 reads, from every kind of start, with a model of uneven trims. A group and a snapshot's load are overtaken. |
| `short_of_keys`† | Fills the room for keys, and repeats each after seven faults. Compares outcomes by Python, HTTP and exit status with the log. |
| `on_the_disks`†, `scattered`† | Look for acknowledged entries in each replica's files after a power cut, and damage them there. Ask `status` in five bad states. |
| `bucket_away`† | Takes the bucket away, spoils objects as they appear, and restores after a power cut. |
| `unfounded`†, `timed_rest`†, `long_split`† | Empty nodes and revoked tokens; failovers over HTTP, and what `status` names; a split of ten minutes or more. |

### The review of the last auditor's changes

- **BUG-306's measure** is laxer than the old one on purpose, since it no longer adds up requests that each got all they asked for. It was also laxer by accident, which [is mended](bug-306-the-audit-timed-many-http-reads-as-one.md).
- **`bucket_repairs`** only gained a book to read, so it is stricter.
- **The wait in `retention_in_a_split`** comes before the load and the split, and changes no check.
- **`late_retries`** now fails unless every timely repeat between the faults is acknowledged, and each pause has one. Nobody has reviewed that, or the mending of the measure. Both only add ways to fail.

## Third in version 0.4.0

**No run found a lost entry or a wrong answer. Two lines of the list are broken, and three are late:**

- A trim behind a snapshot fails in a split (line 44; BUG-460, known).
- On links of 1 MB/s, large entries in several lanes cost healthy nodes their lanes (line 59; BUG-1120, new).
- A backlog of 30 million took 13.2 s to read, with all twelve nodes on one machine (lines 10 and 49; BUG-1121, new).
- On a link of 4 Mbit/s, entries once flowed 2.06 s after a heal (line 48; BUG-1122, new).

Other [known issues](../README.md#known-issues) break further lines, in cases that no run here provokes. All data was on a memory file system.

### On the last code of that audit

All on `542890a`. The first two had a quiet machine of 32 cores to themselves. The next shared it four at a time, on 12, 8, 8 and 4 cores, and were judged afterwards. The last row ran earlier, beside other work.

| Run | Result |
|---|---|
| `catchup`‡: 30.1 million entries, 6 GB | **Late:** the first came after 0.63 s, and the last after 13.2 s ([BUG-1121](bug-1121-thirty-million-entries-took-13-s.md)). No local delivery took over 0.36 s. |
| `one-region`‡, for 20 s | Passed, with 3 million appends a second, a p99 of 7 ms, and every shard tailed. |
| Seed 1, at the default rate | Passed, with 278,994 appends. Median append 26 ms, slowest heal 0.95 s, slowest local wait in a split 0.22 s. All 26 forgeries were caught. |
| `catch_up` at a rate of 300; `slow_link`, `lost_route` and `host_names` at 100; `many_writers` | Passed. |
| `timed_splits`†, `timed_splits_with_failovers`†, `timed_thin_links`†, `timed_power_cuts`† | Passed. The slowest of 128 heals took 0.77 s. After a power cut, a split added about 1.35 s to the first append. |
| `timed_backlogs`†, `timed_hot_backlogs`†, `timed_jittery_backlogs`† | Passed. Backlogs of up to a million entries took 2.9 s at most. |
| `timed_clients`†, `timed_sick_nodes`† | Passed. Members took over in 3.5 s at most, and sick nodes lost their lanes in 0.9 s. |
| `timed_slow_third_region`† | **Late:** 1 of 4 heals took 2.06 s (BUG-1122). |
| `large`‡: four nodes of 1 MB/s, and one entry of 1 MB in 150 | **Broken:** lanes changed heads 19 times in 45 s, and a delivery waited 19 s (BUG-1120). |
| `hot-spot`‡, for 30 s on 12 cores | No violation, and all was acknowledged. But those cores were too few: the generator fell behind, local deliveries took up to 4.4 s, and retention overtook three tails, which went unchecked from there. |
| `chaos`† with seed 13, the probes, `rival_counts`, `bucket_repairs` | Passed. `chaos` had 135,156 appends. |

### Before the last fixes

Two runs at a time shared nine cores with builds, at load averages of 20 to 220. So their missed times say little. Scenarios and seeds had `--rate 50 --excuse-slow-nodes`.
No answer was wrong, no entry was lost, and no cluster was unhealthy a minute after a fault.

| Commit | Run | Result |
|---|---|---|
| `3df13b0` | `upgrade` from the real 0.3.0, `bucket_repairs` | Passed. |
| `3df13b0` | `bucket_losses` | **Late:** median append 137 ms. |
| `3df13b0` | A catch-up‡ of 4.9 million entries, beside two other runs | **Late:** heal 1.11 s, and 24.7 s for all. |
| `282d180` | The probes, `host_names`, `missing_nodes`, `lost_regions`, `bucket_repairs`, `rival_counts`, `ages`†, `edges`† | Passed. |
| `282d180` | Seeds 2 and 3 | **Late:** heals 1.66 s and 1.44 s, and a median append of 133 ms in seed 2. All 26 forgeries were caught in each. |
| `282d180` | `many_writers` | **Late:** once in 91 s, appends to all 16 lanes waited up to 0.42 s, where 0.4 s is allowed. |
| `282d180` | `split_operations`† | **Broken, by BUG-460.** The other 19 kinds of request worked. |
| `282d180` | `large`‡, for 25 s at 1, 2 and 5 MB/s | **Broken, by BUG-1120,** at 1 MB/s: two nodes were set aside. At 2 and 5 MB/s none was, but some lanes moved. |
| `282d180` | `retention_in_a_split` | **Failed at its start, by the harness's fault:** it looked up a topic in another region just after making it. It now waits for the topic. |
| `282d180` | `retention_in_a_split` again, `full_disks`† | Passed. |
| `282d180` | `applications` | **Late:** heal 1.06 s, median append 125 ms. All 31 forgeries were caught. |
| `282d180` | `chaos`†, seed 12 | Passed, with 113,082 appends. |
| `282d180` | `moves` | **Late:** heal 1.03 s. |
| `180f91c` | `rival_counts`, `bucket_repairs`, `late_retries`, `new_region`, `overrule_old_disks`, `overrule_empty_disks`, `full_split`† | Passed. Each overrule was needed. |
| `180f91c` | `restore_region`‡: `recipes.toml` with only that recipe, for 80 s | Passed, with one such restore. |
| `180f91c` | `upgrade`, from the real 0.3.0 | **Late:** heal 1.64 s, local read 1.53 s, median append 172 ms. |
| `180f91c` | `restores`, twice | The first did not start, since a port was in use. In the second all restores were whole. **Late:** median append 120 ms. |
| `180f91c` | `bucket_losses` | **Late:** heal 2.16 s, local append 1.52 s, median append 316 ms. |
| `180f91c` | `hostile_tokens` | **Late:** median append 222 ms. |
| `180f91c` | `large`‡: four nodes of 1 MB/s, and one entry of 1 MB in 150 | **Found BUG-1120.** |
| `180f91c` | A catch-up‡ of 980,000 entries | **Late:** 5.19 s. |

**Not run:** `tls`, `overload`, `retention`, `isolation`, `settings`, `bucket`, `applications_retained`, `--unfinalized`, and a split of ten minutes. No client was of 0.3.0, and no bucket was on S3.

### The review of the harness

We read every change to its code since `93f775c`. No check or limit is laxer than it was. The new form of names as keys follows the product, and asserts what the old did. Three of the new scenarios showed less than they seemed to:

- `bucket_repairs` accepts a loss whenever `status` asks for that, and did not read the trimmed shards. It now reads the one that only the other region has trimmed, unless a loss was accepted. No run here had to accept one at that step.
- Until it finalizes, `upgrade` repeats only keys that nodes gave out, and no undated key or key of the SDK.
- `late_retries` would pass if every retry were told "unknown". The seeds check that timely retries succeed.

## Second in version 0.4.0

**No run found a lost entry or a wrong answer. One line of the list was broken, and two were late:**

- A trim behind a snapshot fails in a split (line 44; BUG-460, known).
- Entries do not always flow within a second of a heal (line 48): if a node freezes just then (BUG-394), or if a link is thin (BUG-461). Both are known.
- A slow node once kept its lanes for 3.8 s (line 51; BUG-611, new).

This audit also found BUG-610, which is fixed but for reads from a time. Other [known issues](../README.md#known-issues) break further lines, in cases that no run here provokes.
All data was on a memory file system.

### On the last code of that time

All on `c836ec6`, on a quiet machine. Three runs at a time had 14, 9 and 8 cores.

| Run | Result |
|---|---|
| Seed 1, at the default rate | Passed, with 288,924 appends. Median append 33 ms, slowest heal 0.89 s, slowest local wait in a split 0.54 s. All 26 forgeries were caught. |
| `chaos`†, seed 11 | Passed, with 134,406 appends. |
| `slow_link`, `lost_route` and `bucket_losses`, at a rate of 100 | Passed. Entries took an open path in 1.9 s at most. |
| `restores`, at a rate of 50 | Passed. All six restores were whole, with their groups, snapshots and state machines. |
| `timed_splits`†, `timed_power_cuts`†, `timed_clients`† | Passed. The slowest of 60 heals took 0.76 s. Members took over in 3.4 s at most. |
| `timed_backlogs`†, `timed_hot_backlogs`† | Passed. Backlogs of up to a million entries took 2.6 s at most. |
| `timed_splits_with_failovers`† | **Late:** 4 of 60 heals, up to 1.39 s, each as a node froze (BUG-394). |
| `timed_thin_links`†, `timed_slow_third_region`† | **Late:** 2 of 8 heals at 40 Mbit/s, up to 1.07 s, and 2 of 4 at 4 Mbit/s, up to 2.08 s (BUG-461). |
| `timed_sick_nodes`† | **Late:** 1 of 8 sick nodes kept its lanes for 3.8 s (BUG-611). |

### Before that

These had seven cores, mostly for two runs at once, at load averages of 30 to 260. So their missed times say little. Scenarios had `--rate 50 --excuse-slow-nodes`. No answer was wrong, and no entry was lost.

| Commit | Run | Result |
|---|---|---|
| `a36fc93` | `bucket_repairs`, `lost_regions`, `missing_nodes` | Passed. The repair needed no trimmed copy, so BUG-640's fix was not reached. |
| `430dece` | The probes, `settings`, `overrule_old_disks`, `overrule_empty_disks` | Passed. Each overrule was needed. |
| `430dece` | `bucket_losses` and `late_retries`, with `--unfinalized` | Passed. |
| `430dece` | `chaos`† with seed 9, `storm_bucket`†, `full_split`†, `edges`†, `ages`† | Passed. |
| `430dece` | `split_operations`† | **Broken, by BUG-460.** The other 19 kinds of request worked. |
| `430dece` | `moves` | **Late:** heal 1.47 s, median append 83 ms. |
| `430dece` | `applications`, `tls` | **Late,** at a load average of 250: local reads took up to 3.9 s, and the median append 0.3 s. Heals, dead clients and takeovers missed their times too. |
| `b3944d5` | `retention`, `isolation`, `late_retries`, `rival_counts`, `lost_regions`; `retention_in_a_split` with `--unfinalized` | Passed. |
| `b3944d5` | `upgrade`, from the real 0.3.0 | **Late:** heal 1.05 s, one local read just over 1 s. |
| `b3944d5` | `restores` | All six restores were whole, with their groups and snapshots. **Late:** heal 1.64 s. |
| `b3944d5` | `bucket_losses` | **Late:** heal 1.12 s, median append 105 ms. |
| `b3944d5` | `bucket`, twice | One ended after 12 of 17 faults, with 1 MB still short of a copy a minute after the last. The other was **late:** heal 1.56 s, median append 113 ms. |
| `b3944d5` | `settings`, `moves` | **Each ended early,** with 5 to 10 s of lag and some links down a minute after a fault. Two builds shared their cores. We did not confirm that as the cause. |
| `b3944d5` | `full_split`† | **Failed** beside the same builds: in one of three rounds, a region took no appends for 90 s after the heal. It then went on. We did not confirm the cause. |
| `b3944d5` | `bucket_repairs`, twice | The first misread the stamp in an error. The second **found BUG-610:** one error had no stamp. |
| `b3944d5` | `missing_nodes`, twice | The first killed a replica of every lane, so it could not ask about the others. It now chooses the nodes that spare most, and the second passed. |
| `b3944d5` | The probes | **One failed, by the harness's fault:** new probes had appended before one that needs an empty log. They now come after it. |

**Not run:** seeds 2 and 3, `catch_up`, `overload`, `applications_retained`, `host_names`, `hostile_tokens`, `new_region`, `many_writers`, and a split of ten minutes. No client was of 0.3.0, and no bucket was on S3.
The new drills were not run on code without the fixes, and their checks have no forgeries.

## First in version 0.4.0

**No run found a lost entry or a wrong answer. Three lines of the list were broken, and one was late:**

- After a restore from under load, snapshots and groups cannot be used (lines 107 and 117; BUG-334, known). That was five restores of five. It has been fixed since.
- A trim behind a snapshot fails in a split (line 44; BUG-460, new, and the price of BUG-315's fix).
- Entries do not always flow within a second of a heal (line 48): if a node freezes just then (BUG-394, known), or if a link is thin (BUG-461, new). The cause of BUG-461 is not known.

Other [known issues](../README.md#known-issues) break further lines, in cases that no run here provokes.

The second recorder (†) was written from the documents alone and is not in this repository.
Its power cuts undo unsynced writes. Data and records were on a memory file system, so no run had a real disk's delays.

### On a quiet machine

All on `25877af`. Three runs at a time had 14, 9 and 9 cores each, and were judged afterwards.

| Run | Result |
|---|---|
| Seed 1, at the default rate | Passed, with 303,985 appends. Median append 28 ms, slowest heal 0.83 s, slowest local wait in a split 0.36 s. |
| `host_names`, at a rate of 100 | Passed. Slowest heal 0.51 s. |
| `slow_link`, at a rate of 100 | Passed. Entries crossed the fast link in 2.4 s. |
| `new_region` | Passed. |
| `timed_splits`†, `timed_power_cuts`† | Passed. The slowest of 60 heals took 0.78 s. |
| `timed_backlogs`†, `timed_hot_backlogs`†, `timed_jittery_backlogs`† | Passed. Backlogs of up to a million entries took 2.7 s at most. |
| `timed_clients`†, `timed_sick_nodes`† | Passed. Members took over in 3.4 s at most. |
| `timed_splits_with_failovers`† | **Late:** 3 of 60 heals, up to 1.71 s, each as a node froze (BUG-394). |
| `timed_thin_links`† | **Late:** 2 of 8 heals over links of 40 Mbit/s, in 1.35 s and just over 1.00 s (BUG-461). |
| `timed_slow_third_region`† | **Late:** 2 of 4 heals, across a link of 4 Mbit/s, in 2.07 s and 1.05 s (BUG-461). The backlog took 2.6 s. |
| `ages`†, beside the judging | Passed, once its four changes of retention were made at once. See its failure below. |

### On a busy machine

These had seven cores, mostly for two or three runs at once, at load averages of 25 to 120. So their missed times say little. `--rate` was 100, not 1,000. Unless a row says otherwise, no answer was wrong and no entry was lost.

| Commit | Run | Result |
|---|---|---|
| `bbc0020` | The probes | Passed, 19 of 19. |
| `bbc0020` | Seed 1 | **Late:** local reads in a split 1.53 s, median append 90 ms. All 26 forgeries were caught. |
| `bbc0020` | `new_region`, `retention_in_a_split`, `overrule_empty_disks`, `overrule_old_disks`, `many_writers`, `lost_route`, `hostile_tokens` | Passed. In `overrule_old_disks` no lane waited, so none was overruled. |
| `bbc0020` | `restores`, at a rate of 50 | **Broken, by BUG-334.** All five restores from under load left snapshots unusable, and groups too in 14 of their 15 regions. Their entries were consistent. The restore of the idle cluster was whole. **Late:** heal 1.72 s, median append 75 ms. |
| `bbc0020` | `chaos`†, seed 8 | No promise was broken. **It failed all the same,** since it takes the SDK's new warnings on stderr for crashes. No client crashed. |
| `bbc0020` | `split_operations`† | **Broken, by BUG-460:** a trim behind a snapshot fails in a split, after 1.1 s. The other 19 kinds of request worked. |
| `bbc0020` | `edges`† | Passed. |
| `bbc0020` | `ages`† | **Failed, by the recorder's fault.** A change of retention now takes 2 s, so its third change came 12.5 s after an entry that was to be kept for 10. |
| `314389a` | The probes, `new_region`, `overrule_old_disks`, `lost_route`, `many_writers` | Passed. |
| `314389a` | `overrule_empty_disks`, three times | The first passed but showed nothing: the nodes were killed in turn, the lane moved meanwhile, and nothing was overruled. The second, by hand, showed that. Its reader was told of the loss. They now die at once, and the third passed. |
| `314389a` | `host_names` | **Late:** local reads 3.53 s, heal 1.34 s, median append 122 ms. |
| `314389a` | `slow_link` | **Late:** 5.27 s to cross the fast link. |
| `314389a` | `hostile_tokens` | **Failed, by the probe's fault.** It expected an age for a group's log to be refused. The fix of BUG-388 has a member lengthen it instead, so the probe now judges that. **Late:** median append 82 ms. |
| `314389a` | `applications` | **Late:** heal 1.56 s, median append 217 ms. It ended after 12 of 17 faults, with 111 MB still short of a copy a minute after the last. |
| `314389a` | `split_operations`† | **Broken:** it found BUG-460. That trim waited for 10 s. |
| `314389a` | `chaos`† with seed 7, `retention`†, `full_disks`†, `ages`†, `edges`† | Passed. |
| `f501a97` | `restores`, with nine restores | **Broken, by BUG-334. Late:** median append 75 ms. Our own time limit stopped the judging, before `restores_are_consistent` had ended. |
| `f501a97` | `retention_in_a_split` | Passed. |
| `f501a97` | `overrule_empty_disks` | The harness failed: it copied a disk before the node had paused. |

**Not run:** seeds 2 and 3, `tls`, `catch_up`, `overload`, `moves`, `retention`, `isolation`, `applications_retained`, `bucket`, `bucket_losses` and `settings`. Nor was a split of ten minutes, or a cluster at protocol version 4.
The new checks have no forgeries in `self_tests.py`.

### That the new scenarios can fail

Each was run on a debug build from before the fixes (`cfda634`), on the same seven cores. A debug build is slower, which may have helped the four that failed only by time.

| Scenario | What it said | Earlier tries |
|---|---|---|
| `new_region` | The new region lacked 42,368 of 55,623 posts, and the snapshot. | One passed, when it also had a topic with an age. One posted before the region knew the topic. |
| `retention_in_a_split` | Topics that were made `forever` lacked posts, and so did the one that was given an age. | Two showed only the last, when the topics with an age were made before the split. |
| `overrule_empty_disks` | The restore lacked 624 of a shard's 648 posts. | One passed, when it emptied the epoch lane's disks. |
| `overrule_old_disks` | Intact lanes lacked 1,834 of a shard's 2,177 posts. | |
| `many_writers` | No lane was serving, a minute after a pause. | |
| `host_names` | The links were still down a minute after the heal. | In one, the harness's first proxy ran out of files. |
| `lost_route` | Entries took 21 s. | The same in one. In another they took 25 s, at a load average of 188. |
| `slow_link` | Entries took 104 s. | In one they took 32 s, at that load, and the last replay came before the backlog. |
| `hostile_tokens` | A group's log could expire, and a node grew by 577 MB. No revocation was lost, since that race needs a real disk. | One had a wrong handshake. One, with the first probe of the group's log, failed alike. |
| `restores` | It was not run on that build, since it still fails. | |

## Version 0.3.0

Each run was made once on `5947e3b`, its final code. **None found a wrong answer or a lost entry. Four passed, nine missed a time, and one was not judged to the end.** All 19 probes passed.

The audit had too little of the machine, by our own mistake. It was confined to 26 cores, on which earlier runs were being judged, and the host was slow: a simulator's seed cost twice what it had that morning.
As a control, a short run was made in turn with older code. Both passed on a quiet machine, and both were late on a full one, with median appends of 139 ms for the old and 154 ms for the new.
So the slow medians are probably not new, but **these runs do not show that the times hold.**

**Two late heals may be Sennit's fault.** In `tls` and `moves`, one region delivered a few remote entries and then none for over a second, while another got its backlog on time.
The cause is not known. In `moves` the balancer moved lanes during the heal.

| Run | Load average | Acknowledged | Median append (limit 75 ms) | Slowest heal (limit 1 s) | Slowest local wait in a split (limit 1 s) | Verdict |
|---|---|--:|--:|--:|--:|---|
| Seed 1 | 12 to 31 | 315,985 | 27 ms | 0.80 s | 0.33 s | Passed |
| Seed 2 | 24 to 42 | 348,833 | 59 ms | **1.01 s** | 0.80 s | Late |
| Seed 3 | 34 to 47 | 345,706 | **91 ms** | **1.16 s** | **1.13 s** | Late |
| `tls` | 36 to 49 | 463,451 | **86 ms** | **2.39 s** | 0.82 s | Late |
| `applications` | 31 to 55 | 779,312 | **103 ms** | 0.96 s | 0.96 s | Late |
| `retention` | 31 to 69 | 1,580,741 | 66 ms | 0.81 s | 0.28 s | Passed |
| `applications_retained` | 43 to 75 | 2,535,885 | 73 ms | 0.86 s | 0.39 s | None of 29 checks failed. Two more were stopped unfinished. |
| `catch_up` | 32 to 49 | 334,404 | 26 ms | | | Passed |
| `settings` | 30 to 50 | 444,830 | 35 ms | | | Passed |
| `moves` | 39 to 66 | 528,651 | 53 ms | **2.00 s** | 0.24 s | Late |
| `bucket` | 22 to 59 | 889,844 | **333 ms** | **2.63 s** | **10.35 s** | Late, and not healthy a minute after a fault |
| `bucket_losses` | 22 to 50 | 349,944 | **249 ms** | **1.65 s** | **2.10 s** | Late |
| `overload` | 35 to 52 | 294,302 | **250 ms** | | | Late, and still repairing a minute after a fault |
| `isolation` | 35 to 54 | 299,049 | **262 ms** | | | Late |

### Before its last ten fixes

Every run was made once on `ab1b48d`, at the default rate. **None found a wrong answer, a lost entry, a hang or a missed time.** Four failed all the same:
the probes by a race in `sennit dev`, and three scenarios by mistakes in the harness. The machine had 32 cores. A simulator, and the judging of earlier runs, kept ten of them busy.

| Run | Load average | Acknowledged | Median append (limit 75 ms) | Slowest heal (limit 1 s) | Slowest local wait in a split (limit 1 s) | Verdict |
|---|---|--:|--:|--:|--:|---|
| The probes | | | | | | **18 of 19** |
| Seed 1 | 32 to 44 | 276,115 | 12 ms | 0.68 s | 0.14 s | Passed |
| Seed 2 | 40 to 53 | 280,539 | 16 ms | 0.73 s | 0.22 s | Passed |
| Seed 3 | 50 to 56 | 259,554 | 11 ms | 0.69 s | 0.13 s | Passed |
| `tls` | 32 to 52 | 337,242 | 21 ms | 0.80 s | 0.31 s | Passed |
| `catch_up` | 18 to 37 | 377,915 | 13 ms | | | Passed |
| `overload` | 31 to 33 | 63,313 | 37 ms | | | Passed |
| `moves` | 47 to 55 | 320,960 | 16 ms | 0.65 s | 0.08 s | Passed |
| `retention` | 40 to 67 | 877,439 | 19 ms | 0.73 s | 0.21 s | **Witnesses misjudged** |
| `isolation` | 30 to 38 | 98,772 | 10 ms | | | Passed |
| `applications` | 46 to 57 | 465,685 | 29 ms | 0.87 s | 0.36 s | **A forgery missed** |
| `applications_retained` | 16 to 95 | 1,545,195 | 48 ms | 0.70 s | 0.27 s | **Witnesses misjudged** |
| `bucket` | 51 to 62 | 341,998 | 13 ms | 0.71 s | 0.14 s | Passed |
| `bucket_losses` | 19 to 35 | 198,562 | 26 ms | 0.63 s | 0.14 s | Passed |
| `settings` | 33 to 52 | 392,500 | 18 ms | | | Passed |
| The probes, on `0031331` | | | | | | Passed |
| `bucket`, on `0031331` | 20 to 38 | 341,569 | 20 ms | 0.76 s | 0.25 s | Passed |
| `bucket_losses`, on `0031331` | 15 to 31 | 198,570 | 21 ms | 0.68 s | 0.17 s | Passed |

- **A probe's fault was refused,** because `status` was healthy before `sennit dev` took faults ([BUG-292](bugs.md)). `0031331` has that fix, and BUG-291's to a bucket's status.
- **`groups_process_once` missed its forgery,** a repeat in another region's copy of a group's results. It now checks every copy, and catches it. The true records of both scenarios still pass.
- **`split_regions_go_on` took the followers of `retention` for reads that never ended.** It now times their longest silence, against the same second. The table has the same records, judged again.
- Members of groups took over in 3.5 s at most. The recipe that [reads a diverged node](../docs/OPERATIONS.md#two-histories-in-one-region) gave every entry, by hand: with one region and two, and with a
  history that forked inside a controller epoch or after a new one. Inside one, each `exclude` takes 30 s to report its error.

Nine earlier runs, on `605b0a8`, `8f8a804` and `1d8d6cd`, were at load averages of up to 212. Two passed, two were late, and five were not healthy a minute after a fault.
Eight were judged, and had no wrong answer. In the ninth two clients hung ([BUG-290](bugs.md)), which has not recurred. At loads of about 100 or more, local reads took 7 to 9 s in `cut_east_from_far`,
and one failed. In the seven runs above that have that fault, no local wait exceeded 0.36 s, but we did not find the cause. Separate scripts on real nodes, with two histories and with buckets that
lost objects, found six more defects, which are in [the list of bugs](bugs.md).

## Earlier in version 0.3

On `3bed2bce`, each run had an 8-core VM to itself, with `--rate 300`. **None found a wrong answer or a lost entry. Two passed, and the rest missed a time.**
Eight such cores are too few for the nodes and the clients together, so the times still need a larger machine. Every probe and self-test that ran passed.

| Run | Highest load average | Acknowledged | Median append (limit 75 ms) | Slowest heal (limit 1 s) | Slowest local wait in a split (limit 1 s) | Short of a copy a minute after a fault |
|---|--:|--:|--:|--:|--:|--:|
| Seed 1 | 28 | 166,664 | 65 ms | **1.10 s** | 0.97 s | |
| `tls` | 32 | 174,036 | 39 ms | 0.88 s | **1.20 s** | |
| `catch_up` | 30 | 140,023 | 54 ms | | | |
| `isolation` | 16 | 51,603 | 59 ms | | | |
| `overload` | 24 | 107,066 | **92 ms** | | | **44 MB** |
| `moves` | 57 | 344,503 | **84 ms** | 0.90 s | 0.25 s | |
| `bucket` | 22 | 141,797 | **96 ms** | **1.16 s** | 0.82 s | |
| `applications` | 33 | 357,318 | **135 ms** | 0.99 s | 0.61 s | **16 MB** |

- `applications_retained` ended at its 13th fault, with 40 MB short of a copy. Its record was not judged, and `retention` was not run.
- Repair takes only what other work leaves, so with no CPU to spare it is slow. That is the likely cause of those three endings, but we did not confirm it.
- The late heals were all after a failover in the split. Members of groups took over in 3.9 s at most.
- Earlier runs on those VMs found [BUG-183 and BUG-191](bugs.md). The second was a region that admitted nothing for a minute.

### Earlier, on an overloaded machine

**No run found a wrong answer or a lost entry, and no run passed.** Each missed a time, on a 32-core VM that other work had overloaded.
In one run the proxies' threads waited 13 times as long as they ran. There was no control with 0.2, so the times need a quiet machine.
All but the last run below had `--excuse-slow-nodes` and 200 or 400 appends a second for `--rate`. The 19 probes passed, and the 18 forgeries of `safety.py` were caught.

| Run | Load average | Acknowledged | Faults done | Median append (limit 75 ms) | Slowest heal (limit 1 s) | Not healthy after a minute |
|---|---|--:|---|--:|--:|---|
| Seed 1, before [BUG-149](bugs.md) was fixed | 119 to 222 | 390,014 | 11 of 15 | 317 ms | 2.09 s | After a power cut, one region admitted nothing for 70 s: BUG-149. |
| `moves`, likewise | 121 to 222 | 443,538 | 15 of 16 | 693 ms | 3.08 s | One region lagged by 8 s. |
| `retention`, likewise | 121 to 222 | 1,118,764 | all | 279 ms | 1.39 s | |
| Seed 1 | 135 to 186 | 239,018 | 9 of 15 | 160 ms | 1.30 s | Two wiped disks were still being repaired. |
| Seed 2, with two power cuts | 128 to 156 | 59,146 | 6 chosen | 99 ms | | |
| `isolation` | 153 to 186 | 112,785 | all | 438 ms | | |
| `catch_up` | 128 to 162 | 191,214 | all | 75 ms | | |
| `overload` | 105 to 162 | 95,223 | all | 75 ms | | Repair after the power cut was not over. |
| Seed 1, only splits and dead clients | 66 to 83 | 112,122 | 5 chosen | 95 ms | 1.06 s | |

In splits, local reads took up to 3.9 s at the higher loads, and 0.75 s at the lowest. Dead clients' appends always ended in time, but once a read beside them took 3.6 s.
`moves` and `retention` also sent HTTP requests to nodes that they had forgotten, which the harness no longer does. `tls` was not run.

Six earlier runs, at loads above 100, ended in their first five faults because the cluster was not healthy within a minute. Nodes that were only short of CPU
were set aside again and again, and each move left ranges to repair. Three of those runs could be judged, and had no wrong answer. In the same minutes,
one probe that needs a healthy cluster failed.

## Version 0.2

On `04d57a6` one run was made, and **it passed every check:** 18 probes, 22 forgeries caught, and these. The 32-core machine
was shared with a simulator at idle priority and a second cluster under chaos, as it had been for the failed run before.

| Run | Load average | Acknowledged | Deliveries | Promises 1 to 8 | Slowest heal (limit 1 s) |
|---|---|--:|--:|---|---|
| Seed 1 | 24 to 54 | 260,570 | 2,329,531 | kept | 0.70 s |
| Seed 2 | 40 to 60 | 272,327 | 2,449,214 | kept | 0.77 s |
| Seed 3 | 46 to 61 | 253,134 | 2,276,288 | kept | 0.83 s |
| `tls` | 46 to 69 | 339,801 | 3,077,290 | kept | 0.75 s |
| `catch_up` | 44 to 60 | 295,283 | 2,508,361 | kept, with no split or death timed | not timed |
| `overload` | 42 to 52 | 96,397 | 845,298 | kept, with no split or death timed | not timed |

`catch_up`'s last backlogs were in after 2.8 s. By hand, the auditor also resumed a cluster with the older P-384
certificates, and used it from old and new clients. Whole runs had passed on `31f77b6`, `2c547ef` and `637ec23` too.

**Promise 9 is not kept everywhere.** A machine that is very short of CPU can miss the second, the more so with TLS: beside
40 busy loops, [the authors saw](68-the-dear-curve.md) 6 of 148 heals late, the worst after 1.22 s. On links of
30 Mbit/s a split of 10 s once healed in 2.2 s, and `catch_up`'s last backlogs took up to 57 s. The links were
[full of repeats](66-full-links.md). Since that was fixed, such a split has healed in 0.8 s, but this run timed no
heal on thin links.

## Every failure on the way

| Commit | Run | What failed | What came of it |
|---|---|---|---|
| `71301b3` | `catch_up` | A lane waited for an operator, having lost both of its disks. | It should have had three. After a failover in a split, [healthy nodes were blamed](bugs.md). Fixed, and the scenario was left as it was. |
| `0eaa3eb` | `catch_up` | `nothing_is_lost`: one region's last replay lacked 81,638 remote entries. | The harness replayed while they were still crossing. Started again, that same cluster had them all. On thin links it now waits up to a minute for them, a change that someone else checked. |
| `0eaa3eb` | `tls`, at low priority, logging rare branches, load 19 to 42 | Three or more of 16 heals were late, by up to 0.51 s. | As below. |
| `0eaa3eb` | One split on thin links, load 21 | Three of four heals were late, by up to 1.18 s. | Fixed with the repeats. |
| `5c238c9` | `tls`, load 61 to 87 | Heals took 2.8 s and 8.5 s, and the second one's backlog 8.9 s. That one had barely begun after 1.7 s, when the next fault killed every node. The other five runs passed. | Dialling with TLS took a third round trip. Fixed. |
| `2c547ef` | Only splits, with TLS | Side by side at a load of 99, the median heal was 2.0 s before that fix and 1.6 s after. Alone at 77, one of 20 took 1.04 s; without TLS the slowest took 0.62 s. | Mostly the curve, as in the last row. |
| `ebc2d69` | `tls`, load 31 to 42 | A small backlog was unfinished after 1.4 s, when the next fault killed every node. One heal took 1.29 s. | Catch-ups began too gently. Fixed. |
| The same, with that fix | `tls`, load 37 to 71 | Heals took up to 1.44 s. | The same. They were as late without the work on repeats. |
| The same | One split of 12 s on thin links | Its backlog took 8.3 s. | Probably the link's own limit, to which the 5 s does not apply. We did not measure it. |
| `8e013b0` | `tls`, load 65 | After the split of 12 s, two heals took 1.06 s and just over 1.00 s. | Handshakes were on [a dear curve](68-the-dear-curve.md). Fixed, and the scenario was left as it was. |

## The first audit

On a 32-core machine that other work was overloading. Each seed had about 255,000 acknowledged appends, 2,000 unknown,
4,000 refused and 2.3 million deliveries. All 13 probes of the interface passed, and all 22 forgeries were caught.

| Run | Load average | Promises 1 to 8 | Slowest heal (limit 1 s) |
|---|---|---|---|
| Seed 1, as first audited | 19 to 43 | kept | **1.46 s** |
| Seed 1, after [the fix](bugs.md) | 64 to 72 | kept | 0.98 s |
| Seed 2 | 40 to 59 | kept | **1.78 s** |
| Seed 3 | 31 to 38 | kept | 0.71 s |

Those misses led to more fixes to healing. On `ecd2101`, at loads of 17 to 40, **all three seeds passed every check**, and
the slowest heal took 0.84 s. They passed again on `3ff2383`. Promise 9 still has little to spare: dialling and one pull take 0.45 to 0.6 s at 150 ms,
and [under heavy load on separate machines](460-the-figures-of-0.2.md#scale) it is missed.

One probe was wrong at first. It expected a key to be forgotten after 66,000 others, and the lane still gave its first
stamp, which is allowed. It now demands that stamp after 65,535 others, and "too old" after 140,000.
