# Three servers a site

2027-01-08. Status: questions only.

One machine cannot answer these, since its links are loopback sockets and its nodes share their cores:

1. Does the new data path hold on real networks and disks, beside the bare control?
2. Are striping and the followers' relay still needed?
3. Can 30 million entries be caught up in 5 s, and on how many servers?

Three sites of three servers and one load generator are the fewest machines that can answer the first two.
