# 274. Over HTTP/2, a write that waits out a pause gets too young an age

**Found** by a model testing the API from outside, on real processes.

**Showed** in 2 runs of 2: 5.6 s for 15.7 s, when another request had followed on the same connection.

**Cause.** The system only tells when a connection's last bytes came, and that was taken for the write's arrival.

**Fix.** The write is saved, and its age is marked as a lower bound. The API gives the core the span in which it arrived, and the core knows nothing of pauses.
The API still notes the last time in which its process stood still, for this bound alone. Without it, every upload on an idle connection would have such an age.

**Tried.** The first fix gave such a write its place in the order and answered 429, so that its repeat could be dated. A repeat that its client had not dated, or that had the device's own key, was still too young, and unmarked.
A lower bound was rejected then, since the mark spread to other versions and the write's time counted for nothing in a fork. Its ticket now orders it. A mark as a guess left the age wrong. "Unconfirmed" as the answer failed the black box, since the repeat could then be "not saved".

**Test.** `TestAWriteThatWaitedOutAPauseIsCarriedOutWithAllThatIsKnownOfItsArrival` in `internal/api`. On real processes, a write 1 s into a pause of 10 s, with a ping 7 s after it, was saved and read with `Cairn-Age-At-Least` in 4 cases of 4.
