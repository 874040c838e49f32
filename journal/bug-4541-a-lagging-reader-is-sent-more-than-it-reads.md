# BUG-4541: a busy reader that lags is sent up to 1.8 times what it reads

2027-01-10. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** While a region is overloaded and its tails are seconds behind, they are sent some entries twice. Each is still delivered once, but the extra bytes add to the overload.

**How to avoid it.** Leave a reader's machine and its servers twice the bandwidth that it reads.

**How it showed.** In six runs of a hot spot on [separate machines](790-the-full-load-on-unequal-machines.md), each generator needed 60 MB/s. They received 71 to 87 on average, and one 108. In three earlier runs, of older code on other machines, they received 61 to 65.
Twelve nodes on four starved cores sent their readers 1.2 times the payload.

**The cause** was not traced. By reading, a cursor that leaves its subscription after a stall reads again what was on its way, and one that joins gets both its own read and the subscription for a time.
