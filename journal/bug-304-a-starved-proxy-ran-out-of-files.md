# BUG-304: a starved proxy took on calls faster than it carried them, and ran out of files

2027-01-02. Severity: test. Status: fixed. Code: `testing/lab/src/links/entrance.rs`, `connection.rs`.

**How it showed.** On a very busy machine, every test of real processes failed at once, and the process aborted without their messages.

**Cause.** A node redials every 125 ms while a link is down. The lab's proxy accepted every call at once, and carried each to its node even if the caller had long given up. So a slow proxy caused redials,
which made it slower, until the process had no descriptor left. `Rig::drop` then panicked while it ran `status`, during the test's own panic.

**Fix.** An entrance accepts a call only while fewer than two of its calls wait for their threads. The rest stay in the kernel's backlog. A call across a link whose caller has closed before its round trip is dropped,
as on a real network. `Rig::drop` reports a failure to run `status`.

**Test.** `a_call_that_is_given_up_before_its_round_trip_never_reaches_the_node` fails without the fix. No test covers the bound on waiting calls alone.

To see the collapse, start `sennit dev`, move its process (not its nodes) to one core with `taskset -a -p`, and run 60 busy loops on that core. Before, it went from 930 open files to the limit of 20,000 within 12 s. Now it had 1,500 at most.

**Review.** An independent review found no assertion changed. The proxy drops only calls across a delayed link whose caller has closed, which a real network would not deliver either.
