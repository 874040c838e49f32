# BUG-6200: a changed retention strands a retiring region

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** An independent test of BUG-5002's fix retired a healthy region, one of whose topics had had its retention changed. `retire` stopped it, and then refused for good. No release had this.

**Cause.** The comparison of topics ran again after the stop, and read from a time. That search needs the end, which a stopped region never gives.

**Fix.** The comparison uses no time (BUG-6201), and takes a stopped region's error for its end.

A second test stranded a region in the same way, by a survivor's trim after the stop. So topics and trims now refuse only before the stop, unless another region is leaving or has left.

**Cost.** If a run with `--accept-loss` stopped the region and was cut short, a later one without it no longer compares those.

**Tests.** `a_stopped_regions_topics_are_compared_too`, and `retirements/a_changed_retention_strands_a_retiring_region.py`, which was seen to fail.
