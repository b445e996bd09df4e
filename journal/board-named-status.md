# The board closes and replaces only what was named

**The problem.** Follow-ups already named the words that their writers had seen. Eight bugs were the places where something else still went by a name, a lower number or silence. Three fault scripts showed 1602, 1604 and 1605 on real processes. The rest came from using the page, and from the leads of the last round.

## A record's own status (1602)

The status in a body was the only word that any cancellation took back. It now stands until a follow-up names it (`board/own.go`). One does so in either of two ways:

- It is about this version, its `over=` reaches that far, and its `saw=` does not say `blind`. The board puts that in `saw` while it lacks the body, and `mark` adds it for a user who has not read the record.
- Its `over=` is that very status, and no follow-up gives it too. That is how `mark --over` has always named a follow-up.

| Option | Why not |
| --- | --- |
| Only compare `over=` with the body's status | `--over evacuated` by somebody who had read nothing would still close the victim, and so would cancelling twice on a page without the body |
| Name the body in `saw=`, by status and version | Every stored cancellation of a found victim would come open at the upgrade, and so would each whose record has a slip mended |
| Let a device without the body trust any cancellation | It would show closed what others show as found |

**Cost.** A cancellation without `over=`, or with `blind`, shows as `unknown` and disputed where the body is out of reach. One that an earlier release's `mark` saved without `--over` now disputes a record that was made as `found`. `blind` takes the room of one name.

## What is taken over (1604, 1605)

`restore` took names for identities. Each device has a victim 1, and two incidents may both have an ada. Now a restored item is known only by the version that it repeats (`restore_names.go`). Items are saved before their follow-ups, and each follow-up is addressed to what the catalog then shows. The command tells another incident's entries by their certificates, for which `POST /v1/restore` returns the incident's public key.

| Option | Why not |
| --- | --- |
| Refuse all follow-ups of another incident | A crew that moves to a new incident would lose every status |
| Mark them as foreign in their types, and judge that on the board | It needs no order, but an edit of the note drops the mark, and a follow-up without `about=` has nothing to go by |
| Note the incident in the index | Folders that are unpacked already lack it |
| Number a second victim within one incident too | Others' follow-ups find a restored record by its name, so it would show only its body's status |
| Always put the old owner in the name | Programs that move to a new incident expect their names |

Reading the code found two more of the kind, which the same rule ends. Two victims with the same body passed for "unchanged". A record that was restored over this device's deleted namesake could get that one's follow-ups.

**Cost.** Follow-ups that come before their record need a second run. A record that has been edited since it was taken over is not known again, so a repeat lists it twice or fails.

## Early floors (1257)

The client guessed names that might have a floor. Now the folders from before the notes are listed once in `unnamed.txt`, and each catalog strikes off those whose hash or version it has. While any is left, no record shows as closed. `MemoryFloors`, and a program's own with `Items`, give their names, which is exact.

The first idea was to compare all floors with the catalog on each board. But the board's own notes are floors too, and match no name, so it would never have come right. Hence the list.

**Cost.** A note of b5f928ba about a queued edit matches nothing once its item has moved on. Such a user sees no closed record until they delete the file, which each row names. A program's own `Floors` without `Items` loses the guesses, and is guarded once it has read the board.

## A row without its body (the lead of 1491)

Reproduced in two ways. A mark went to the record that had since taken the ID, and a later board showed an older version as evacuated. Raising the floor was not chosen: that stands for a reading, so a mark would no longer be flagged as "before the last edit". Such a row has notes of its own, in the client, the commands and the page.

## An age that was only signed (1474)

It could show a wrong status. A word that an earlier release made urgent names no guess, so a find whose clock had jumped gave way to an earlier evacuation that never saw it. Such a word now gives way only to one that names it, or that came after it was made urgent. The needless dispute stays, with its mark.

## The map and the forms (1606 to 1609)

The device now says which follow-ups are left behind (`api/board_left_behind.go`), for the map and `/v1/features` alike, and the page's own rule is gone. A form with nothing in it keeps no draft, and a reopened one says so. Counts and labels have `≥` where a record does not tell its people. A cluster gives the people who still need help.

Of the smaller faults, two are left: a list's row still shows a record's path and no note, and a mark still ends on the follow-up's own page.

## Tests that changed

| Test | Change |
| --- | --- |
| `TestStatus`, "a false report" | It cancelled a record that was made as `found`, without `over=`. That is now the case "cancelled, though recorded as found", a dispute, and the false report is `reported` |
| `talk.thread` in `board` | It sorts by a word's first age, as the device does. It had put a word that was made urgent first, which hid the wrong status of 1474 |
| `TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed` | It has lost its mark |
| `TestAnEarlierReleasesFloorOfAKnownDevicesFollowUpGuardsTheBoard` | Replaced by `TestAnEarlyFloorThatTheCatalogHasNoNameForLeavesNoRecordClosed`, whose writer no device knows. The other victim is closed only once a catalog has named the floor |
| `board.txtar`, and three tests of the page that count unread or deleted records | They demand "1 or more" and `≥` in place of a bare count |
| `TestAHazardHasItsBannerWhileItIsOpenAndAnewWhenItIsActiveAgain` | It taps "Hazard gas" in place of the path |
| `TestALargePhotoShowsItsPreviewUntilItHasCome` | It also demands that an arriving photo is not called unreadable |

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Victims, hazards and worksites

- A status for another device's record that gives no `about=` keeps that of the one which it overwrites, or else gets the version that its device lists. An edit of a status's note replaces no more than that status did, unless it gives another `saw=`. One that was put without `saw=` is said anew by putting it again unchanged. Nobody has seen the new note, so it can dispute a later step.
- A record with a displaced version may hide another, since a device that has lost its disk uses its IDs again. Until somebody discards that version, the record stays on the board, even if it is deleted, is never closed, and counts as one that could not be read.
- A `?` on the map or in the counts means that a status is disputed, or may not hold: the record was edited after it was dealt with, perhaps to add people, or there has been no news of its owner for 30 minutes. An urgent record has its banner only while it is open, and again when a follow-up opens it anew.
- The board, `GET /v1/board`, counts by status and sector, and includes the device's outbox. It takes a selection, `wait` and floors as `/v1/features` does. If you have seen a follow-up with a status that the device lacks, the record is marked as outdated, and is `unknown` in place of any status that leaves nothing to do. That holds for a deleted record too, which a program finds under `ended`. A record that cannot be read is still listed, with no sector. Its follow-ups still give its status, since names reach everyone; without one that is `unknown`. A victim's record that gives no `people` counts as one. So does one that cannot be read or is deleted, but its count is then shown as a lower bound, and has `uncounted`. Two crews' records of one victim count twice, until one is `cancelled`.
- Floors from release b5f928ba or before hold only hashes of names. While one matches nothing in the device's catalog, no record shows as closed, and each names the file that lists those floors.
- In the CSV, `doubts` has the disputes, any record or status from a lost device, and what could not be read, and `INCOMPLETE` in every row if the catalog may lack news, or in a row of its own if there is no record. Text that a spreadsheet could take for a formula gets a `'` in front.
