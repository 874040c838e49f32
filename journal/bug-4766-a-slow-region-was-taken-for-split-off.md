# BUG-4766: a slow region was taken for split off, and a group was created twice

2027-01-10. Severity: critical (duplicated results). Status: **fixed**. Release 0.6.0 has the same fault.

**How it showed.** [BUG-4765](bug-4765-a-relays-offer-was-taken-for-the-whole-backlog.md)'s script, with the link of 30 kB/s that it first had, paid 4 of 4 orders twice. A path was up throughout.

**Cause.** A new group's first member guessed in two ways that a region which had not answered did not have the group: if nothing came for 10 s, or if all that anyone had offered by then was admitted. BUG-3114, 4760 and 4765 each mended one case of those guesses.

**Fix.** No timeout settles a proposal now. Each other region must have answered, or be beyond a split by the nodes' reports. After 10 s, what a region itself offers for every one of its lanes counts as its answer, and must be admitted like one. A third region's offer, or none, counts for nothing.
After 20 s in which nothing comes, a native member logs a warning and asks again. Kafka's clients get `COORDINATOR_LOAD_IN_PROGRESS`, as before.
A region that was found split off is also awaited again, if the split heals while another's answer is still due.

**A try that lost.** With offers left out altogether, a full region that could not answer held up every new group, and `a_trim_whose_record_cannot_come_back_to_a_full_disk_asks_the_other_regions_for_their_groups` failed.

**Cost.** No group is created while a region is in reach and can neither answer nor offer, as with a lane down. With four regions or more, none is created while one is down and another is reached only by a relay: pings tell of paths of two links, so that looks the same as a chain of three. `group move --force` ends either wait.

**What is left.** A region that answers no ping for over 2.2 s cannot be told from one that is split off. From reading: a report does not say how old an offer is, so one that spent over 10 s on its way could miss a group.

**Tests.** `nor_does_one_whose_backlog_only_trickles`, with mutant 4766, and those after it in `group_regions/catching_up.rs`.
