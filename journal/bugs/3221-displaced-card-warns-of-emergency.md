# 3221. After a lost disk, every phone was warned of an emergency that was only a phone's card

**Fixed.** **Found** by a model testing TAK from outside.

**Cause.** The phone's new card displaced its old one. Clients are warned of each displaced word, since only its holders know what it says. Those rescue no track, so nothing ended the warning.

**Fix.** A holder discards a displaced card or passing track, if another has taken its place. Leaving out the warning wherever a card stands was rejected, since the displaced word may be an emergency under that uid.

**Cost.** This is the one displaced version that no person has to discard. A client can still get the warning if the holder's discard takes over 3 s to come.

**Test.** `TestACardThatALostDiskHasWrittenOverIsNoWarning`.
