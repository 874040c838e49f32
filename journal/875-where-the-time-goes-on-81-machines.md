# Where the time goes on 81 machines

2027-01-10. Status: a measurement.

## The questions

One machine has one kind of core and no network, so it cannot answer these. A slice has a third of the peers and of the weak machines, and the first question is about the full size.

1. At 3 million a second on three sites of 27 servers, and in a heal of 30 million, where does the time go, and how far is that from the limit?
2. Do 3 million a second hold for five minutes, now that [BUG-4541](bug-4541-a-busy-reader-may-stay-behind.md) is fixed?
