# Bugs

What was wrong, how it was found, and how it was fixed.

- **A waiting lane did not say for whom.** With every member dead and one restarted, `status` said only that the lane
  needed "every member". Found by the process test of `admin overrule`. It now names the other members.
- **A port with a full backlog looked free.** The local cluster tested a port by connecting to it, and a listener that
  never accepts stops answering. Found by the test of `dev --port`. It now binds the port, as a node will.
