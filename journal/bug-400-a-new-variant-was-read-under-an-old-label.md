# BUG-400: a variant of version 5 was decoded in a message of version 4

2027-01-02. Severity: low (crash, only on forged or damaged input). Status: fixed. It was in no release.

**How it showed.** Once version 5 had variants, the fuzzer made a peer's message of version 4 with one of them. It decoded, and encoding it again failed invariant V1.
By reading, a node at version 4 would also have answered such a `CatalogueQuery`, and stopped.

**The cause.** Decoders took any variant, since a record's changes have no label and may hold those of any version.

**The fix.** A value that is read with a label may hold no variant of a later version. A head also answers that query only at version 5.

**The tests.** `a_new_variant_is_not_read_under_an_old_label`, and `no_hostile_input_causes_a_panic_or_a_large_allocation`.

**The cost.** None.

**Review.** An independent review tried nothing against this fix, but for running the tests of formats.
