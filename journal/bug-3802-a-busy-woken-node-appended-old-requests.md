# BUG-3802: a woken node that was busy appended old requests

2027-01-09. Severity: critical. Status: **fixed**.

**How it showed.** An independent test of [BUG-3800's fix](bug-3800-a-tokens-connections-held-a-gateways-thread.md) paused a broker for 5 s, with 100 large fetches waiting. Producers gave up, and sent newer values elsewhere.
The broker woke, and appended their old ones last. That was a regression. With 800 costly reads waiting, HTTP did the same, before that fix too.

**Cause.** [A request is doubted](bug-3053-a-woken-broker-carried-out-abandoned-requests.md) if it is read within a second of a stall's end. A connection could wait longer than that for its turn.

**Fix.** A stall ends only once each connection that had work has run. A second independent test showed that a busy thread could still pass an old request to an idle one, so a connection now stays while it is in doubt.
Its script still failed two of six runs, on busy cores. So Kafka's listener takes no turns any more, and the script then passed 16 of 16 on quieter ones. [781](781-fair-shares-by-cost.md) has since traced why, and put them back.

**Cost.** A busy node refuses changes for that much longer after a pause.

**Test.** `a_stall_lasts_until_each_connection_has_had_its_turn`. The move has only a script, which shows it now and then.
