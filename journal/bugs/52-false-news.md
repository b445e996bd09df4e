# 52. One false notice makes an item unreadable for 30 minutes

**Found.** A model reading the code.

**Showed.** In the simulator, the item is still unreadable a minute after the notice.

**Cause.** Notices are unsigned. An owner cannot tell a false one from news of a write that its disk has lost, so it waits before it signs its own version above.

**First fix.** The owner overruled such news after 30 s if it had saved the item since its start, and had had no sign of a twin. For any other item, a false notice and a true one whose holders are away gave it the same frames.

**Fix.** They no longer do. Each commit has a *hallmark*: 3 bytes of an HMAC of the item and the number, under the owner's key. Catalogs and notices carry it, and only the owner checks it, which needs no memory.
News with the hallmark is true, a twin's too, so the signs of a twin are gone. News without it is overruled after 30 s.

True news lacks it only for a version of an earlier release or of a revoked key. So the owner must also know that no such version can be later than the one that it holds. A commit says so if its write was first sent to this key and such a release, or follows one that was.
Failing that, news that claims to be younger than the owner's run is false too, unless there is a revoked key.

| Option | Against |
| --- | --- |
| 30 s whatever the signs | Built. A twin's real write was overruled, and the older text was read. |
| A shorter wait for every item, as a conflict | It puts old text above a real write whose holder is away. |
| Go by the notice's age alone | Built. It passes the marked test, and fails once the liar dates its notice before the start. |
| The code in a version's random bits | On paper. Few bits can be guessed, and many make a wiped owner use a number twice. |
| A signature in each notice | On paper. Every device could refuse false news, but a notice would have about 90 bytes. |

**Cost.** A notice and a log entry grow by 3 bytes, and a commit by up to 8. One run each, with no promise broken:

| `cairn lab sim` | Miss, % | News, % of the air | Converged in, s |
| --- | --- | --- | --- |
| `harbor --crews 8 --seconds 400 --seed 502` | 27.3 to 26.9 | 0.3 to 0.3 | 6 to 9 |
| `forks --crews 4 --seed 503` | 11.7 to 11.9 | 0.8 to 0.9 | 8 to 8 |

**What no device can know.**

- Away from the owner, false news is just like true news whose holders are away. Reads are refused.
- An owner holds a version of an earlier release, and hears of a higher one from before its start, with no hallmark. Either that is false, or its card is an image from before a real edit. It refuses reads, until the item is written again. So it does above a revoked key's version, and above a restored one or a repeat with no such parent.
- An image is put back, and false news covers that of the forgotten edit before the owner hears it, or the owner restarts in between. It has the same disk and frames as after a plain restart, so its older text is on top until it meets a holder.

**Test.** `TestFalseNewsIsAnsweredByAnOwnerThatHasRestarted` was marked. `TestAnOwnerKnowsFalseNewsWhateverItHasForgotten` fails by age alone, and `TestFalseNewsDoesNotPutAnOldTextAboveAForgottenEdit` if true news is not remembered.
`TestFalseNewsOfAnUnmarkedVersionIsOverruledOnlyIfItCannotBeTrue` has the safe answer.
