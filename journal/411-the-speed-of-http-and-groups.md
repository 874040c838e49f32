# 411: HTTP, groups and updates, measured in release builds

2027-01-08. Status: measured. Code: `python/benches/over_http.py`, `python/benches/updates.py`.

The figures in [322](322-a-batch-has-a-key-for-each-lane.md), [324](324-updates-share-their-reads.md) and [325](325-a-large-group-has-a-leader.md) missed their targets, but came from three crowded cores, and in Python from a build without optimization.
No design has changed since. Here three nodes and the driver shared six cores of a 32-core machine, whose load was about 25 in the first run and 70 in the other two.

| | Three runs | Target |
|---|--:|--:|
| Entries a second through one node, 1,000 to a request | 326,000; 338,000; 427,000 | 300,000 |
| The same, under an idempotency key | 368,000; 244,000; 357,000 | 300,000 |
| 100 to a request, on the same 16 connections | 123,000; 91,000; 120,000 | |
| Updates a second, from 512 tasks of one Python process | 11,900; 5,900; 6,700 | 5,000 |
| The same, from 256 threads | 3,000; 1,800; 2,500 | 5,000 |
| Seconds for 256 members to form over HTTP | 0.69; 0.84; 0.87 | 3 |
| Seconds to describe 1,001 groups | 0.66; 1.05; 0.43 | 1 |
| MB/s of 100 KB texts over HTTP, and by `sennit read` | 509 and 432; 173 and 444; 206 and 438 | Half |
| The same for JSON documents | 304 and 517; 183 and 452; 171 and 638 | Half |
| The same for binary data | 307 and 604; 246 and 667; 263 and 549 | Half |

In one more run, 256 `sennit read` processes on those cores received 26 MB for 16 MB of data. They took 6.8 s to form, of which 1.5 s went to starting them.

Large reads reach half of the command line's speed only while cores are free. A page is fetched, encoded and sent in turn, and the next begins only when the caller asks.
In a profile, escaping JSON and then base64 were the HTTP thread's largest costs. Sending a page while it is built would overlap them, but a slow caller would then hold a reader's buffers. That was not built.

Encoding with `json-escape-simd` and `base64-simd` (6d0d0c3f) gained nothing that showed through the noise, and was removed. Those two steps were 46% of the HTTP thread's samples, but plain text needs neither and is little faster.
So the guess that encoding is the limit looks wrong. Each page also opens a new reader, whose window starts at 128 KiB; a larger start was not tried. These runs shared four cores of a busy machine.

| MB/s over HTTP, in three runs | Plain encoders | SIMD | `sennit read`, in all six |
|---|--:|--:|--:|
| Text | 247; 212; 142 | 165; 226; 216 | 293 to 600 |
| JSON documents | 177; 141; 135 | 168; 166; 147 | 296 to 481 |
| Binary data | 143; 157; 174 | 229; 171; 168 | 294 to 882 |
