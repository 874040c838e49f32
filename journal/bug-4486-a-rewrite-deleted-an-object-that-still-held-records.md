# BUG-4486: a rewrite deleted an object that still held earlier records

2027-01-10. Severity: critical. Status: **fixed**.

**How it showed.** Seed 189 failed O3. An object of records 1 to 92 went missing, a repair replaced 48 to 73, and the object was put back. A rewrite of 74 to 104 then deleted it, and records 1 to 47 with it. No release rewrote objects.

**Cause.** A rewrite superseded every object that *ends* in its range. Objects overlap only after a repair, and no script had one.

**Fix.** It supersedes only those that also begin there, or whose earlier records are trimmed. An object that it spares keeps its dead entries until a trim passes it, or one rewrite covers all of it.

**Test.** `an_object_stays_while_it_holds_records_from_before_a_repair_of_its_middle`.
