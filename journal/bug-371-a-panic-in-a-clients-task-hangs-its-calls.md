# BUG-371: after a panic in one of a client's tasks, its calls wait out their timeouts

2027-01-02. Severity: medium. Status: **open**. No fix has been tried.

**How it showed.** With a planted panic in the SDK client that a node keeps for a token, that token's HTTP requests waited 90 s, and its followers got only keep-alives.

**Cause.** Nothing starts a connection's task again (`client/src/driver.rs`).

**Test.** `open_bug_a_client_answers_after_a_panic_in_one_of_its_tasks`.

**What to try.** Fail the client's calls at once, so that the node replaces it.
