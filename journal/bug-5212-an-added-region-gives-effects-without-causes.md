# BUG-5212: an added region gave effects without their causes

2027-01-10. Severity: critical (an effect without its cause). Status: **fixed**.

**How it showed.** An independent test of growth had two regions take turns on a shard, let one's entries expire, and added a third. A reader from `oldest` failed there, as promised.
A group from `oldest` got one side of the talk, with no error. So did a program that stored the failed reader's bookmark, and went on from it.

**Cause.** The check for holes lives in the reader that began at `oldest`. Groups read `oldest` as `remains`, and a bookmark lay beyond the trims from which the check is worked out.

**Fix.** `oldest` means one thing.

- A group that is created or reset from there reads as far as there can be a hole before it stores its start, and fails as a reader does. `remains` goes on, as before.
- The bookmark of a reader that has met a hole does not pass what is missing. A read from it fails again.
- Before its first entry, a reader checks all that it has fetched, and not only what comes next. So one that gives a page and stops has failed first.

| With | What happens |
|---|---|
| Retention or a trim in an old region | They leave a prefix, so there is no hole, and nothing more is read |
| A new or restored region | `oldest` fails until its own retention has passed the holes |
| Raises, erasures, growth, overrules, quotas | As for a reader from `oldest` |

**Cost.** A group in such a region must say `remains`. Where a trim came before the region did, creating a group reads its topics up to that trim once.

**A hole beyond the first page.** A reader that stopped before it had fetched that, and went on from its bookmark, was not checked. So a reader that may meet a hole now has a second one look for it before the first entry, as a group does.
Where there can be one, that reads up to the trim twice. A hole among entries that reach the region only later is still found only by a reader that is open then.

**Test.** `so_does_a_group_from_there_and_so_does_that_readers_bookmark`, in a restored region, `a_hole_far_beyond_the_first_page_fails_a_read_before_its_first_entry`, and a planted bug.
`growth/a_group_in_an_added_region_gets_an_effect_without_its_cause.py` passes, but no longer guards this: since BUG-5002's fix its new region copies from the region that kept everything, and has no hole.
