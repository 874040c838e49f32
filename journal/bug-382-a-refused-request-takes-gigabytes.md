# BUG-382: A token with no grants took gigabytes with requests that were refused

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** 48 trims of 1 MB each grew a node by gigabytes, and moved its lanes.

**The cause.** An item of a trim is 2 bytes on the wire and 280 in memory. Each connection decoded its request, and then held it while it waited for permits, which counted only its bytes on the wire.

**The fix.** The decoder has a budget for the memory of all lists, and checks each list's length against it before it decodes an item. A request gets 1 MiB, and four bytes for each of its own. One that needs more closes its connection.
Permits count that memory. Grants are checked before the wait, and a request with over 8 KiB of lists waits undecoded. The SDK sends a large trim in pieces. A token is decoded only if it was issued.

**The test.** `a_request_that_would_decode_to_many_megabytes_is_not_decoded`, which failed before the fix. Mutant 582.

**The cost.** A request that names over 1,024 shards is decoded twice. An SDK of 0.3.0 cannot trim at a bookmark that has more than about 4,000 different places in one lane.

**What is left.** Grants are checked after that one bounded decoding, since they depend on the shards that the request names.

**Review.** An independent review looked for a legal request that is now refused, and found none from this release's SDK. It tried 300,000 empty entries, and a read and a trim of 16,384 shards.
The sending of a trim in pieces had no test, and now has `a_trim_at_a_bookmark_of_thousands_of_places_is_accepted` and mutant 673.
