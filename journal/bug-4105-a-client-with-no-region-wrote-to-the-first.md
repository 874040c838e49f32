# BUG-4105: a client that named no region wrote to the first

2027-01-10. Severity: high (entries in the wrong region, where guards do not see them). Status: **fixed**.

**How it showed.** A service that was given the shared cluster file and no region appended in the file's first, wherever it ran.

**The fix.** `ClientOptions::origin` refuses, if the file has several regions. A URL still leads to its first node's region, which whoever wrote it chose. Commands that act on the whole cluster take any region.

`sennit dev` keeps its default, since its regions are all on one machine. A client knows its folder by `shape.toml`, which has always been beside its cluster file.

**What was not chosen.** A `default_region` in the cluster file would be shared by every region's services, which is this bug again. Folders of earlier releases would also lack it.

**The tests.** `a_client_must_name_one_of_several_regions`, and planted 4105. Most tests of the command line and of Python use `dev`'s default.
