# BUG-1903: three kinds of bucket did not work

2027-01-08. Severity: medium (no backup, which `status` showed). Status: **fixed**.

| The bucket | The fix | The test |
|---|---|---|
| Without DeleteObjects, no manifest was ever finished. | Deletes use `DELETE`. | `a_store_needs_no_delete_objects` |
| With Object Lock, every PUT was refused. | Each has a SHA-256 checksum, which its signature already computed. | `a_put_has_the_checksum_that_object_lock_asks_for` |
| Outside us-east-1, a URL without `region=` failed on the redirect. | The request is repeated in the region that the answer names, which is remembered. | `a_buckets_region_is_learned_unless_its_url_names_one` |

The library's own look-up of a region was not used: it asks only Amazon's host, and costs a request even when the guess is right.
All three were tested against mocks of those rules, and none against Amazon.
