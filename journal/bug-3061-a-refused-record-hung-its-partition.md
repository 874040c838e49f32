# BUG-3061: after one refused record, aiokafka retried its next send for ever

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** In an independent test of Kafka's producers, one record was too large. The next send to its partition had no outcome after 90 s.

**Cause.** The broker calls a gap retriable while the batch before it has not succeeded. A batch that was refused for good never does.

**Fix.** A retry's gap is excused only if the batch before it has been sent again meanwhile. Otherwise it is reported, as Kafka does. That costs nothing.

**Test.** `test_a_gap_is_reported_once_the_refused_batch_before_it_is_given_up`.
