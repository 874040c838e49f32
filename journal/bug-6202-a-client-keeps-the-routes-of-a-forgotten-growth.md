# BUG-6202: a client keeps the routes of a forgotten growth

2027-01-10. Severity: high. Status: **fixed**.

**How it showed.** Seed 1731700874 said that a resumed reader of a key lacked entries, which was feared to be a wrong answer. It had got none: each attempt to open it failed, in a healthy cluster.

**Cause.** A controller placed the lanes of a growth, and told a client. The power failed before any disk had that map, so the next controller had fewer lanes. The client ignored all routes with fewer lanes than its own, and asked a former head for ever.

**Fix.** It takes another controller epoch's routes, unless they have no lanes at all. What it knew of splits was already begun anew with each epoch.

**Cost.** None.

**Test.** `a_new_controllers_routes_are_taken_though_they_have_fewer_lanes`. The seed passes.
