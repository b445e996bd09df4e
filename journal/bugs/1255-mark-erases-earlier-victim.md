# 1255. `mark` on a reused ID erased the earlier victim

A model testing the board from outside found it. A found victim's record was deleted and its ID used again, so both were listed. The finder marked the new one found, and the first left the board with its note and place.

`mark` always wrote the label `STATUS`, over the device's only word on the earlier record.

It now takes `found (2)`, as the page does, if the device's follow-up of that label does not count for this record. A repeat under its key keeps the label of its first try. `board_reused.txtar` shows both. It cost nothing.
