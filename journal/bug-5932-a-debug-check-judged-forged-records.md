# BUG-5932: a debug check judged forged records

2027-01-10. Severity: test. Status: fixed.

**How it showed.** The fuzzer's fixed inputs for data folders changed with store format 9, and one failed a debug assertion as the store opened. Release builds lack it.

**Cause.** The assertion checks that a record's summary matches its entries, and ran wherever a summary was read. The fuzzer changes a record, and gives it a true checksum.

**Fix.** It runs where a record is written. Every record that a log has came that way, so it checks the same ones.

**Test.** `no_hostile_input_causes_a_panic_or_a_large_allocation`, unchanged.
