# BUG-371: after a panic in one of a client's tasks, its calls waited out their timeouts

2027-01-02. Severity: medium. Status: fixed.

**How it showed.** With a planted panic in the SDK client that a node keeps for a token, that token's HTTP requests waited 90 s, and its followers got only keep-alives.

**Cause.** Nothing noticed that a connection's task, or the driver itself, had ended (`client/src/driver.rs`).

**Fix.** The driver catches a panic of either kind, closes the connections, and fails the client's appends, reads and other calls with `Outage::Panicked`. It does not carry on, since the client's state may be anything.
A panic in a background task, such as a group member's, fails the client too. An operation with no error for that, such as a request for nodes' reports, ends at once as if its time had run out.
A node makes a new client for the token's next request. A waker that panics no longer keeps the others from being woken.

**Tests.** `a_client_answers_after_a_panic_in_one_of_its_tasks` and `a_follower_ends_after_a_panic_in_one_of_its_clients_tasks`. Mutant 571. `a_panic_in_a_background_task_ends_a_request_for_reports` has the later part, with a task of its own in place of a member's. No test covers the node's replacing of its client, since no request is known to cause such a panic.

**Cost.** One more variant of `Outage`, which is never sent.

**What is left.** A call whose own state is dropped by the panic gets no answer.

**Review.** An independent review read the driver, and saw both tests fail with mutant 571. It found nothing new. Background tasks and reports were dealt with after it.
A second review read that part, and found that no background task calls the application's functions, so their panics cannot fail the client. It ran nothing new.
