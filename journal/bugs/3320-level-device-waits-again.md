# 3320. A device that was level could wait for displaced versions again

**Fixed.** **Found** by a model reading the code, in search of a failure of `TestDrill`: at 127 s, device 12 had refused a read with `older=ok` as `catching-up`.

**Cause.** Such a read is refused while the device waits for notices of displaced versions. An answer to a lookup began that wait even if the start had ended meanwhile.
And a start whose links had all failed to connect became level in the middle of such a wait.

**Fix.** No wait begins on a level device, and none becomes level during one.

**We have not shown that this was the drill's cause.** Its record was not kept. The refusal came 71 s after that device's last start, which is late for an answer. Only two other paths refuse such a read:

| Path | It takes |
| --- | --- |
| The device has to get level again | its process standing still for 3 s |
| The body cannot be read | a read of the disk that stalls for 1 s |

CI plays the drill beside the tests of packaging, which keep the disk busy. Records now have the explanation that comes with each `catching-up`, which tells the disk from the other two, and a failed run's last lines show it.

**Cost.** None.

**Test.** `TestOnlyTheFirstAnswerToALookupHoldsAStartUp`.
