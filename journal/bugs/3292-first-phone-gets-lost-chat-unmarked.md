# 3292. The first phone after a revocation got the lost device's chat unmarked

**Fixed.** **Found** by a model testing the fix of [3225](3225-tak-shows-revoked-words-unflagged.md), in 4 of 6 tries.

**Cause.** Revocations were followed only while a client was there, which raced with the first client's chat.

**Fix.** They are always followed, and the chat first.

**Cost.** An idle server asks for the status every 3 s. A client that connects within those gets only the notice, as one that was there before does.

**Test.** `TestARevocationIsFollowedWhileNoClientIsThere`.
