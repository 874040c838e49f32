# BUG-1607: `AWS_ENDPOINT_URL_S3` sent the backup to another server than the bucket's URL named

2027-01-08. Severity: high (wrong answer). Status: **fixed**.

**How it showed.** With that variable set, every object went to its server, while `status` named the URL's and said that it had everything.

**The cause.** `object_store` has two settings for the endpoint, and the URL set the weaker. `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` had a like effect:
with it and an endpoint, the library ignores the bucket's name.

**The fix.** The URL sets the stronger. The virtual-hosted style is used only if the endpoint is that bucket's own.

**The test.** `all_that_a_buckets_url_names_beats_the_environment`.
