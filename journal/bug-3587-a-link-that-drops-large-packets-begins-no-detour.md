# BUG-3587: a link that drops only large packets begins no detour

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of [BUG-3580](bug-3580-a-cut-of-one-channel-began-no-detour.md)'s fix stalled each connection between two heads at its first read of over 1,400 bytes. Release 0.5.0 fails likewise.

**Cause.** Each new connection is greeted and acknowledged before it stalls. Nodes (`peer/dial.rs`) and clients (`connection.rs`) both take that for proof of the link.

**Fix.** A connection that replaces another must first carry 10,000 bytes in one write, which fills even a jumbo frame. Between nodes of a region, probes pad the link's header.
A client whose last connection fell silent, or that has a detour, has the node echo that much. Such a link then fails at once, as a cut one does, and the detours begin and end as usual.
Counting repeated stalls was the other choice, but an overloaded node causes those too.

**Cost.** 10 kB for each such connection, and for a client one more round trip.

**Tests.** `a_client_whose_link_drops_large_packets_appends_by_a_detour`, `status_names_a_link_that_drops_large_packets_until_it_is_mended`, and its script in [testing/reproductions](../testing/reproductions/list.txt). Both tests failed without the fix. All use a proxy, and none a real MTU.
