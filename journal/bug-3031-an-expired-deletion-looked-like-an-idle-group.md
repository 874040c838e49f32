# BUG-3031: a deleted group could not be created again once its deletion had expired

2027-01-09. Severity: medium (a wrong error). Status: **fixed**.

**How it showed.** An independent test of expiry found it on real processes. The next member was told that the group had been idle for so long that its place was gone.

**The cause.** The deletion was only a record of the log that expired.

**The fix.** The catalogue keeps the group's generation, and whether that has begun. A deletion, a reset and the first join after a deletion each raise it. A join does so before it returns, so no work is done in a group that counts as deleted.

**The cost.** A few more bytes in the definition of the group's topic, and one more request for each of those calls.

**The test.** `a_group_stays_deleted_after_its_deletion_has_expired_and_only_until_it_is_created_again`.
