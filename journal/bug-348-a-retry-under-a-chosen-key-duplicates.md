# BUG-348: a retry under a key of the caller's choosing duplicated

2027-01-02. Severity: critical. Status: **fixed**.

**How it showed.** An append under `order-17` was made again if it was retried after ten minutes, or in another region. So was one under any key, even from `new_key()`, if it was retried with another token.

**Cause.** A lane remembers each token's keys, in one region, for a while. A name says nothing of when, where or with which token it was first used, so a lane that lacks it cannot tell a retry from a first attempt.
No server can mend that: it would have to keep every name for ever, and ask the other regions before each append. A key from `new_key()` had the date and the region, and not the token.

**Fix.** Python, HTTP and the command line refuse a bare name, and say where to get a key. `sennit new-key` is new, since the command line had no way to get one.
A key now also has a 64-bit hash of its token, and a client with another token fails it with `OtherTokensKey`. Its hash is printed last, so that a key which is cut short cannot pass for a weaker one.
It keeps the prefix `k1-`. A first attempt had a new one, which a program of 0.3 would have taken for a name, and so for another key.

The old form stays for those who ask for it, as `undated:NAME` or `AppendKey::undated`. It has the hash that the name had, so a retry across the upgrade is still recognized.
A name with the time of its first attempt was rejected: the caller must store that time, and could as well store a key, which trusts no clock.

Until an upgrade is finalized, `POST /v1/keys` must give a key that 0.3 can read, which has no field for a token. So its hash ends in two checks of 24 bits: one says that the key is marked, and the other is of the token.
A key of 0.3 passes for a marked one, and is refused, one time in 16 million. Another token passes for the key's own as seldom.

**Why a key is safe.** Every attempt is stamped above the key's date, which is a stamp. A lane takes a key for new only if all that it has forgotten is older than that. So clocks decide only how soon a retry is "too old".
A restored lane counts all up to the restore's cut as forgotten. A key with a later date can have no entry in the restored log.

**Tests.** `no_text_is_taken_for_an_undated_key_by_accident`, `a_retry_that_would_duplicate_fails_unless_its_key_is_called_undated`, and a line in each of the `bad_input` tests. Mutant 548.
For the old form, `before_an_upgrade_is_finalized_a_retry_with_another_token_appends_nothing` and mutant 1204.
`a_retry_never_duplicates_however_late_it_comes_and_wherever_it_goes` checks what already held, with a clock that is a day fast, and `s3_restores_a_cluster_with_its_topics_groups_and_bookmarks` does so for a restore.

**Cost.** Callers that chose their own keys must change. Over HTTP a key costs one more request. A key must be made with the token that will use it. Programs of 0.3 call a new key damaged, so `POST /v1/keys` gives the old kind until an upgrade is finalized.
They also take `undated:` for part of the name, so use keys from there while the nodes differ.

**The rest (2027-01-08).** In 0.4.0, a retry with another token still duplicated if a program of 0.3 had made its key, which names no token. Such a key now fails with `KeyWithoutToken`, and its outcome is unknown.
That costs only an append that was under way at an upgrade straight from 0.3. A marked key that 0.4.0 made still works, and no more are made. The test is `a_key_that_names_no_token_appends_nothing`, with planted bug 348.

**Limits.** An undated key can duplicate, and a caller must ask for one by name. An append with no key is a new append each time that the caller makes it.

**Review.** An independent review ran keys between the command line of 0.3.0, the new one and HTTP, before and after an upgrade was finalized. A name and its `undated:` form gave one entry.
One ordinary retry still duplicated: with a key from `/v1/keys` before the upgrade is finalized, and another token. That is now fixed.
In a cluster without tokens, a client that has one anyway, as from `SENNIT_TOKEN`, refuses a key that was made without it, and says why. That stays, since the client cannot tell that tokens are not checked.

**Review of the marked keys.** Another independent review upgraded three real nodes from 0.3.0, and sent 8,900 attempts under 2,358 keys from `/v1/keys`, by HTTP, Python and the command line, with either of two tokens.
It killed one node or all ten times, and finalized in between. No key had two entries or two stamps, and no attempt with the other token succeeded. Mutant 1204 is caught.
