# 1441. After a revocation, an outdated copy became a lasting conflict

**Fixed.** **Found** by a model testing couriers from outside. The fix of [1203](1203-spare-repeats-finders-ancestry.md) widened it to the spare's writes.

**Showed** on real nodes. A far site had a copy of "all clear", which the revocation made a backup. The lost device's later edit, or its spare's write, then came by stick, and readers were told that the old text might be the later.

**Cause.** Such a body is rightly kept as displaced. But only an owner could say that it is the earlier, and no export takes the question there. Under a revoked key's edit, the owner did not say so either.

**Fix.** A holder tells of no conflict if signatures show the order: the highest version descends from the revoked key's, or is a replacement's new write (`history.IsLaterThanRevoked`). The body stays displaced, and a revoked key's top stays flagged.

**Cost.** That word is not the owner's, so other devices ask for a signature of it about once a minute. After a further revocation they call it a conflict until they meet a holder.

**Test.** `TestALostDevicesEarlierVersionIsNoConflictAtACouriersSite` failed before in both cases.
