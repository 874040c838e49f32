# BUG-1905: six ways in which the commands surprised their surroundings

2027-01-08. Severity: medium (a node that nobody can reach, or that stays down). Status: **fixed**.

| What happened | The fix | The test |
|---|---|---|
| A node listed by host name listened on 127.0.1.1, which is what Debian maps a machine's own name to. | It listens on every interface if it may be exposed, and otherwise warns. | `only_a_host_name_that_gives_loopback_is_widened_and_only_if_the_node_may_be_exposed` |
| `add-node` signed with a key that was not the authority's, and succeeded. | A new certificate is checked as a node would check it, before anything is written. | `no_node_is_added_with_a_key_that_is_not_the_authoritys` |
| `data = ""` put the log in the config's folder. | Every empty path in `node.toml` is refused by name. | `each_mistake_in_a_config_is_named` |
| SIGHUP killed a node, and systemd takes that for a clean exit. | It is ignored. | `sighup_does_not_end_a_node` |
| `dev --tls` wrote a new `node.toml` with each certificate, before it merged edits. | It writes only the certificate. | `edits_to_a_config_outlive_a_restart_of_dev_with_tls` |
| A read could not start at a date, or at a time without seconds. | Both are taken, in UTC like any time without an offset. | `a_time_may_have_an_offset_or_be_an_age` |

**Options for the host name.** To listen on every interface for any name would also open a public interface on a machine whose name gives its private one.
To refuse would fail the documented set-up on a stock Debian. So only a name that gives loopback is widened.

Listening on every interface at first broke clusters whose nodes share a machine and a port, each under a name for its own loopback address. `deploy/rehearse-compose` is one, and showed it. Such nodes now keep to their addresses.
