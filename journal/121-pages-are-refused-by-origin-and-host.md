# A node without tokens refuses web pages by Origin and Host

2027-01-01. Status: adopted. Code: `crates/http/src/cross_site.rs`. Repeat with `cargo test -p sennit-node --test node another_sites_page`.

## The problem

`dev` has no tokens and fixed ports. `/v1/append` takes a plain body, so any page could post to it with no preflight. A page that rebinds its own name to
127.0.0.1 could read as well. A review of the console found this: only its fault endpoints checked.

## The options

| Option | Why not |
|---|---|
| Require a custom header or a JSON type | It breaks every `curl` line, and a rebound page may set any header. |
| Check only `Origin` | A rebound page is its own origin, and its reads carry none. |
| Check `Sec-Fetch-Site` | Browsers leave it out over plain HTTP to a name that is not local, which is the rebinding case. |
| Check `Host` only if `User-Agent` is a browser's | The Fetch standard lets a script set that header. |
| Accept only loopback in `Host` | It breaks `--insecure` clusters, and containers. |
| **`Origin` must be the node, and `Host` a name that no site can own or that the operator gave** | Adopted. |

The cost is that `curl` to an unlisted public name now gets a 403, which names the setting. Metrics and probes accept any `Host`, since their callers
often use names from service discovery. That leaves the metrics readable by a rebound page, which [SECURITY.md](../docs/SECURITY.md#a-node-without-tokens) says.
