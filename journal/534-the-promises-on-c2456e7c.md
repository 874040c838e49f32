# The promises on c2456e7c

2027-01-09. Status: a measurement, by an independent test of retention. The numbers are those of [532](532-the-promises-on-c9b71d10.md).

The unchanged release build ran as separate processes on eight cores of a shared machine, with its disks in memory. Only runs 1, 2 and 11 are evidence about times.
"Held" means that some run could have broken the promise and did not. Where a check names no line, it is credited with the lines that the audit's own list gives it.

## The runs

| # | Run | Size | Result |
|--:|---|---|---|
| 1 | The audit's seed 7703, with all 15 faults | 97,312 acknowledged, 2.0 million deliveries | No wrong answer; 26 of 26 forgeries caught. **Failed** on one heal of 1.08 s. |
| 2 | Its load and applications with 40 s of retention: seven splits, a full disk and dying members; seed 7704 | 141,022 and 3.8 million | No wrong answer. **Failed** on heals of up to 1.16 s. |
| 3 | `applications`, seed 7701, on four overloaded cores | 134,158 and 2.2 million | No wrong answer. **Failed:** slow, and unhealthy after its second fault, which ended it. |
| 4 | `applications_retained`, likewise overloaded | 457,849 and 7.9 million | No wrong answer. **Failed** on times. |
| 5 | `expiries` and `walk`; `kafka_clients`, `raises` and `crowd` with power cuts and a failing bucket; seed 7702 | About 330,000 entries | Passed |
| 6 | The probes of the interface and of tokens | 23 probes | Passed |
| 7 | The drills `retention_in_a_split`, `rival_counts`, `retirement`, `join_after_trims`, `missing_nodes`, `lost_regions`, `bucket_repairs` and `new_region`; seed 7705, slow nodes excused | About 260,000 | Passed |
| 8 | `old_disks_load`, `cuts_load`, `every_client_under_faults trims`, `rewinds/model`, `s3/chaos` and `upgrade_under_load` | One run each | Passed |
| 9 | `full_splits_load`, which is new: splits that fill small disks, by age and by size, among kills, pauses and wipes | Two whole runs, with 10,383 stored and 3,875 refused | Passed. Four earlier runs had mistakes in the script or did not start, and are not counted. |
| 10 | The 15 scripts of open bugs | One run each | All 15 still show. |
| 11 | Six timed heals on quiet cores, three after a region had filled its share | 24 timings | First entries in 0.50 to 0.87 s. Appends resumed within 2.1 s. |
| 12 | The five scripts of the four new bugs | Two to five runs each | Each shows, and each control passes. |

The scripts of fixed bugs were not run again. Runs 5, 7 and 8 make their kinds of request and fault.

## Broken (21)

| Promises | What the runs showed |
|---|---|
| 84, 121, 176 | **New.** `retain_bytes` counts remote entries that are copied but not admitted. A healthy region deleted its whole readable log, for good once the other was retired. A plain heal kept 0.2 MB of 8 MiB. |
| 105, 174 | **New.** A group with a live member is `Expired` at a heal, and stays so if the member restarts then. Also BUG-3547, 3611 and 3612. |
| 9, 44, 52 | **New.** In a split, repaired history counts as backlog. A wiped node stays "full" with 60% free, and after a second the region refuses appends. For 9 also BUG-396, and for 44 BUG-460. |
| 57 | **New.** The same refusals. Also, a full region gives a Kafka consumer that subscribes nothing. |
| 87–88 | BUG-3155: 62 of 108 reads from `oldest` had holes. BUG-3611: a false `Trimmed`. |
| 50, 54 | BUG-3306: a stopped lane blocks other lanes' readers. BUG-3587: a link that drops large packets begins no detour. |
| 101, 224 | BUG-3547 and 3612: a group skips entries. |
| 100 | BUG-3619: a large group takes over late. Small groups took at most 4.0 s. |
| 118 | BUG-3587 and 3600: `status` is healthy when it should not be. |
| 132 | BUG-3601: a wrong cluster file retires the wrong region. |
| 162 | BUG-3622: running Kafka consumers skipped 2 of 60 records in an upgrade. |
| 211 | BUG-3633: a deleted name is not free. |
| 227 | BUG-3615: a group in every region cannot run in a new one. |

## Held in part (45)

| Promises | What the runs showed |
|---|---|
| 48 | 0.50 to 0.87 s on quiet cores, even after a full split. **Late** in runs 1 and 2, at 1.08 and 1.16 s, on cores that were busy and briefly shared; and 8 s in the overloaded run 4. |
| 10–11 | Small backlogs only: at most 1.9 s in runs 1 and 2, and 9.3 s in the overloaded run 4. |
| 6–7 | Held as the documents weaken them. |
| 14 | Median appends of 24 and 37 ms in runs 1 and 2, but 0.17 s in the overloaded runs. |
| 112 | No append waited, but BUG-3346 shows: recent reads fail while the bucket is down. |
| 147 | Nothing was lost or doubled, but BUG-3201 shows: a producer is stopped. |
| 156 | Nothing was skipped. BUG-3080 shows: without its `client.id`, a moved group repeats committed records. |
| 2, 31, 39–40, 42, 51, 60–62, 75–77, 83, 90, 95, 108–109, 117, 124–127, 131, 138, 142, 152–153, 169, 177–178, 181–182, 194, 216, 219, 225 | Only some of their cases or interfaces were exercised. None failed. |

## Held (92)

1, 3–5, 8, 12–13, 16–26, 28–30, 32–36, 38, 41, 43, 45, 47, 53, 55–56, 58, 63, 65–67, 69, 71–74, 78, 82, 85–86, 89, 91, 93–94, 97–99, 102, 106–107, 110–111, 113–116, 119–120, 122–123, 128–130, 133, 135–137, 139–141, 144–146, 148–151, 154, 157–158, 163, 166, 168, 170.

## Not judged (128)

15, 27, 37, 46, 49, 59, 64, 68, 70, 79–81, 92, 96, 103–104, 134, 143, 155, 159–161, 164–165, 167, 171–173, 175, 179–180, 183–193, 195–210, 212–215, 217–218, 220–223, 226, 228–286.
