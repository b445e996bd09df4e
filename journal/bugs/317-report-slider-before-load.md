# 317. The lab's report throws if its slider moves before it has loaded

**Found** by a model running the command's tests again and again under load, in 1 run of 15.

**Cause.** The chart was drawn before its lines had been worked out, while the map was being unpacked.

**Fix.** It is not drawn until then.

**Cost.** None.

**Test.** None that forces the race. `TestTheLiveMapAndTheReportCountTheSameIslands` showed it.
