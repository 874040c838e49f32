# BUG-316: A state machine trimmed behind a snapshot that it could not decode

Date: 2027-01-02. Severity: critical. Status: fixed.

**How it showed.** A Rust state with an infinite float was saved, and the topic trimmed behind it. No replica could start again. Ordinary floats sometimes came back as their neighbours.

**The cause.** `serde_json` writes such a float as `null`, and nothing read a snapshot back. Without its feature `float_roundtrip`, it parses floats inexactly.

**The fix.** Every snapshot is decoded before it is saved, with the application's own function, in Python too. The default encoding also refuses what would come back as another value:
a float that is not finite, and `Some` of a null (`lossless.rs`). The feature is on. Opening saves nothing, and a save that fails is not tried again until the next is due, so such a state can still be used.

**The tests.** `a_state_machine_saves_no_snapshot_that_json_cannot_give_back`, `a_state_machine_saves_no_snapshot_that_its_own_function_cannot_decode` and `a_float_comes_back_from_a_snapshot_unchanged`.
Each failed before the fix. Mutant 516.

**The cost.** The call that saves also decodes, and holds a second copy of the state meanwhile.

**What is left.** An encoding of the application's own that drops something, such as a skipped field, cannot be noticed. A replica checks the checksum of a snapshot that someone else saved before it trims behind it,
but does not decode it.

**Review.** An independent review read the paths that save, and saw mutant 516 caught. It found nothing, and tried no other states.
