# BUG-2182: a load that begins just after regions meet waits for credit

2027-01-08. Severity: low. Status: fixed.

**How it showed.** A script of costs failed once shipping had one window for each pair of nodes. Regions that have only just met begin with the small window that follows a split.

**The test.** `a_load_that_begins_just_after_regions_meet_is_delivered_on_time`.

**The fix.** A session begins with an idle one's window if its copies are empty, and its source's answer to a ping offered no more than each stream's first record.
To raise the window at the feeds' first status changed nothing, since that comes after the load has begun.
To take a lack of offers for a new stream broke three scripts of thin links, whose regions first meet at a heal. So a node now offers its new streams before the regions have been compared.
