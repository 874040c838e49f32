# BUG-4573: a broker with tokens never learned a Kafka client's name

2027-01-10. Severity: medium. Status: **fixed**.

**How it showed.** It was found by reading, when the codec of a consumer's batches came to depend on that name.

**Cause.** A client names itself in `ApiVersions`, which it sends before SASL. The broker noted the name only after a connection had authenticated. So with tokens, Java's producer was not known to use each number once, and its retry of a batch from before its last five got `OUT_OF_ORDER_SEQUENCE_NUMBER`. The fix of BUG-3900 had been tested only without tokens.

**Fix.** The handshake notes the name too.

**Test.** `test_a_client_that_names_itself_before_it_shows_its_token_is_known`.
