# BUG-471: A read error that passed could leave a node down for good

Date: 2027-01-02. Severity: medium. Status: fixed. No release had it.

**How it showed.** By reading, in a review of [BUG-320](bug-320-a-node-destroys-its-own-good-copy.md). It was not run under systemd.

**The cause.** That fix made a node exit if its disk failed a read at the start. `deploy/sennit.service` restarts it after a second, and gives up after ten starts in 300 s.
So about ten seconds without a path to a network disk would have left it down until an operator came, and with it every node that shared the path.

**The fix.** The node tries again every 2 s, and exits only after 35 s. Ten such starts take over 300 s, so systemd goes on starting it.

**The test.** `a_node_waits_for_a_read_error_at_its_start_to_pass`. Mutant 671 takes the fix out, and fails it.

**The cost.** A node with a lasting error, or a file that it may not read, logs that at once but takes 35 s to exit. It heeds no SIGTERM meanwhile.

**Review.** An independent review, by reading only, found no fault. Each try is the same as a restart, and the service is of `Type=exec`, so systemd does not time the wait out.
