# What is open

Every known bug, miss and doubt, a line each. A line goes when it is fixed, or shown to be nothing. [bugs.md](bugs.md) has what was fixed.

## Losses and wrong answers

## Stalls and other bugs

## Missed targets

## Doubts

- Two controller epochs with one parent are told apart by 16 random bits, so one rollback in 65,536 could go unnoticed.
- An anchor is one lane's record. Disk snapshots of different moments can keep that record and lose an older one of another lane.
- A new head may answer an inherited atomic append with an anchor that is a record or two too old. That matters only if a snapshot of every disk falls between them.
- Replays pick a replica at random, so twelve of them can take twice as long as an even spread would.

## Not checked
