# A group's places are merged across regions, and repeated in each plan

2027-01-01. Status: adopted. Code: `crates/client/src/machine/group/log.rs` and `Bookmark::advance_to`. Repeat with
`cargo test -p sennit-sim --test groups -- --include-ignored`.

## The problem

A group must resume in another region, be cheap to join after a year, and not silently lose its place to retention.

## Regions

A shard's place is a version vector: for each origin, the stamp through which its entries are done. The pointwise maximum of two such places
is again true, so commits merge in any order. "The last commit wins" would skip nothing either, but would go back after a split, and
differently in each region. The price of the maximum is that a place cannot be moved back.

## Joining

Each plan holds every place, and the point in the group's log that they are as of. One is written every 5 s or 1,024 records. A newcomer reads the last 64 records, then four times as many,
until it finds a plan, and replays from that plan's point. It must not start at the plan itself, since commits may land while the plan is on its way.

| The group's history | Fetched by a newcomer until it has taken over |
|--:|--:|
| 6 KB | 65 KB |
| 46 KB | 38 KB |
| 183 KB | 148 KB |
| 737 KB | 36 KB |

These are from the simulator, one run each. I expected under half of the history at 183 KB, and was wrong. The cost does not grow with the history,
but it is several times the records wanted. The likely cause, which was not confirmed, is that each step of the search for the last N fetches to the tip again.

## Retention

Repeating the plan also keeps a live group's places ahead of retention. An idle group has nobody to do that. The options were to have servers
keep each group's last plan, which teaches them about groups and pins its segments, or to let it go. It goes, as Kafka's offsets do after a week. Unlike there, the next
member is told, since a group whose log was trimmed can be told from one that never had any. Patches 143 to 145 break these rules.
A group's log has since been given [the retention of the topic that it reads](115-a-topics-retention-moves-cutoffs.md#consumer-groups).
