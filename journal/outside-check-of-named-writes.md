# An outside check of named writes

Three changes claim that nothing is erased, closed or replaced unless its writer named it: [bases](named-bases.md), [the board](board-named-status.md) and [TAK](tak-named-words.md). A model that had written none of them tried that as a user would, and then read their tests.

## Method

The cases came from the manual, and from reading the changes for what they left out. They ran on real node processes in network namespaces, on a machine with a load of 60 to 110 on 32 cores.

| What | How | Result |
| --- | --- | --- |
| Random writers | 36 items, one of them large, on three or four devices. Keyed HTTP writes that are held up, resent unchanged or dated, and two users of `get`, `put` and `rm`, queued or not. Five faults a run, drawn from splits, kills, lost and put-back disks. Each acknowledged text must end on top, be displaced and flagged, or have been named | Two runs had 20 losses among 226 texts. The eight that were traced were all a user's first `put` (1702). After the fixes, eight runs had none among 849, with a first `rm` allowed to erase |
| A device's clock at 1970, or an hour off either way, after a lost disk | A program's edit, and then `put` and `rm`. The owner had got its items back by then | Nothing is erased |
| `seen` after a lost disk | With and without `now=ok`, a key, and deletion | 1700 |
| TAK, every day | Own and others' moves, drags, deletions and emergencies; clocks off by 3 and 30 s; reconnections; alone across a restart; feeds and tracks | As the manual says. No needless dispute with right clocks, but for feeds (1706) |
| TAK and the board after a lost or put-back disk | Another phone or user speaks before the merge | 1701, 1703 |
| `restore` | Into another incident and within one, with reused IDs, deleted records, steps back and edits | 1705, and two cases in 1706 |
| The upgrade | Boards, floors, TAK words with traces and disputes, an export and a full outbox of 8756eff2 | All read the same and drained in order, but for 1704 |
| The released command and plain HTTP against the new node | `put`, `get`, `rm`, `record`, `mark`, `board`, `restore`, large bodies, own keys | They work, but for the announced 428 and the conflict over a deletion |
| The page, in Chromium, on devices in one process | A held-up save, a cancellation from an outdated form, and queued edits across a restart | All hold |

Two of the random runs had their faults chosen, so as to have a put-back disk. TLS clients were not tried. After the fixes, 56 of the earlier fault scripts on writing, the picture, TAK and `restore` hold.

The findings are in [1700](bugs/1700-judged-now-erases-unseen.md), [1701](bugs/1701-lost-disk-hides-tak-word.md), [1702](bugs/1702-first-put-erases.md), [1703](bugs/1703-lost-disk-hides-victims.md), [1704](bugs/1704-upgrade-erases-queued-correction.md), [1705](bugs/1705-restore-drops-deleted-find.md) and [1706](bugs/1706-needless-flags-of-named-writes.md). They are of two kinds. A base that a client looks up by itself names what no person has seen. And "kept as a displaced version" is not "shown" where an application reads only the top.

`lab search --order` failed 2 of 400 new seeds, before these fixes too. Neither was a loss.

| Seed | Cause | Change |
| --- | --- | --- |
| 91700171 | A plain deletion passed a queued write with an old base, and took over its conflict | It makes none |
| 91700392 | `erased-unnamed` did not know that the kept version had been signed again, and then named by its new number | The rule spares a version whose forgotten predecessor has been saved a second time, and which may be the next. This eases it, for that case alone |

Then 1 of 1,200 seeds failed, with the known bug 1048.

**A second reading of that excuse,** by a model that had not written it. The seed's finding was false: a trace shows the owner signing that very version again, and the next write names the new number.
But the excuse was **too wide**. Any version of unknown body after the repeat would do, even one that an unanswered write had made, or that was itself erased unnamed. Now neither does. `TestAVersionThatIsSignedAgainMustStillBeNamed` has both, and the first excuse fails both. The same 400 seeds pass, and the planted bug is still caught.
One gap stays: if nobody reads the new version, the records cannot tell which of the kept versions was signed again.

**Wrong guess.** A restored record seemed likely to take the status of an earlier one with its ID. It keeps that boundary.

## Can one rule end what is left in TAK?

No. Each case has two senders with the same bytes and opposite needs.

| Case | Why it stays |
| --- | --- |
| A ninth differing word of unnamed scripts drops one | A feed must go on working in bounded room, and nothing tells it from nine scripts. Refusing the ninth loses the newest warning in place of an old one, and stops any feed whose text changes |
| A phone that is fast by just as much as its events are late | Only an echo of something that the server has just sent could show the delay, and a client sends none. Never letting it replace another's word would end every edit |
| An unnamed feed cannot end its own emergency | A second sensor with that uid, which reports "all clear" at each poll, sends the same. Taking `<creator>` for its name fails too, since an edit keeps that of the first writer |

A client that names the word which it edits would end the first two, and no known client does. A feed that puts a report ahead of each event, in the same write, has one marker and ends its own events. The manual now says what such a report needs.

## The tests that were told again

| Tests or checks | Verdict |
| --- | --- |
| Writes that gained a base or became plain overwrites; racing writes that now demand the conflict; the marks of 1133, 1214, 1215 and 1483 | As strict, or stricter. Those that became plain no longer try a key, which under the new rule would be a conflict |
| The two resent first tries that are now saved for a moment | Looser, as the ordered deletion of the wait for names demands. They now also demand that the writer is told of the conflict |
| `item/past_test.go` | Rightly deleted, but it was the only test that such a commit can be read. **Restored** with a commit that 8756eff2 has made |
| The black box's `needless-conflict`, `falsely-displaced` and `not-erased` | **Eased beyond the rule:** one unconfirmed write with an old base excused every later version of its item. It now excuses only those that it can have gone over |
| The black box's `conflict-unsettled` | **Eased beyond the rule:** the write that made the conflict also excused the one that should settle it. Now only that one's own base does. `TestEdgesOfAnOutdatedBase` has both |
| The checker's `wentUnnamed`, and `hasForgottenBase` in the search | By the rule. The second replaces an excuse of like size, and holds only for tiny tables. The new `erased-unnamed` demands the other direction, which the black box does not |
| TAK: waits of 5 s, right clocks, exact maps, the stories, and the deleted test of 1301 | By the rule, and each lost case is demanded as a dispute. The roaming story lets any program's word go once eight stand, so only `feeds_test.go` checks which |
| `TestAPutOverAClientsWordStaysTheSameVersionWhenItIsMadeUrgent` | It had lost its wait of a second, beyond which a type still changes. **Restored** |
| The board's, the page's and those of `restore` | As strict, or stricter |
