# 3424. After a start with a wrong clock, some ages stayed wrong beside neighbours that knew better

**Fixed.** **Found** by CI, as `wrong-age` on seed 96 of `cairn lab search --order`. The fix of 3323 redrew that seed, and the cause is in older code.

**Showed** as an age that was 76 minutes too long, 90 s after the start. It was still a guess.

**Cause.** A device announced all its guesses only to a neighbour that had fewer. Writes in a pause had left every device with as many, so only the sample of one in 15 s could correct them.

**Fix** (`news/ages.go`). Once one guess has turned out wrong, the device announces the others too. Nothing else was tried.

**Cost.** Up to three notices for each guess, once after each such correction.

**Left.** The first wrong guess must still be found by a sample, if no neighbour has fewer.

**Test.** `TestAGuessThatIsDisprovedHasTheOthersChecked` left 7 of 10 ages a minute too long before.
