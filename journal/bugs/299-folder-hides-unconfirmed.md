# 299. `put FOLDER` exits 3 although some files are unconfirmed

**Found** by a model testing the commands from outside.

**Showed** when the neighbour walked off meanwhile. Some of the files that were "left" appeared once it was back.

**Cause.** Only the first error is reported, and a refusal comes sooner than an unconfirmed write gives up.

**Fix.** Not tried.

**Test.** `TestAFolderWithAnUnconfirmedFileIsNotCalledNotSaved` is expected to fail.
