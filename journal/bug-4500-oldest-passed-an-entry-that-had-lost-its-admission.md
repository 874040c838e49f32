# BUG-4500: in a restored region, `oldest` passed an entry that had lost its admission

2027-01-10. Severity: medium. Status: **fixed**.

A backup can catch one lane with a trim that another has yet to make. A reader passes the remote entries that the first lane's dropped records had admitted, since nothing places them.
It still gave the other lane's local entries from before those. So `oldest` gave a question, left out the reply, and went on. The region's own horizon prevents that, but a restored region has none. It needs no split.

A lane now says how far its local stream is trimmed. If that has passed admissions beyond the region's horizon, the reader fails with `Holes` at a local entry from before them.
It cannot know whether those epochs had entries on its shards, so it may fail needlessly, until the region's own retention gets there. `remains` gives the same as before.

The test is `uneven_backups::a_read_from_the_oldest_entry_fails_rather_than_pass_such_an_entry`, with mutant 4500.
