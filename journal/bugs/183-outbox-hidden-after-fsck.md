# 183. The writes of a mended outbox are never saved or listed

**Found.** A model testing damaged cards from outside, on real ext4.

**Showed.** After a bad inode on `outbox/` and fsck, the outbox was empty and `handover` said safe.

**Cause.** The stand-in folder was used for good, and nothing looked at the original again.

**Fix.** A start moves the writes of a mended folder into the stand-in. Those that waited are listed as refused, since their items may have been edited meanwhile. A stopped export counts them too.

An outbox that root makes in another user's folder now belongs to that user, who could not read it before.

**Cost.** A person must write them anew.

**Test.** `TestTheWritesOfAMendedOutboxAreListed` in `internal/fieldtest`, and `TestAFolderThatRootMakesInsideAnothersIsTheirs` in `internal/disk`. Both failed before the fix, and the script now holds.
