# 3081. Answers to a crowd's starts silenced their neighbours for good

**Fixed.** **Found** by a model testing crowds from outside, on real processes.

**Showed** when 32 of 56 devices restarted beside conflicts. They refused every read, and owners saved nothing, still 150 s after the load had ended.

**Cause.** A device that is over its share of talk holds back what custody would say unasked, for at most 3 s. But answers count against that share too, and each began the 3 s anew.
Starts ask for a summary of the displaced versions twice a second, until the notices themselves have come. Those go in the step that was held back. So do writes, audits and repairs.

**Fix.** A silence runs from the device's last turn, whatever it has answered since (`air.TalkAt`).

| Other option | Against |
| --- | --- |
| Charge no answers | A handshake is half answers, so the share would double in every jam. Not built |
| Charge nothing during a silence | All but the first frame of each turn would be free. Not built |

**Cost.** In a jam, custody now takes a turn every 3 s where it could have had none. No format changes.

**Tests.** `TestACrowdThatRestartsBesideConflictsGetsLevel` and `TestNoAnswersKeepADeviceFromItsOwnTalk`. On real processes all 32 now serve within 21 s of their start, and the queued notes are saved 15 s later.
