# BUG-3817: a join did not wait for its bookmark's topic

2027-01-09. Severity: low. Status: **fixed**.

**How it showed.** An independent test of HTTP started a group from another region's bookmark, 3 s before a heal. It got a final 404, and `sennit read --group` failed likewise.

**Cause.** The fix of BUG-3042 left joins out.

**Fix.** Both call `resolve_at` first, as a read does.

**Test.** `a_bookmark_gets_no_final_answer_before_its_topic_has_come`.
