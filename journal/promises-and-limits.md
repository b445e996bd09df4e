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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Losing data

- **A crew that is lost takes with it what no other crew has.** A new version reaches one at the next meeting. Older ones go only after two minutes of spare air, so on busy air they can stay at home. A client that has seen a lost version keeps it as its floor, and may be refused the item until its next new write.
- **Batteries that die unwarned can lose items**, if a whole shift's go within minutes. Give each node its battery.
- **A device whose data folder is in memory takes no backups.** On tmpfs, a RAM disk or an overlay over either, it reads, relays and writes, and `cairn status` names the risk. Its own writes are saved only once two other devices have them, and are unconfirmed beside one. They can be read even so, but a holder that has not taken one keeps the version before. A queued one leaves the outbox once one has it. A RAM disk under an overlay in a container goes unnoticed. For tests, `CAIRN_TRUST_MEMORY=1` has a node count memory as a disk, as the lab's do.
- **`get --out` writes in place** if no new file could stand for the old, as with a second hard link or another user's file. An error still leaves the old content, but a power cut in that moment can leave a file that starts with "NOT WHOLE".

### Slow or refused reads

- **Repairs of a lost disk come first.** While they need over 20 s of air, or have under 30 s left, copies get half a second in every 32 s, so most reads of what a device lacks miss. Beside all but the shortest, most writes of over 20 KB are refused as `channel-busy`: use `put --queue`.
- **A far read gets a third of the channel at most.** On busy air, let it wait over 6 s, or each hop receives the whole version before passing it on.
- **After a merge, about 9 MB of outdated copies are updated in the first minute**, and 11 MB in each that follows, if the air is otherwise idle. The rest are withdrawn in time, and miss until then. On busy air they compete with reads, so a large one that is seldom read can wait for minutes, until its wait has made it worth the air. Read or `keep` first what you need first.
- **A device in doubt refuses more than the outdated items:** all of their owners' items. With over 48 such owners, each stands for a 32nd of all. In a jam, or while a link first compares catalogs, all may be refused. On busy air a neighbour that has left with news looks like one that others drown out for up to 42 s.

### Outdated answers and wrong ages

- **A device knows that it lacks news only once a frame has crossed.** Until then a holder in range cannot be told from an absent one. With hidden senders at both ends of the only link, that can take 20 s or more after crews meet. A radio that hears others, but nobody in an island that hears it, keeps all of that island in doubt of the owners that it may have news of.
- **An image of a whole card that is put back looks like a restart**, to its device and to all who missed the run that it has forgotten. So a check of a version from before its owner's last start is marked as a lower bound. A device in doubt still serves on such a check. Put back a folder's files, which is noticed, and no image.
- **Only its owner can tell false news of an item.** It cannot if a revoked key or a release up to d3c70b5 may have written above its version, since those have no hallmark: write the item again. If false news hides an edit from an owner whose old disk was put back, the older text is on top until it meets a holder. That is flagged as a conflict if the old disk's backup is unheard.
- **A browser keeps each address's floors apart**, and lets no page read another's. An item's link carries its floor to another device's page. Opened afresh, that page may show an older version, with the time since its check. Keep to one address.
- **Ages can stay wrong.** If no device in reach ran throughout, they rest on wall clocks, and one that runs ahead goes unnoticed. They keep their mark beside neighbours that have measured only younger versions.
- **A write with your own key, a condition or base, and no date** may repeat a try that never arrived, so its age is a lower bound. Send `Cairn-Repeat-After-Ms`.

### Items and the catalog

| What | Limit | Beyond it |
| --- | --- | --- |
| Body; urgent body; preview | 16 MiB; 10,240; 8,000 bytes | refused |
| A layer; an unpacked archive; GeoJSON or an archive in that | 250,000 positions; 16 MB, three deep; 2 MB | it gets no place |
| Name, type, idempotency key, device name | 255, 127 (without `; about=VERSION`), 255, 63 bytes | refused |
| An order | 250 KB: about 26 bytes an owner, 10 more for each prefix, and 16 for each spared item | refused |
| Items; those with deleted and retired names and chunks; owners | 500,000; 4,000,000; 65,535. Each revoked key adds 100,000 items and owners | new ones are refused. What others have saved is listed for 50,000 items more |
| A crew | 64 devices, with 1,200 bytes of names | 400 |
| Keeps; the crew's | 64; 16, or all that members gave while apart | 507 |
| Forecasts | 16, of up to 24 hours | the one that ends soonest goes |
| Idempotency keys | 16,384, and those of waiting writes and of each item's last version | the oldest goes, and its repeat is judged by its base and date |
| Displaced versions that readers are told of | each item's highest, and 8,192 more | only their holders list the rest |
| Proofs of descent, one for each 8 runs that edit an item | 4,096; an export has those of its device | an old backup that turns up counts as displaced, unless it meets its owner within 16,384 keys |

### The network

Every table is bounded by a constant beside it, and a full one costs only time or air. These set the scale:

| What | Limit | Beyond it |
| --- | --- | --- |
| Devices heard of | 8,192 | the stalest is forgotten |
| Items in an inventory | about 128,000 | neighbours ask blindly |
| Links; good ones; inventories | 1,024; 128; 96 | further neighbours are used less, or not at all |
| Group | 64 members | a second forms |
| A frame's delay | 1 s; 8 s from a sender known to be live | it counts as a replay |
