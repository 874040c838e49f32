# BUG-5705: two stopped lanes refuse every append that has no context

2027-01-10. Severity: high. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** While the epoch lane and one other are both down, appends with no context are refused on every lane: those over HTTP, Kafka's, and those of `sennit append`.

**How to avoid it.** Bring either lane back. Meanwhile use the SDK, or send a context. `sennit append` must have both `--context` and its entry as an argument.

**How it showed.** An independent test of growth killed every replica of two lanes. The SDK still appended to a third, and HTTP gave 503 after 10 s.

**Cause.** Such an append must follow all that the region has delivered, so it passes a barrier. That needs each lane's clock, or a new epoch.

**Why it stays.** No barrier can pass there and be right. Just before the two lanes stopped, the epoch lane may have opened an epoch, and the other may have entered it and given a reader an entry. No living node need have heard of either.
The living cannot tell that run from one in which nothing happened, and any stamp that they can give precedes that entry. So going on would bring back BUG-4104, an effect before its cause.

| Considered | Why not |
|---|---|
| Go on once the lanes have been down for some time, since clocks follow time | They do so only within an epoch |
| Let a living lane open an epoch | It cannot know what the lost admissions covered (E1), so other regions could put the append before a cause |
| Deliver in an epoch only once every lane has entered it | One slow lane would then hold up all readers, which is a commoner outage |

**Test.** [`growth/two_stopped_lanes_refuse_every_http_append.py`](../testing/reproductions/growth/two_stopped_lanes_refuse_every_http_append.py), listed as `open`.
