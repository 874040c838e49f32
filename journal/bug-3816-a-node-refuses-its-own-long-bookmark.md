# BUG-3816: HTTP gives a bookmark that is too long for a request

2027-01-09. Severity: low. Status: **open**.

**Kind.** Outages and stalls.

**What happens.** A read over HTTP of about 1,700 shards or more, each trimmed at its own place, gives a bookmark of over 64 KiB. The next page gets 414.

**How to avoid it.** Read fewer topics in each request.

**How it showed.** An independent test of HTTP trimmed each of 2,048 shards at its own place, and read from `oldest`. The bookmark had 78 KB.

**Cause.** A place takes about 38 bytes, and a bookmark travels only in the URL, which the HTTP library limits.

**Remedy.** Take a bookmark in the body, wherever a path takes one in its query. It has not been tried.

**Test.** `interfaces/a_node_refuses_its_own_long_bookmark.py` in `testing/reproductions`.
