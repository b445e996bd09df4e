# 1230. A lost device's last edits and deletions never crossed by courier

**Fixed.** **Found** by a model testing the operator's tools from outside. A far site had the revocation before the stick. It refused an edit and a deletion that a sound device had accepted, and served the old notes for good. `--since` counted both as carried, and every later `import STICK` exited 1.

**Cause.** A neighbour vouches for a revoked key's version by sending it. An export said nothing of who had made it, so it could have been the finder's.

**Fix.** The exporter signs for each version whose key it knows to be revoked, in a record ahead of it. The importer takes the version, flagged, if that signer is not revoked. `--since` carries a version once more if it had gone without that word.

**Not chosen, on paper.** Signing for every version would also cover an exporter that has not heard yet, at about 190 bytes each.

**Cost.** b5f928ba counts each such record as a refused version, and reads on. A stick with a file from before the revocation exits 1 at its first import, since that file is read first.

**Test.** `revoke_courier.txtar` in `cmd/cairn`, which failed before. It also has the lost device sign for itself.
