# BUG-4830: the simulator called a backup sound that lacked an object it had deleted

2027-01-10. Severity: test. Status: **fixed**. The check was wrong, and the product is unchanged.

**How it showed.** Seed 104400050 of `lifetimes`: "a sound backup is refused: records 739 to 739 of lane 2, origin 1: entity not found".

**Cause.** The simulator deleted that object itself, at 42.7 s. Retention trimmed the record at 43.8 s. At 44.7 s the simulator put back what it had harmed, but it leaves out what a lane has trimmed, since no sweep might come for that again.
A restore goes by the manifest, though, and not by the lane. The region's one node restarted again and again until 46.0 s, and then waited 8 s after its knock (O8), so it wrote no manifest from 42.6 s to 54.1 s.
The bucket was copied at 53.5 s. Its manifest still named the object, and the restore was right to refuse, and to name the records.

**Fix.** The simulator keeps what it left out, and adds that to the copy of the bucket that it restores. The running cluster's bucket is as before, and so is the assertion: no refusal is newly excused.
Only objects that the simulator harmed are added, so one that the product deletes too early still fails the restore.

| Option | Why not |
|---|---|
| Excuse a refusal after any harm | It would hide real losses, and the seed would restore nothing |
| Put trimmed objects back in the running cluster's bucket | One that a sweep has passed would stay, and fail the check that trimmed objects are deleted |

**Test.** `a_restore_needs_a_lost_object_until_a_manifest_has_its_trim` makes the same state. The bucket is refused while the node reports an upload lag, the mended copy is restored, and so is the bucket once the uploads have caught up.

**Limit.** A node stops counting a lost record once it is trimmed, though a restore needs it until the lane's next manifest.
