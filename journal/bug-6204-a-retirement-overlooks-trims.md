# BUG-6204: a retirement overlooks trims

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A review of BUG-5002's fix, which left this out. A trim holds only in the region that was asked, so one region can be the others' archive. `retire` said that they had all of its entries.

**Cause.** Only retention was compared.

**Fix.** Before it stops a region, `retire` asks a survivor for its shards' cutoffs. Where that has trimmed further, it reads the leaving region for an entry in between, and refuses if there is one. The logs of groups and snapshots are left out, since each region trims those for itself.
A stopped region takes no trims, so the check is not usually repeated after the stop. An erasure is the same in every region once it has finished, and a survivor that cannot answer keeps nothing.

**What an independent test found.** The first fix left out every name that begins with an underscore, as users' may. And with three regions, the checks of retention and of trims could each be content with a different survivor.
Now one survivor must pass all of them, so two that would have everything only between them are a refusal.
Two regions that were retired at once also counted on each other. So the check is repeated after the stop if any other region is leaving or has left.

**Cost.** One request for each topic and lane in every region. Whoever trims region by region must trim the leaving one too, or accept the loss.

**Tests.** `a_region_that_keeps_what_the_others_have_trimmed_has_the_only_copy`, and its three scripts in `retirements/`.
