# 1392. A write that was refused for an unseen edit erases it when it is tried again

**Found** by a model testing the clients' fixes from outside.

**Showed** when `put --key K --first-try` was refused as `changed-unseen`, and a script then ran `put --key K`. That exited 0, and the colleague's edit was gone.

**Cause.** A repeat had no guard unless its key was among the user's own, and a refused key is not kept there.

**Fix.** That exception is gone. A write that has been signed is settled by its receipt, whatever its condition.

**Cost.** The repeat ends as unconfirmed, with the failed condition as its cause, until the user has read the edit. A repeat that another user has begun, and that the device has never signed, is refused if this user has not seen the item's last edit.

**Test.** `unseen_key.txtar` in `cmd/cairn`.
