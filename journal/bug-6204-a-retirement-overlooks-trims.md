# BUG-6204: a retirement overlooks trims

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** A review of BUG-5002's fix, which left this out. A trim holds only in the region that was asked, so one region can be the others' archive. `retire` said that they had all of its entries.

**Cause.** Only retention was compared.

**Fix.** Before it stops a region, `retire` asks every survivor for its shards' cutoffs. Where all have trimmed further, it reads the leaving region for an entry in between, and refuses if there is one. The system's topics are left out, since each region trims those for itself.
A stopped region takes no trims, so the check is not repeated after the stop. An erasure is the same in every region once it has finished, and a survivor that cannot answer keeps nothing.

**Cost.** One request for each topic and lane in every region. Whoever trims region by region must trim the leaving one too, or accept the loss.

**Test.** `a_region_that_keeps_what_the_others_have_trimmed_has_the_only_copy`.
