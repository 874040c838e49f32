# BUG-4740: a consumer kept a topic's old codec

2027-01-10. Severity: low. Status: **fixed**.

**How it showed.** By reading [BUG-4681's fix](bug-4681-a-broker-kept-a-topics-old-configs.md). An operator who changed `compression.type` for a consumer that lacked the old codec would not have helped it.

**Causes.** Only producers made a broker look a topic's configs up again. And a reader kept the configs that it was opened with, so it never saw even those lookups.

**Fix.** A reader starts a lookup as it opens, and once a second while its records are being sent. If the configs have changed it ends, and its consumers find their places again, as after a trim.
No fetch waits for a lookup, so a consumer's first answers after a lull can still have the old codec.

**Tests.** The two of `test_compression.py` that end in `new_codec` and `new_codec_though_nobody_produces`. Both failed before the fix.
