# P-384 handshakes slowed reconnection

2027-01-01. Status: in use. Code: `crates/node/src/security/tls.rs`.
Repeat with `testing/audit/run` on a busy machine.

**The problem.** With TLS, on a busy machine, heals kept missing their second, and the audit failed on it. Two rounds of
[work on dialling](66-full-links.md#late-heals-with-tls) had made that rarer. They traced *when* each handshake ended, and
never asked what one cost. We took it to be a fraction of a millisecond, and blamed round trips and the scheduler.

**How we knew.** We ran the audit's load beside 40 busy loops on 32 cores, and isolated a region again and again. Without
TLS no heal was late, though both take the same round trips. So it had to be CPU, and a profile was full of P-384, which
`ring` computes in plain C. Nobody had chosen it: it is the default of both `rcgen` and `rustls`.

Each row is one run, or several. Runs of 52 heals include 12 after short cuts.

| | Heals | Median | Worst | Over 1 s |
|---|--:|--:|--:|--:|
| No TLS | 24, 48 | 0.66, 0.63 s | 0.81, 0.78 s | 0, 0 |
| P-384 (`8e013b0`) | 52 | 1.42 s | 5.38 s | 39 |
| Certificates on P-256 | 52, 28 | 0.89, 1.06 s | 1.58, 1.32 s | 11, 18 |
| And X25519 *first* for key exchange | 52 | 1.11 s | 1.49 s | 40 |
| **And P-384 not offered** (`3106654`) | 52, 48, 48 | 0.75, 0.77, 0.75 s | 1.01, 1.22, 0.95 s | 2, 4, 0 |
| And an attempt every 60 ms, not 125 | 48, 48 | 0.79, 0.80 s | 0.99, 1.21 s | 0, 9 |

**A wrong turn.** Putting X25519 first made things worse. A `rustls` server ranks the curves itself, whatever their order,
so it asked each caller to begin again with P-384: the same cost, and a round trip more. A test now checks that a
handshake takes one round trip. Dialling more often gained nothing, so it was not kept.

**The price** is 128 bits of strength in place of 192. The cipher already had 128. A deployed cluster keeps the certificates
that it was made with, so an older one gets only part of the gain until they are replaced. A caller that begins with P-384, as an
older client does, spends a round trip on being told otherwise.

**What is left.** On a machine with so much more work than cores, 6 heals of 148 were still late. A trace shows no one
slow step: each waits a little longer for a core, and three round trips and admission leave only 0.4 s for that.
