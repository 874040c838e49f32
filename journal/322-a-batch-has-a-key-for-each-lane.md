# 322: A batch's idempotency key becomes a key for each lane

2027-01-08. Status: in use. Code: `crates/client/src/recipes/batch.rs`, `crates/http/src/batch.rs`, `crates/http/src/read.rs`.

## The problem

HTTP took one entry for each request, which came to 17,000 a second. A batch with keys goes to many shards, and must still be safe to repeat.

## Options

These were reasoned about, and only the last was built.

| Option | Why not, or what it costs |
|---|---|
| A derived key for each entry | Each takes the atomic path, and 300,000 a second would fill the region's 12 million keys in 40 s. |
| Runs of an idempotent producer, whose id comes from the key | An id has 31 free bits in each second. At 1,000 batches a second two would meet about once an hour, and one be lost. A late repeat would be appended again. |
| **A derived key for each lane's part, kept by that lane** | One new kind of request. Dates, restores and overrules work as for any key. A key that is reused for other entries was noticed only on lanes that both batches touch, until [326](326-what-a-name-or-key-carries-over.md). |

A repeat is logged as a refusal that carries the first stamp. Answered from the key alone, it would leave a gap in its writer's serials, and the writer's next batch would wait for a resend.
A head hashes a batch's key apart from an atomic append's, since a batch does not pass the coordinator that guards those while they are under way.

## Measured

Three nodes and a Python driver shared three cores of a machine with twice as much work as cores. So the figures for each CPU second of the HTTP thread say more than the rates. Entries had uneven keys, a header and 180 bytes.

| 16 connections | A second | For each CPU second |
|---|--:|--:|
| 1,000 to a request, no key | 130,000 and 214,000 | 434,000 and 406,000 |
| 1,000 to a request, under a key | 179,000 | 481,000 |
| 100 to a request, under a key | 55,000 | 217,000 |

Reading 100 MB in entries of 100 KB took the HTTP thread these CPU seconds:

| | Text | Binary |
|---|--:|--:|
| Before | 0.29 to 0.31 | 0.38 to 0.41 |
| With no `Value` between the entry and its JSON. This was the first guess, and gained nothing. | 0.25 to 0.47 | 0.41 to 0.44 |
| Also in pieces of 64 KiB, and copying data that needs no escapes. The two were not timed apart. | 0.13 to 0.18 | 0.22 to 0.24 |

Text that has a quote or a control character is still escaped byte by byte. Each page also opens a new reader, and is built before any of it is sent.
