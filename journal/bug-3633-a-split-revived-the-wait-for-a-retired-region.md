# BUG-3633: a split made a region wait again for one that was retired

2027-01-09. Severity: critical. Status: **partly fixed**.

**Kind.** Outages and stalls.

**What happens.** If a cluster of 0.5.0 has a retired region, then while the others run different releases, topics made since the retirement are unsettled. Their deleted names are not free, and a writer from since then cannot learn that a number was not committed.

**How to avoid it.** Upgrade the other regions soon.

**How it showed.** An independent test of shipping retired a region, and much later split the other two. Settled topics became unsettled, so a key's bookmark repeated 18 of 20 entries.
A name's owner could not learn that a number was not committed, and a deleted topic's name was not free.

**Cause.** A retired region counted as written off only while every survivor answered, and had the same of it. Nothing remembered that they once had.

**Fix.** The controller records it in the map, which gains a field in format 7. Topics, names and raises go by that. Retention still goes by the present agreement, since a region that is added needs the retired one's entries.

**What is left.** An independent test of the fix found that survivors which are in touch only through another node never agreed. They now do. It also found that 0.5.0's maps record no agreement, and an upgrade begins with a split. Taking each of their retired regions as written off would be wrong for one that was retired in a split.

**Why the upgraded region cannot work it out.** These two histories leave the same on east's disks, since 0.5.0 stored neither the agreement nor the time of a retirement:

1. Far dies, and east retires it. East creates a topic, which central logs.
2. Far is cut off, and creates that topic with more shards. East creates its own, which central logs. East is then cut off and retires far, while far reaches central.

In the second, to call the topic settled is a wrong answer. Only central can tell them apart, and the two releases share no protocol. So east waits, as 0.5.0 does in any split.

What is left is only a wait. On real processes in that state, a key's bookmark from 0.5.0 repeated none of 20 atomic entries.

An independent review found that the two histories cover only topics' counts, and not writers' numbers or deleted names. An operator could also confirm the write-off. Neither has been tried.

**Tests.** `survivors_that_are_in_touch_through_a_third_stop_waiting_for_it_too`, and `a_split_does_not_make_a_region_wait_again_for_one_that_was_retired`, with mutant 3633.
