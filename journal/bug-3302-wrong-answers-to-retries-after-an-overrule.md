# BUG-3302: after an overrule, a retry got a stamp for a lost entry, or was appended twice

2027-01-09. Severity: critical. Status: fixed.

**How it showed.** An independent test of retries wiped one lane's three disks, overruled it, and repeated 280 keyed appends. 33 got stamps for entries that were gone, and 17 with undated keys were stored again.

**Cause.** A key lives in another lane than its entry. The key's lane knew nothing of the other's overrule. And an overruled lane doubted keys by their dates, while a client dates an undated key by the present.

**Fix.** The map keeps each lane's last overrule. Every other lane logs its own clock when it hears of one, and answers "too old" to the retry of an earlier entry with a shard there. That covers atomic appends without keys too.
A key now says whether it is undated, and an overruled lane calls unknown ones too old until its lost keys would have expired.

**A gap in the first fix.** An independent test raised the topic first, so the retry named other shards than its entry had. A retry by key in a raised topic is now doubted whichever lane was overruled, since its key's lane does not know which count placed the entry.

**Cost.** For `key_window` and an eighth after an overrule, new undated keys of that lane fail, and so do retries of entries that survived in it, or anywhere in a raised topic. Format 7 gains three fields and two changes.

**Tests.** The last three in `overruled_keys.rs`, and mutants 3302 and 3280.
