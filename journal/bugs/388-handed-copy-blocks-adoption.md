# 388. A handed-over copy stops the adoption of a revoked device's records

**Found** by a model testing on real processes.

**Showed** in 2 runs of 2. An owner and its backup were lost and revoked, after a third device had handed its copies over. Five records stayed pinned on one device, with no risk shown, and its lost disk left them unreadable.

**Cause.** A handed-over copy is pinned, but gets no second holder. Adoption looked only at mere copies, and the neighbours that had those took the pin for a backup.

**Fix.** Adoption turns a revoked owner's handed-over copy into a backup with no partner, which is then repaired like any other.

**Cost.** If its real backups are out of reach, the version gets two more holders.

**Test.** `TestAHandedOverCopyGetsASecondHolderOnceItsOwnerIsRevoked` in `internal/lab/stories` failed before.
