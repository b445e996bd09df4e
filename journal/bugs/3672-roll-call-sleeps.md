# 3672: a roll call's repeat waited for something else to wake the device

**Found** by `TestTwoCrewsAtStagingEachLeaveWithTheirOwnBlock/nobody_asks` on seed 4, once other fixes had changed its draws. A crew that held all 80 maps counted 68, since one member had not answered in 1.5 s.

**Cause.** An old weakness. Only `CallRoll` repeated a call, and `Step` named no time for the repeat. The story's `askReady` polls without stepping the core, so on quiet air a call lay until the next wake. The member's first answer collided, and its second was lost. The third call lay for 620 ms and merged with the fourth, and its answer came 20 ms too late.

The real driver steps the core after each poll, so a real device would have sent all four calls on time. The story differs from the API in that, and was left as it is.

**Fix.** While somebody waits for a request, the book repeats it when it is due, and `Send` returns that time. The first call still leaves with the next step.

**Wrong guess.** That a hush had held the call. A trace showed none.

**Cost.** At most one more call after the asker has given up. No format changes, and runs without a roll call are the same.

**Test.** `TestALostRollCallIsRepeatedOnTheBooksOwnTime`, and the story.
