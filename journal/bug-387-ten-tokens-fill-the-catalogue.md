# BUG-387: Ten tokens filled the catalogue

Date: 2027-01-02. Severity: high. Status: fixed.

**How it showed.** Ten tokens each created their 1,000 topics. Not even an administrator could then make a topic, a group or a snapshot.

**The cause.** One limit of 10,000 bound everybody, and no topic can be deleted.

**The fix.** Once the catalogue is full, an administrator has a quota of 1,000 of their own in each region. It counts only what administrators create from then on, so no other token can use it up, here or from another region.

**The test.** `an_administrator_has_room_in_a_catalogue_that_other_tokens_have_filled`, and mutant 587. It replaces the script that showed the bug.

**The cost.** A region that has tokens can itself create 11,000 topics, and not 10,000. No format changes.

**What is left.** Other tokens still cannot create a topic in a full catalogue. An administrator must create it for them.

**Review.** An independent review read the fix. No token without `admin` can use up the new quota, and nothing else relies on a catalogue of at most 10,000. All administrators share that quota.
