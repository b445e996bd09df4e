# Where the promises cannot hold to the letter

**Problem.** Fixes had added exceptions to [the promises](../docs/promises.md), one at a time. A model compared that page with the promises as they were first set down, sentence by sentence.

An exception stays only if there are two stories in which a device hears just the same, while the promises demand opposite answers. The device then gives the answer that loses nothing.

## Put back

The page had dropped six things that the product does:

- A read has its owner, number and age.
- Clients discard a late answer below their floor.
- A version known to be superseded is not sent.
- A device that starts alone tells readers to send a floor.
- A copy is retired only where the air cannot carry its update in time, and is refreshed afterwards.
- A backup is never evicted, and its owner releases it only as surplus.

## Kept by the product

**A starting device gets level before it answers.** With 200,000 items that takes 29 s, so it [gets level in the item that is read](flat-catalog.md#lookups). That keeps the promise only if the answer is a level device's.

| Part of the answer | Was it the same? |
| --- | --- |
| The version, or its deletion | Yes. It waits for the same neighbours, and for as long |
| "Unknown item" | Yes. That waits for the whole catalog |
| A displaced version or a conflict | Not on very lossy air: [bug 831](bugs/831-start-misses-a-conflict.md) |
| Follow-ups | Not if one had changed: [bug 891](bugs/891-joiner-has-outdated-follow-up.md) |

## What no device can know

| Promise | One story | The other | Answer, and why it is safe |
| --- | --- | --- | --- |
| A lone owner says "not saved", and such a write never appears | A keyed write with no date comes for the first time | A disk that has since been lost, or put back, saved that very request, and its holder is away | "Unconfirmed". The client repeats it either way, and a first try that says so gets "not saved" |
| No older version is served after a minute | The link beyond a relay has broken, so its holder is in another island | That link is good, but has lost every frame with the news | It serves. This one is a chance and not safe: the only sure answer is to refuse every read beside a lossy link |
| No older version is sent, and a version gets a second holder within a minute | The news that cannot cross is about this item | It is about another, and this is the last copy | It sends, and neither holder serves it |
| A superseded version is not sent, and a displaced one keeps two holders | The higher version in the news is an edit of this backup | A wiped owner wrote it without seeing this one | A device that hands over sends it, and the other only sets it aside |
| One number has one body | A wiped owner among strangers gets a repeat over a version | The same, but its lost disk saved another repeat over that version | It draws at random, and [ties are rare](order.md#the-step). The owner parts them when it meets both |

In the first row no news helps, since the holder may be in any other island. Nor does the disk, since an image that was put back looks whole.
The second row cannot be mended by more tellings: with any loss, all of them can be lost. [Bug 530](bugs/530-long-lossy-rows.md) has what made it rare.

| Row | Held to that answer by |
| --- | --- |
| 1 | `TestAnUndatedRepeatIsNotCalledNotSavedAmongDevicesThatKnowOnlyItsBase` |
| 2 | `TestNoOldCopyOutlastsAMinuteBehindALongRowThatLosesMostFrames` |
| 3 | `TestALastCopyThatIsRepairedInDoubtIsNeverServedAndGoesWithTheNews`, `TestADeviceInDoubtHandsOverNoOutdatedVersion` |
| 4 | `TestAHandoverCoversABackupThatOnlyNewsHasOutranked` |
| 5 | `TestTwoBodiesUnderOneNumberAreAFork` |
