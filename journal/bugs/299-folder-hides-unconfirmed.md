# 299. `put FOLDER` exits 3 although some files are unconfirmed

**Found** by a model testing the commands from outside.

**Showed** when the neighbour walked off meanwhile. Some of the files that were "left" appeared once it was back.

**Cause.** Only the first error is reported, and a refusal comes sooner than an unconfirmed write gives up.

**Fix.** Every unconfirmed write is reported beside the first failure, so the exit code is 4. `restore` had the same mistake, and now shares the code.

**Cost.** None.

**Test.** `TestAFolderWithAnUnconfirmedFileIsNotCalledNotSaved`, which failed before.
