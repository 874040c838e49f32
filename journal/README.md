# Journal

One file for each key design decision: what the problem was and how we knew, what we tried, and why we chose what we
chose, wrong guesses included. [bugs.md](bugs.md) lists every bug that testing found.

"The first design" is the one that we started from. It had been modelled and attacked on paper, but not built. Where
Sennit differs from it, the entry says so.
