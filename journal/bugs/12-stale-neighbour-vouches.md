# 12. An equally stale neighbour declares a restarted device level

**Found** by a model that checked the release from outside.

**Showed.** The device served the old version to a read without a floor, 100 m from its holders.

**Cause.** One greeting and one echo decided, so one lost frame hid the holders.

**Fix.** A starting device greets for 1.4 s after the first echo, and waits for a neighbour that is itself catching up.

**Tried.** Waiting for every neighbour's beacon takes 3 to 8 s, and still rests on one frame. See [greeting](../greeting.md).

**Cost.** A start takes 1.7 s instead of 0.5.

**Test.** `TestAStartingDeviceLooksBeyondAMateThatIsAsStale`. The story that first showed it passes now.
