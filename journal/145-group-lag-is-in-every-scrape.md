# Groups' lag is in every scrape, and no scrape waits long for it

2027-01-01. Status: adopted. Code: `crates/http/src/group_metrics.rs`. Repeat with `sennit read --topic orders --group billing` on a `dev` cluster, and
then `curl localhost:8400/metrics | grep sennit_group`.

## The problem

Servers know nothing of groups, so a node finds a group's lag as a client would: it reads the stored places, and counts what follows them. That needs
grants and a region that is serving, and takes as long as reading up to 8 MiB for each group. `/metrics` must answer promptly whatever has failed.

## Options

We chose by argument.

| Option | Its cost |
|---|---|
| A page of its own, `/metrics/groups`, scraped on one node of each region. This was built first. | Whoever scrapes only `/metrics` has no lag, and no sign that it is missing. It needs a second job and token. While that one node is down, the region's lag is gone too. |
| Only the controller's leader reports it | The series move between nodes, and a person who asks one node usually finds nothing. |
| Members report their own lag | A group with no live member, which is the one to worry about, reports nothing. |
| **Every node counts when it is scraped, in a task that the scrape can leave behind** | Each node of a region repeats the count. |

A scrape waits half a second for a count that it began, and otherwise gives the previous one. After a count that slow, the node pauses for ten times as long,
so abandoned groups with large backlogs keep it reading for at most a tenth of the time. A token that may read nothing starts no count.
