# 1135. Some tests no longer show their bugs, and some seeds still fail

**Open.** **Found** by a model reading the checks. No test is marked for it, since it is the tests that lack.

| What | State |
| --- | --- |
| [Bug 286](286-slow-cards-repair-late.md)'s story passes because the simulated card charges three syncs for a batch | Fixed: a story on a card with no journal failed, and passes now that repairs are bundled |
| [Bug 60](60-backlog-over-a-minute.md)'s test of the minute was deleted | No protocol could pass it. Its successor demands that no old copy is served meanwhile |
| The saved seeds of fixed bugs play other stories once the node or the search changes | Not yet tried: writing each out as a story |
| Seeds 89109458 and 89114794, `let-go-early` | They pass now, perhaps only by being drawn anew. The checker [still counts holders by machine](../order-model.md) |
| Seed 89115011, and wide seed 66300575, `wrong-age` | They still fail, by the checker's mistake: see below |
| Seed 89114546 | [Bug 1048](1048-read-without-room.md) |

**The two ages.** In both seeds a device starts on an image of its disk that was taken while its clock showed 1970, with the clock now set. All six flagged ages were marked as lower bounds, and were below the truth, so the answers are right.
They are 13 and 27 s short, where the checker allows for the 4 and 18 s since the image and about 4 s more. It assumes that a device has written its time down within 2 s of a kill. By the code that holds only after a jump of its clock.
The rule was left as it is, since a change would ease it.
