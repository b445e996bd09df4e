# 1401. One TAK edit in a thousand passed for a second newer than it was

**Found** by the seeded `TestPhonesThatComeAndGoReplaceJustWhatTheyHadSeen`, which failed once in CI.

**Showed** as a waiting edit that replaced a word which had reached its phone just after it was made.

**Cause.** A time of whole seconds may mean up to a second later. That was told by the value, so it also held for a time that ended in ".000". The failed run has logged no times, but this gives its symptom at will.

**Fix.** It is told by whether the time's text has a fraction.

**Failed** to reproduce it: reports that the server takes 150 ms late, and 24 plays of that seed under the race detector.

**Cost.** None.

**Test.** `TestAnEditThatWasMadeOnTheSecondIsNotTakenForASecondLater` in `internal/tak`.
