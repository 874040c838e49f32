# BUG-570: a retired region forgot it at a restart

2027-01-02. Severity: medium. Status: fixed.

**How it showed.** In the simulator, a region that had heard of its retirement was cut off and restarted. It acknowledged appends again, which no other region would get.

**Cause.** Each node kept the survivors' word only in memory ([BUG-470](bug-470-a-retired-region-acknowledged-appends.md)).

**Fix.** The controller puts the regions that said so in the map, as `retired_by`. So every node learns it, and keeps it on disk. As before, a region that has itself been retired is not believed.

Version 4 has no such field. There the map lists the region itself among those that have verified it, which 0.3.0 never looks at. That says only that some region has retired it. So after a restart it refuses appends until every region
that it believes has answered otherwise.

**Tests.** `a_region_that_has_heard_of_its_retirement_remembers_it_when_it_restarts_in_a_split`. Mutant 770. For version 4, `before_an_upgrade_is_finalized_a_region_remembers_its_retirement` and mutant 1205.

**Cost.** One more field in the map.

**What is left.** It is recorded only once the controller's leader has heard it. A region that has never heard [cannot know](bug-347-commands-claim-success.md#a-region-that-is-cut-off).

**Review.** An independent review read how the mark is set and cleared, and saw the test fail with mutant 670. It found nothing.
