# A quicker CI

**Problem.** `.ci/run` took 33 to 45 minutes on 32 cores, and `go test ./...` took 7 min 20 s on two that were partly busy.

**The limit.** The tests in virtual time need about 180 core-minutes, or under 6 minutes of 32 cores. Those against the wall clock need only 34 core-minutes, but the black box waits for 8.5 minutes. The two kinds cannot overlap: beside the first, all three black-box plans broke `overdue`.

| Change | Gain by itself |
| --- | --- |
| Stories run side by side | The long ones take 8 minutes. One after another on a busy machine, they had not ended after 20. |
| Five more seeds, the races in virtual time and the linters run beside them | They add no time of their own. |
| The black box, packaging and the other real-time packages each have a lane | 514, 508 and 292 s overlap wholly. |
| Tests of over 3 s of CPU, and scripts that wait over 20 s, are slow | They leave the quick suite. `CAIRN_SLOW=1` keeps them on every seed and under the race detector, which moving them to the long suite would not. |

**Result.** Those gave 19 to 20 minutes, against a goal of 18, and 3.5 minutes for the quick tests on two cores. Playing the black box's drill beside its plans then took its lane from 514 to 290 s. The packaging tests run side by side too, so their lane is as long as the emulated handheld's boots.

**Not done.** The long suites repeat their packages' quick tests; skipping those needs a list that could silently drop a test, for under a minute. Four test packages each link the binary, from a shared build cache. The command scripts start real processes, so they stay in real time.

**Cost.** The long stories now peak at about 50 GB on 32 cores, where one at a time was seen to take 15.

**The demo** sizes itself to the cores that were idle for half a second. With 192 devices on one core it was 34 s behind after 34 s; it now says so, and Ctrl-C ends it in 3 s. Cutting the records at the air's time would have left answers with no writes, so such a run has no report. On time, Ctrl-C takes the 5 s that open reads may wait.

**Later,** packaging's lane had grown to 420 s, against the black box's 290. The races in real time, 100 s, now follow the black box and not packaging, which by then should have only its handheld left, on two cores.
That should save the 100 s. It is a sum, not a measurement. The quick tests cannot move there too: they take every core.

## Back at 36 minutes

The long stories had grown to 911 s, and the store's long tests to 640 s. No test was dropped or shortened. The whole of CI was not timed after these changes.

| Change | Gain by itself |
| --- | --- |
| Finished stories are freed ([bug 2021](bugs/2021-stories-are-never-freed.md)) | 1.3 GB a process, one story at a time, where CI saw 14. The other seeds run beside the long suites again, and 8 stories at once in place of 4 |
| The tests in virtual time collect garbage less often | The store's crash tests have a heap of a few MB. Two of them took 6.7 s on three busy cores, 2.6 s with `GOGC=400` and 1.6 s with 3000. CI uses 1000. Twenty seeds of the search gain nothing on two cores |
| Four large stories may use every core, in place of 2 or 4, and one plays its two districts side by side | Not measured. By its size the longest needs about 500 core-seconds, or over four minutes on its two |

**Left alone.** The slow stories take 1,120 core-seconds a seed: the holders' review 19%, inspecting disks 9, signatures 6, and resetting zstd for deltas 4. Halving any of those would spare CI under 20 s. The 19 stories that wait for each other take 14 s in all.
The dearest long story is `TestThreeIslandsRejoinOverOneThinBridge`, with 602 devices for over 12 minutes. On three cores, beside eight others that passed, it had not ended after 13 minutes and 17 GB. Stories get no huge pages, which might spare it a fifth.

With the plans for linked sites and a mesh, the whole took 26 minutes. Those two need few cores, so the races in real time now run beside them and not before. By the steps' times that should save about 170 s.
