# TLS costs up to a quarter more CPU

2027-01-01. Status: a measurement. Code: `crates/node/src/security/tls.rs`.
The command is below.

The aim was under 15% on the main job, and one noisy pair of runs had shown about 30%. A workload can now ask for
certificates and tokens, so the two are measured alike:

```sh
testing/compare/brief 20 one-region:1000000 one-region:1000000:tls=true flat-out flat-out::tls=true
```

These are alternate runs of `5909749` on a shared 32-core Xeon. They are short: 5 s after a warm-up of 4 or 5, with the
data on tmpfs and less retained than the files say. Clients, replication and readers are all encrypted.
The last pair flat out was being profiled.

| | Plain | TLS and tokens | Between the medians |
|---|---|---|---|
| Servers' CPU-seconds a million, at 1 M/s | 4.27, 4.64, 4.36 | 4.57, 4.74, 4.79 | +9% |
| The same at 2 M/s | 2.37, 2.49, 2.59 | 2.84, 2.66, 2.80 | +13% |
| The same flat out, on six nodes | 2.31, 2.55, 2.60 | 2.91, 2.93, 3.14 | +15% |
| Million appends a second, flat out | 4.58, 4.26, 4.48 | 4.02, 4.18, 3.90 | -10% |

So it is within the aim at these rates, and **at its edge flat out, where single pairs cost 15 to 26% more CPU**. The
cost is for each byte, about 0.3 to 0.4 CPU-seconds a million, so it is a larger share of a server that is otherwise
cheaper. The three plain runs at 2 M/s were still working off a backlog from their cold start, which makes entries
cheaper and so overstates the difference. p99 varied more from run to run than between the two.

## Where it goes

The servers encrypt each byte three times (two followers and a reader) and decrypt it three times. A profile flat out,
as shares of the plain run's CPU for each entry:

| | |
|---|--:|
| The cipher | 8.5% |
| More copying: once on the way out, and three times on the way in | 8.7% |
| The rest of rustls | 3.0% |

## What we left as it was

| Idea | What we found |
|---|---|
| Another cipher | On 16 KiB records one core seals 8.9 GB/s with AES-128-GCM, 7.6 with AES-256 and 1.9 with ChaCha20. We already prefer the first. |
| `aws-lc-rs` in place of `ring` | 13.8 GB/s on 16 KiB records, 8.5 against 6.9 on 2 KiB, and no faster on small ones. That would save at most 3% of a server. Its build took 70 CPU-seconds, for each profile. |
| Larger records | 16 KiB is the most that TLS allows, and a round's messages already go in one write. |
| The unbuffered interface of rustls | It would save one of the four copies, about 2%, for a driver of our own in place of `tokio-rustls`. Not built. |
| Our own record layer, or the kernel's | It would save most of the copies. The one is cryptography by hand, and the other needs `unsafe` and a kernel module. Not built. |
| Decrypting on another thread | Records are already encrypted on the sending thread, and `threads = 4` moves clients off the engine's. That leaves decrypting records, and a hand-over for those would add a [wake-up](11-rounds.md) to every append. Not built. |

None of the cheap ones saves as much as these runs differ among themselves, so nothing was changed. `aws-lc-rs` is the
first to take when it matters, since it also brings post-quantum key exchange, and rustls has deprecated its `ring` provider
for the lack of that.
