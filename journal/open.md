# What is open

Every known bug, miss and doubt, a line each. A line goes when it is fixed, or shown to be nothing. [bugs.md](bugs.md) has what was fixed.

## Losses and wrong answers

## Stalls and other bugs

## Missed targets

## Doubts

## Not checked
