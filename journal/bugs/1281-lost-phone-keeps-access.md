# 1281. A lost TAK phone kept full access

**Fixed.** **Found** by a model reading the journal and the code (R1.22).

**Showed** on a device with TLS: the lost phone's package read every event. Only a new authority shut it out, and that shut out every phone in the field too.

**Cause.** Certificates never expire, and there was no list of revoked ones.

**Fix.** `cairn tak-package PHONE --revoke` adds the name to the authority's file. Both TAK ports refuse it in the handshake. That covers the packages of earlier releases, which have the name too.

**Not chosen, on paper.** The incident's list would travel by radio, but it has room for 80 names, and phones are not enrolled in it.

**Cost.** Each device needs the file and a restart. b5f928ba ignores the new block. Nothing records which packages were made, so a mistyped name revokes nobody, and the command says to check it.

**Tests.** `TestARevokedPhoneGetsNothingAndTheOthersKeepTheirPackages`, which failed without the handshake's check, and `tak.txtar` in `cmd/cairn`.
