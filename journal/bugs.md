# Bugs

What was wrong, how it was found, and how it was fixed.

- **A waiting lane did not say for whom.** With every member dead and one restarted, `status` said only that the lane
  needed "every member". Found by the process test of `admin overrule`. It now names the other members.
- **A port with a full backlog looked free.** The local cluster tested a port by connecting to it, and a listener that
  never accepts stops answering. Found by the test of `dev --port`. It now binds the port, as a node will.
- **After a cut in one direction, remote entries took up to 27 s to flow.** An idle connection still got its pulses
  and looked healthy, so a link's eight were found dead one at a time, as each was next used. Found by the chaos
  workload's time to catch up. An idle connection now sends a probe for each pulse to count.
- **A new controller could forget a generation that had committed.** A promise to a forming controller is not on disk.
  A node that promised, restarted and then served the old controller was not asked again, so if the old leader also lost
  its map, acknowledged entries could be lost. Found by review, and shown by a script. Forming now needs two rounds in a
  row that the same runs answer.
- **A lane could wait for good behind a sealed head.** A new head seals the old one before its map is on any disk. If
  that map died with the controller, the old head was idle while the surviving map showed a healthy lane. Found by
  review. A sealed head that the map still names now asks to be replaced.
- **A client could wind a clock on without limit.** It may push a lane a second ahead, and a lane that heard of this
  took it as its own time and lent a further second. In hours of one epoch, ticks would have wrapped. Found by review.
  The lead now ends at half of the range.
- **A client could fill a head's memory in four ways.** Waiting appends were weighed without their shard lists. Waiting
  reads and ends kept selections of any length. A fence's answer of up to 32 KiB was weighed as 64 bytes. Writers that
  never settled kept 4,096 receipts each, without a total. Found by review, and each has a test. All are now weighed,
  refused or shed.
- **A reader fell ever further behind an overloaded region.** Each look ahead crossed every slow hold again. Found by
  profiling `sennit bench`. [The search now resumes where it stopped](05-the-client-merges.md).
