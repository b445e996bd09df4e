# 922. Wiped owners wait long for their items, and small reads are refused meanwhile

**Fixed.** **Found** by the black box on seed 4671 at e725860e, as `owner-lacks-item` and `unreadable-at-end`. Nothing was lost in that run.
At aeddf9d9 it also failed CI once: on seed 2, the audit was refused a note of 3 KB as `channel-busy`. That record was not kept, so the black box now keeps the record of every run that fails.

**How it was traced.** We played the black box's plans in the simulator, added the audit's reads of a note, and listed every piece and every refusal.
Plans 4671 and 31 then showed the refusal, which no run on real processes had repeated.

**Causes.**

| What happened | Why |
| --- | --- |
| An owner's item crossed twice: about one in seven, in the story | The owner pulled it from one holder, and also told a want, which any holder answered. A pull that had only waited 8 s for the air was also made anew, to another holder |
| Notes were refused at once | Those wants were worth far more than a read, and set the price in the one period of four that placing leaves to reads |
| The same, with no owner fetching | For ten minutes after a lost disk, thirds take three periods of four, and all of them when a partner seems silent. In a crowd partners often do. 64 reads then bid against each other for what is left |
| An owner's last item came up to 8 s late | It had missed the word that the holder had evicted its copy, and the holder said nothing to its pulls |
| The air stood empty for seconds | A precaution's need outlasted it, when the silent partner was heard again |

**Fix.**
- A lost item of over 20 KB with a holder in reach is only pulled. A pull stands while it waits, and a holder that lacks the item says so at once. An owner asks for 1.5 s of air at a time.
- Those pulls have a grade of their own, `Regain`, which leaves copies only their floor. Their wants had taken the reads' period anyway.
- While backups take the air, a note that is read again after a refusal starves at once, and starving reads go ahead of all placing that has no deadline. Such notes get a 32nd of the channel.
- A precaution that has ended withdraws its need.

| In the simulator | Before | After |
| --- | --- | --- |
| The story: owners have all their items, s. They need about 61 s of the channel | over 70, on 6 seeds of 6 | at most 66, on 32 seeds |
| Plan 4671: devices of 64 that are refused their note four times | 0 to 34, and some in 7 draws of 8 | 0, in 4 draws |
| Plans 7, 19 and 31: the same | 2, in 1 draw of 6 | 0, in 12 draws |
| Plan 4671: items that their owners lack at the audit | 3 to 47 | 0, 0, 9 and 21 |

**What is left** is plan 4671's last row. Its repairs alone fill the channel until 45 to 55 s into the calm, and they must go first. That is the debt of [bug 160](160-black-box-plans-fail.md).

**Attempts that failed.**

| Attempt | Result |
| --- | --- |
| No wants, and nothing else | Worse: 8 to 17 items lacking. Fetching ahead took the period that the wants had won |
| Also pause fetching ahead and further backups beside an owner's pulls | The story passed. But a crowd's waiting reads then kept a third of the air, and `TestAWipedOwnerGetsItsItemsBackBeforeACrowdGetsCopies` failed |
| No want until the inventories have come | An owner began 5 s later |
| A note's share paid afterwards | One note of 20 KB left its reader in debt for minutes, and a short one was refused four times |
| After a pull in vain, leave the item to a want for 20 s | The want waited for its allowance, and single items came over 20 s late |
| Let such a note starve on any busy air | It passed copies that were worth more. `crowd --crews 24 --seconds 150` missed 62.6%, against 58.2 without the rule |

**Cost.** While an owner fetches, a first read of an item that is not on the device is refused as `channel-busy`, as it mostly was. Notes that are read again can take 3% of the air from thirds. Grades on the air have moved, within frame format 10.
[The round's price](../bug-round-price.md) has the whole runs.

**Tests.** `TestThreeWipedOwnersGetTheirItemsBackAndCanReadMeanwhile` has lost its mark. It, `TestANoteThatIsReadAgainGoesAheadOfThirdsForSilentDevices` and `TestAPrecautionThatEndsGivesTheAirBack` each failed without the fix.
