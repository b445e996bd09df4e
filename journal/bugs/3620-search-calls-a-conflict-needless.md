# 3620. `lab search --order` called a rightful conflict needless

**Fixed in the lab.** The product was right. **Found** by playing new seeds: 7 of 1,500 failed with `--retire --order --sites`, and about 1 in 250 with `--order` alone.

| Seeds | What happened | Whose fault |
| --- | --- | --- |
| 680, 760, 1167 and 1313 of the first search, and most of the second | A write was refused. A second was made over the tip, which stood for a third that was waiting. The first was then repeated and saved, and the second after it. The second's user could not have seen the first, so that was kept as a conflict | The checker's. It took every base that is no version to name all earlier writes |
| 1595 and 1659 | The first write was waiting when the tip was given, and is kept all the same | The product's: [bug 1631](1631-needless-conflicts-of-named-bases.md) |
| 1423 | The plan put back a folder from when the van had another's name. The van rightly refused to start, and its site stayed cut off | The plan's |

**Fix.** The checker knows when a version's write stood refused as the next was first sent. It then allows the conflict, which is **looser**. And if no write that may have been made over the refused one was still waiting, it now demands the conflict, which is **stricter**: erasing that version used to pass.
The plan wipes a device that takes another's name, where it would have put its folder back.

With that, 3 of 2,000 seeds of `--order` fail, all by `needless-conflict`, and none breaks the stricter rule. No seed was refused as `no-room`, as four in 300 had been before.

**Test.** `TestABaseDoesNotStandForAWriteThatStoodRefused` has both sides of the rule.
