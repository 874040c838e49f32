# BUG-1904: HTTP did not suit restarts, nginx or load balancers

2027-01-08. Severity: medium (appends of unknown outcome at each planned restart). Status: **fixed**.

**SIGTERM cut off requests** whose entries had been appended: 11 of 16 callers in one run. The port now closes its listener, finishes the requests in hand
with `Connection: close`, and ends its streams. The node waits up to 5 s for that before it hands over its lanes, since a region's only node needs them to answer.
Refusing a connection was chosen over answering 503, because a balancer can safely send any refused request elsewhere.

**`/v1/follow` was silent behind nginx** with HTTP/1.0. It now sends `X-Accel-Buffering: no`.

**Idle connections closed after 15 s,** sooner than a balancer's, which gives stray 502s. They now last 620 s. A connection still has 15 s for its first request,
and is still closed after one answer if it has no token. The cost is that a forgotten connection holds a place in its token's share for longer.

**The tests.** `a_leaving_node_refuses_connections_and_ends_streams_but_answers_the_request_in_hand`, `a_stream_tells_proxies_not_to_buffer_it`
and `a_connection_outlasts_a_load_balancers_unless_it_never_asks`.
