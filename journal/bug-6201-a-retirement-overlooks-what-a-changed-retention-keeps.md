# BUG-6201: a retirement overlooks what a changed retention keeps

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of BUG-5002's fix changed a topic from 10 s to `default` in a split, in regions with a large `retain_bytes`. `retire` then took the only copy of 100 entries, and said that the others had everything.

**Cause.** The check guessed which entries were about to expire, so as not to refuse for those. It left out every `default` topic under a `retain_bytes`, and entries whose time was past the age. But an age counts from its change, or from an entry's arrival.

**Fix.** It no longer guesses. It notes once where each survivor's entries begin, as a place for each origin, and looks for an earlier entry in the leaving region. If there is one, it gives that region until the timeout to drop it too.
The place is fixed, so that ends under steady traffic. Looking only at the first entry would miss another origin's, which can come later in the leaving region's order.

| With | It does this |
|---|---|
| A survivor out of reach | It keeps nothing, as before. |
| Raises and growth | The readers follow them. |
| Trims and erasures | One that only the survivors have had is a refusal. |
| Restores, overrules, new regions | A gap fails the read, which is a refusal. Holes behind a survivor's first entry are left to the comparison of streams. |
| Quotas, full disks | It only reads. |

**Cost.** A refusal takes the timeout. For such a topic, `retire` also refuses while the leaving region keeps a split's backlog for longer than the others, or is behind them under `retain_bytes`.

**Tests.** `a_region_has_the_only_copy_of_an_old_entry_until_it_drops_that_too`, and `retirements/a_retirement_overlooks_what_a_changed_retention_keeps.py`, which was seen to fail.
