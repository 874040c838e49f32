# BUG-3945: a broken `deploy/install` left half a program

2027-01-09. Severity: medium. Status: fixed.

**How it showed.** An independent test of installing, renewals and `status` ended the remote command's input early, as a lost connection does. Part of the program replaced the whole, and would have crashed at the next restart. It used the stand-in for ssh, and no real sshd.

**Cause.** The end of input looked like the end of the file.

**Fix.** The machine compares each file's checksum, and syncs it, before it replaces the old one.

**Test.** `runbooks/a_broken_install_leaves_half_a_program.py`, in `testing/reproductions`, which was seen to fail without the fix.
