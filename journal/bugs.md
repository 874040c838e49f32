# Bugs

What was wrong, how it was found, and how it was fixed.

- **A waiting lane did not say for whom.** With every member dead and one restarted, `status` said only that the lane
  needed "every member". Found by the process test of `admin overrule`. It now names the other members.
- **A port with a full backlog looked free.** The local cluster tested a port by connecting to it, and a listener that
  never accepts stops answering. Found by the test of `dev --port`. It now binds the port, as a node will.
- **After a cut in one direction, remote entries took up to 27 s to flow.** An idle connection still got its pulses
  and looked healthy, so a link's eight were found dead one at a time, as each was next used. Found by the chaos
  workload's time to catch up. An idle connection now sends a probe for each pulse to count.
