# 1603. A phone that ended a marker just after connecting was sent the old one

**Found** by `tak_deleted_marker_returns_to_its_phone`, on real processes.

**Cause.** The old word and the ending crossed on the connection. The server took the phone to have its own word, and never sent that.

**Fix.** A client gets its own word back whenever it was last sent something else on that subject. Tracks are left out, since the next report mends them.

**Cost.** One more event on the phone's connection for each edit, and none on the air.

**Test.** `TestAPhoneIsLastSentWhatStandsThoughItsWordHasCrossedTheOldOne`.
