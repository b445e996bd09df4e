# 790 to 793. Four ways to a wrong board

| Bug | What happened | Rule now |
| --- | --- | --- |
| 790 | An owner deleted its report while another crew found the victim, who then left every board. | An owner takes back only its own words. The board is also built from follow-ups, so that holds for a queued deletion, and after a new record has taken the ID. |
| 791 | `Records/Victim/9` was saved, and counted nowhere. | One pattern says what a record's name is, and forgives case and plurals. |
| 792 | The API queued a new record under a taken ID. It hid the old one, and was refused when its writer had moved on. Only the command and the page looked first. | The writer judges a new record's condition when it accepts the write. The command's own check is gone. |
| 793 | `mark` with a status that the device had given before replaced that follow-up, and so dropped its `over=`. A settled dispute came back. | The new follow-up names what the old one took back. |

793 showed when the test of 790 looked for disputes one step later than the script had.

| Option, judged on paper | Against |
| --- | --- |
| 790: refuse to delete a record with follow-ups | The owner has not heard of them during a split. |
| 790: keep the deleted body | A deletion promises to erase it. So the sector and the count of people are lost, and `mark` now gives its follow-up the record's place, as the page did. |
| 791: refuse such names | They are legal in the released version, and may be saved already. |
| 792: look at the catalog in the API | It cannot tell a taken ID from the repeat of a write whose disk was lost. |
| 792: judge every queued condition early | `put --if-absent` behind a waiting write is meant to be saved if that one is not. |
| 793: number the label, as the page does | A repeat with `--key` would get another name. |

**Cost.** The board searches all names, where it listed a prefix.

**Tests.** `board.txtar`, `TestARecordIsNotQueuedUnderAnIDThatIsTaken` and `TestADeletedRecordStaysAmongTheFeaturesWhileAnotherCrewsWordStands`.
