# 1135. Some tests no longer show their bugs, and some seeds still fail

**Open.** **Found** by a model reading the checks. No test is marked for it, since it is the tests that lack.

| What | State |
| --- | --- |
| [Bug 286](286-slow-cards-repair-late.md)'s story passes because the simulated card charges three syncs for a batch | Fixed: a story on a card with no journal failed, and passes now that repairs are bundled |
| [Bug 60](60-backlog-over-a-minute.md)'s test of the minute was deleted | No protocol could pass it. Its successor demands that no old copy is served meanwhile |
| The saved seeds of fixed bugs play other stories once the node or the search changes | See below |
| Seeds 89109458 and 89114794, `let-go-early` | They pass now, perhaps only by being drawn anew. The checker [still counts holders by machine](../order-model.md) |
| Seed 89115011, and wide seed 66300575, `wrong-age` | The checker's mistake: see below. The first still fails, and the second passes, perhaps only by being drawn anew |
| Seed 89114546 | [Bug 1048](1048-read-without-room.md) |

**The two ages.** In both seeds a device starts on an image of its disk that was taken while its clock showed 1970, with the clock now set. All six flagged ages were marked as lower bounds, and were below the truth, so the answers are right.
They are 13 and 27 s short, where the checker allows for the 4 and 18 s since the image and about 4 s more. It assumes that a device has written its time down within 2 s of a kill. By the code that holds only after a jump of its clock.
The rule was left as it is, since a change would ease it.

**The saved seeds.** Bugs 462 to 466, 1316 and 1318 each have a story besides their seeds. Bugs 800 to 802 had only seeds, so we took each part of their fixes out of f04b7324 in turn.

| Taken out | The seeds |
| --- | --- |
| A pressing third asks a device that was short of room (800), or was leaving (802) | still fail |
| A slow card takes it (802) | passed. The new `TestASlowCardTakesWhatLowBatteriesHandOver` fails on 16 of 20 seeds without it, and on none with it |
| A link's end does not wait on hearsay (801) | passed, as did the stories of links. Since bug 730's fix hearsay lapses in 8 s, so by the code this rule now saves no more than that. `TestOnlyAWishWaitsOnHearsayBeforeALinkIsAsked` now fails without it |

Bug 408 was never traced, so it has only its seed.

**A story that counted other devices' data.** `TestNobodyKeepsSendingWhatCannotFit` failed on 17 of 100 seeds. It took all data on the air for the crowded backup's, but the others fetch copies and move backups once their group has formed.
Their wants and offers to each other are now dropped, and it still allows no byte. It passes on 100 seeds, and fails on 20 of 20 without `TooLarge`.
Letting the others read everything first did not work: they have no room for it all, and went on swapping copies.
