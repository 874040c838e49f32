# BUG-4840: an old pong passes for a long round trip

2027-01-10. Severity: low. Status: **open**.

**Kind.** Slow heals.

**What happens.** A node that restarts at once in a catch-up can ask for megabytes before it knows the link's speed. On a thin link they queue for a few seconds. Nothing is lost. It was seen only in the simulator.

**How to avoid it.** Wait a second before starting a node again.

**How it showed.** With `SENNIT_SIM_SALT=7041`, seed 21 of `a_thin_link_has_few_repeats_whichever_lanes_the_restarts_move` had 27 grants of over a second of its link of 1 MB/s. All were of one session, whose first grant was for 2.9 MB, 9 ms after its node had restarted.
The link was busy for 19.9 s, against a limit of 24, and all 1,600 entries arrived.

**Cause.** Within a millisecond of its start, the node got the pongs for its previous process's pings. `handle_advert` in `context/paths.rs` subtracts the ping's time from its own, though a new process has a new clock.
`Inflow::new` scales the first window by that round trip, and credit is never taken back. The pongs and grants are in the trace. The round trip, about 16 s, is inferred from the grants' sizes.

**Remedy.** [A patch](bug-4840.patch) ignores the time of a pong that answers no ping of this process. That also ends the opposite case, in which a ping seems to be from the future, and the round trip stays at zero.
With it, the link of that script was busy for 18.7 to 20.1 s in 22 seeds, against 18.7 to 21.9 without. But seed 4 failed, with 25.1 s, so it is not in use. There the backlog had crossed after 18.8 s.
A restarted node had changed its path, and changed it again at 25 s, so that last use of the link was probably a probe. Such a detour gains nothing, and should be mended first, by probing the direct path beside the others.

**Test.** Only that seed, under that salt.
