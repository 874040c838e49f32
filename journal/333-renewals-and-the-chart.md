# Renewals, and a chart whose pods have their nodes' names

2027-01-08. Status: adopted. Code: `crates/node/src/renewal.rs`, `crates/node/src/security/`, `deploy/chart`.

**A token's identity** was the first 8 bytes of its hash, and is in stored states. So `tokens.toml` records the first hash of a renewed token, and a node puts those 8 bytes before the rest of the
present hash. Connections are still closed by secret.
The first try took the grants from the file's note, so that the old token was not needed. Its test failed: a client also marks each key with a hash of its token, which the file does not have.
So a renewal reads the old token, and the new secret ends with that mark.

**A certificate** is read again each second, through rustls's resolvers. The authority is not, since running clients would need the same. It changes by two rolling restarts.

**The chart** does not make the cluster's files. Helm could sign certificates, but every region needs the same authority and ids, so `sennit init` stays their one source.
A Service for each node gives it one name everywhere, and an address that outlives its pod.

The founding is a plain Job. A post-install hook would wait for readiness under `--wait`, and readiness waits for the founding. An init container would found a region again whenever its disks were missing.
