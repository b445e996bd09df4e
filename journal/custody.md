# Writes and backups

## Problem

"Not saved" must mean that a write never appears, on a channel where any message may be lost or played back. Backups
must be repaired after a lost disk but not after a split. And an owner may come back with an old disk and a wrong clock.

## Design

**Ask before signing.** If the owner signed first, every write into silence would be "unconfirmed". So a neighbour
reserves room first, which costs one round trip. Each side echoes a random number that the other drew, so no message
needs a sequence number on disk. Repairs and handovers use the same exchange at a lower priority.

**One durable fact drives repair:** a pinned body whose partner is nobody. A verdict of "lacking", a new disk and 30
minutes of silence all only set that. Another device's word that it has the body may be a replay, so it is never believed: it makes
that device the first to be asked, and the exchange then ends without a transfer.

**Descent, not order, releases a backup.** A higher version may have been written by an owner that never saw the lower
one. Commits therefore name the last version of each earlier run that they descend from. A reissue was first meant to
descend from both bodies. It now descends only from its own, so that the other is kept and reported whichever way the
clock was wrong.

A durable note of when each own item was saved was written and then dropped: the store's age of the body says the same.

## What the seeded search found

The scripted tests of this package, with ideal news and transfers, all passed at once. The whole node then failed 48 of
the first 500 seeds, mostly through false alarms of the checker (see [checker.md](checker.md)). These were real:

| Failure | Cause | Change |
| --- | --- | --- |
| "saved", but the owner could not serve it | its disk failed as the body changed from pending to pinned | the write stays unconfirmed until that succeeds |
| ages up to 40 s short | a write stored twice counted from each storing | ages count from the signing |
| a read refused for good | an outdated backup left no room for its successor, and was released only by storing it | it is released on sight of the commit |
| a repaired backup dropped again | the report of its damage was acted on after the repair | it is checked first |
| never level after a start, in two ways | the neighbour with the most news left | the target lapses after 5 s |
| an age reset to zero | the log and the format file were both damaged | file names count from 1970 |
| a damaged backup came back after a crash | setting it aside was not synced | it is |
| ages short by the delay of a replay | frames played back at their own pace look live to a device that has not heard them | a sender's first fresh news waits for a challenge |
| news kept out for over a minute | a replay of an earlier session kept cancelling that proof | a proven stream takes its place back |
| reads starved on a quiet district | devices fetched, every second, items that they could not or would not store | they no longer wish for them |
| a read waited out its deadline | its body was stored, and evicted by the next arrival in the same tick | waiting reads are answered as it is stored |
| the 60 s bound broken on a link with 20% loss | a lost challenge was not repeated, and the comparison backed off | it is repeated |
| one holder at the end of a chain | word of the wiped backup waited 45 s a hop, or was never passed on because another neighbour had told part of the crew | a new disk goes first, and such a telling counts for half |
| a repeat "saved" while the owner lacked the body | its pending file was lost, and the news was taken for proof | it stays unconfirmed until the body is back |
| reads refused without asking | ten seconds of lost beacons counted as being alone | 18 s |

The last five took whole runs of 100,000 seeds to find. All but the sync have a story or a unit test. Five such runs
were completed as the node changed, with 9, 3, 1, 1 and 1 failing seeds. The third's was a false alarm. In the
fourth, a relay waited for a neighbour's pull that was itself waiting for the relay; relays no longer defer. The
fifth's is open (see below).

The first cure for replays refused news from unproven neighbours only until a device was level. One seed in 20,000
got a replay past it, and another through a paused device. The challenge replaced it. On `small` it took beacons and
news together from 1.78% to 1.92% of the airtime used, and miss went from 10.6% to 10.5%.

## A change to the search itself

The search's budgets were meant always to leave room for every backup, and did not: partial transfers take up to half
of a small budget, and displaced bodies stay for good. Five of 20,000 seeds ended with one holder, the two that were
looked into because the only other device was full. The promise assumes room, so such seeds were counted and spared
the calm's demands (2 of 6,000), and the smallest budgets were made smaller. Signed versions also got a larger share of
the budget than new writes.

That was too lenient. It took a node's own refusals for proof, and dropped all four demands for every item. The checker
now works out the room from the records, and excuses only the missing second holder of a version that fits nowhere.

## Repair under load

A black-box run on real processes lost data: repairs had the same standing as fetching, and in a busy crowd none was
made in 68 s. They now outrank fetching. Devices were then wiped under the full load of `small`, and timed until they
had their items back and no device knew of a version with one holder. With four crews on a square of 105 m:

| Lost | Half the air, 3 at once | Three quarters, 4 at once, smallest first |
| --- | --- | --- |
| 23 items, 1.7 MB | 14 s | 16 s |
| 65 items, 3.6 MB | 30 s | 24 s |
| 72 items, 3.7 MB | 26 s | 26 s |
| three devices, 152 items, 8.6 MB | 60 s | 54 s |

The channel is the limit, so the pacing matters little. The order does: 10 s after the loss of 65 items, 19 had one
holder, where 45 had before. With the crews moving, a device with 214 items still took 83 s. [repairs.md](repairs.md) goes on from there.

## Left open

- Only a person clears a displaced body. An owner that often writes without its earlier versions fills its neighbours' budgets.
- A backup whose partner was a surplus one that the owner has released makes another, until it meets the owner itself.
- In the last run, one seed broke no promise but missed a final read: 114 KB over four hops, under `ungrouped --plain`,
  with budgets that hold one such partial transfer. Other fetches kept the air busy, and the read ended `channel-busy`.

## Room for the last backup

Once the search's excuse for crowded runs was tightened, two of 10,000 seeds left a version on one device while another had room: half of a
small budget was set aside for partial transfers. A backup may now take that room as a last resort. The price is that a device full of backups
cannot receive a large item for a read. Three of 100,000 seeds (24698, 29395 and 37616) ended with such a read unanswered.

In all three, backups and the item that was read added up to more than the budget: the backups that the device started with, one taken as a
last resort, and an outdated one beside its successor. No rule for admission could mend the first or the third, so backups must be able to move.

| Option | Verdict |
| --- | --- |
| Always keep room for one transfer | brings back the versions on one device |
| The holder passes a backup on by itself | not built: the owner would not know the new holder, and so would not notice its loss |
| The holder asks the owner to move one, and is released as surplus | chosen. It needs the owner in the island |

A signed version now also goes at once to a device that it does not crowd, and a device does not pull again what has not fitted. In a story,
a read that could not fit had cost 4.4 MB of air in 30 s. An owner prefers a backup outside its group, and so moved a crowded outsider's
straight back, until it was made to remember who is crowded.

## Holes that the stricter checker showed

Once only pinned bodies counted as holders, 5 of 40,000 seeds left a version on one device.

| Seeds | Cause | Now |
| --- | --- | --- |
| 209629, 221233 | An audit began before a write, and was answered by the partner's next disk. That disk then counted as checked | such an audit starts again |
| 223283 | An owner's disk refused its own deletion as it came back. Only items with a body were tried again | it is tried every 10 s |
| 232018 | A spare released a backup. The original came back two hops from it, and word of that device kept it believed | after a start, passed-on word counts only once the two have compared |
| 238313 | An owner restarted just after word of its backup's wipe had gone round, and heard none for 97 s | word of a lost disk goes round more often |

## With only pinned holders counted

Once the checker stopped taking copies for holders, 100,000 seeds on 9aa30d4 gave 8 failures. Seven left a version
with one pinned holder: five after a rollback, mostly with restarts seconds apart, one after damaged files and one after a twin.
In the eighth, 53691, a device learned of a newer version only when its twin was switched off.

**A count of starts is too weak a witness.** It shows a rollback only to a device that heard the forgotten count, and only until restarts
have carried the count past it. Damage that takes the log too leaves no witness at all. Only the two holders can tell, by comparing, and
at the ends of a chain they never meet.

| Option | Verdict |
| --- | --- |
| Take every restart of a distant partner for a loss | not built: megabytes for each flat battery |
| Flood the audit | not built: a frame from every device for each restart |
| Pass the audit along the neighbours who had the freshest word of the partner | chosen. Word ages at each hop, so those lie on the way, and no routes need be kept |

It runs only while a body is in doubt. It also ended a waste that nobody had noticed: a distant partner that had merely restarted was given up after 30 minutes.
Under the outside check's load, relays take about 0.7 s of 360 s of airtime.

These came out of the same work. Each has a story in `distant_test.go`, and all nine there fail on 800e303.

| Failure | Cause | Now |
| --- | --- | --- |
| word of a wipe came too late | relays that had not known the old disk passed it on every 45 s, and one beacon was lost | every 12 s |
| the second of two twins got no news | a neighbour took it for a recording for 20 s at a time, and the first always answered the challenge sooner | a proof counts even in a frame that is taken for stale |
| a twin kept an outdated copy (53691) | with nobody else about, each ignored the other | twins exchange news |
| one write became two versions | a twin's save overtook it, and it was signed again above that | it stays unconfirmed |
| a forgotten save ended on top | its only holder's clock was set back while it was off, so it seemed the younger | an age does not uphold a number that is ahead of the owner's clock |

## What more seeds leave

On 745ac67 the first 100,000 seeds passed. That proved little: the next 300,000 had six failures. Another 600,000 plays on later builds showed the rest. On 0998bf3, seeds 1 to 100,000 pass, and three of the
100,000 from 500,001 fail. That was about two in 100,000, against our aim of one in 300,000. Of the six that then stayed open, 156230 took [longest](#a-witness-to-the-order-of-two-saves). The cures for the other five have been through seeds 1 to 4,000 only, so the rate is not measured again.

| Seeds | Cause | Now |
| --- | --- | --- |
| 185727, and 54723 on a later build | A power cut took a device's only copy, so it started with nothing to report. The lab took its next report, a deletion a minute or more later, for its starting list | a device always reports at its start |
| 115668, on a later build | A blind write under a slow clock was stored and read, then overtaken by a forgotten version and signed again. Its client was told "saved" with the second number only | it is told "unconfirmed", and a repeat settles it |
| 478211, on a later build | Our first cure for 185727 reported "nothing held" before the first step, which pinned a body that a power loss had left set aside | it reports after that step |
| 2431, on a later build | A read's relay was 135 m away and its link faded. Only a holder was ever given up for ignoring pulls, so the read asked that relay for 10 s | a relay is too, if a read waits on an idle channel |
| 370884 | Taken at first for an owner lost for good. In fact it refused to start: its format file and the spare were gone, and damage to the key and certificate of its only body read as "another incident" | a commit with most of the device's own key is damaged, not foreign. A sole body of another owner's can still mislead it |
| 549739, and by the look of it 145837 on an earlier build | The backup was rolled back, and 6 s later the owner was lost for good with the write unconfirmed. The checker saw only the first loss | it [infers the second](checker.md#three-false-alarms-in-600000-seeds) |
| 156230 | A wiped owner wrote with a clock a day slow. The clock jumped three days ahead, and the power failed at the next disk operation, before the jump was written down. Its save then seemed older than the one that it had forgotten | its backup [vouches for it](#a-witness-to-the-order-of-two-saves) |
| 151669 | Two devices were left, and one's 9 KB budget was full of backups. The last item fitted neither as a backup nor for a read. The checker, which counted the least that a seal can take, thought that it did | it uses the files' sizes, and excuses both |
| 354358 | Under `dafn`, with 20% loss, 169 KB did not cross a chain of 270 m in 20 s | passes on 0998bf3, perhaps by the cure for 2431; not traced |
| 511939 | Four surplus backups left a device 65 bytes short of the room for a 5 KB read. Their owner was two hops away, and both the plea for room and the release needed direct reach | the plea is relayed, and the owner then releases from a distance |
| 547536 | An owner released a surplus backup 2 s after the other backup's wipe, of which it could not know, and was wiped in that same millisecond. The checker counted the released one as still bound | it reports that as an excused second loss |

A backup could make a third copy whenever an owner falls silent just after a write. We did not build it: the version is on two disks, and out of reach is not lost.

For 511939 the owner could have released every distant surplus backup. That would change ordinary runs, where such a backup serves another place, so it does so only for a device
that has asked for room. A full device whose backups fit nowhere keeps asking, now over several hops too.

For 156230 we looked for evidence on the owner's own disk, and there is none: an original that returns after a spare has written blind sees the same
numbers and ages, and must yield. Only a backup that ran throughout knows the true age. It could say so in its audit, but by then the owner has put the other body on top.

## A repeat during a repair

On a seed that it had not used before (11), the outside check saw two repeats become second versions, half a minute after their owner's disk was lost. No record was kept, but
a story gave the same: the owner's 3 s to fetch its last version passed in a hush, whose price no fetch could pay, and a large version also ranked below the
repairs. Such a fetch now ignores the price, and goes just ahead of its holder's repairs, since it is one of them. The story needs both changes.

Seed 11 failed again, now and then: 139 KB did not come back in 3 s. We meant to have a holder send the signed head on request. That was not built. The owner may neither answer "saved" nor
descend from a body that it has not seen, so all that it can use is the keys, and the audit already named those for superseded bodies. The first audit of each run now names them for all.
A routine audit that a new disk happened to answer then passed for that first one, and is started again.

## A slow refusal

The 3.6 s were 3 s of waiting for a lost version, which a lone owner cannot get, and 0.6 s of calling out. A story gave 3.5 s. Writes queued behind others, or beyond the 16 that are placed
at once, were late too. One rule replaced the cases: an unsigned write is refused once its owner has been alone for 480 ms of it.

## A witness to the order of two saves

No rule can be free of wall clocks. If every holder of both versions has been off, an owner with a slow clock looks just like an original whose spare wrote blind, and
one must win and the other yield. A count of starts or a disk's identity does not help: an original and its spare take turns in any order. So we looked for the best witness.

A throwaway search played only this fault: a blind write, mostly under a wrong clock, then up to four restarts, half of them with a changed clock. Each figure is the number of 3,000 seeds
that ended with the earlier save on top. In the second column a spare wrote and never met the earlier version, which the checker excuses.

| Who says that the lower version is the later | Owner | Spare |
| --- | --- | --- |
| only the owner's own ages | 99 | 1,301 |
| also a backup that has run throughout | 31 | 1,306 |
| also any backup | 12 | 1,359 |
| also a backup whose clock has not been found set back | 16 | 1,314 |
| the same, and the backup seeks the owner out. Chosen | 6 | 1,317 |

In each of the six, a holder's clock was set back while it was off, besides the owner's wrong clock. At first the owner asked the backup as it yielded. That failed because the jump of its
clock had made it give the backup up for lost.

A witness could also make an owner fetch a body that it never had, which would mend most of the second column. We did not build it. After an ordinary blind write, one clock put forward
would then put the forgotten version on top.

## Denser faults

Fresh seeds now fail seldom: 100,000 from 700,001 passed before any of the above, and four of the 199,000 played from 800,001, 900,001 and 1,000,001 failed after it. A throwaway variant with 15 to 60 faults a seed, mostly of disks and clocks, and
few small items failed 12 of 115,000.

| Seed | Cause | Now |
| --- | --- | --- |
| 819187 | A twin released the backup that the original, only away, counted on | a released backup asks any other disk of its owner to compare |
| dense | A sole damaged backup made a folder without log and format file look foreign | it takes two such bodies |
| dense | A backup was older than the eight runs that a commit names, so it counted as displaced, and a deletion left it | the owner notes the runs that drop out, and releases it |
| dense, twice | An owner left news of its deletion to a pending write, which was dropped. With no body, nothing reminded it | it looks again every 10 s |
| dense, twice | Power failed as a backup was being displaced, and the disk was too full to pin it again | the store undoes that as it opens |
| dense | A clock jumped while the disk failed for a moment, and the store waited 10 s to try again. The witness had lost its disk | it tries every second |
| by reading | A write that had to be signed again was dropped if its owner was alone, or all neighbours were full | it keeps trying |

The rest were the lab's. A report at 0 ms now comes before a fault at 0 ms, as at any other time, and such a start is recorded:

| Seeds | Finding | Cause |
| --- | --- | --- |
| 910616, 961128, 1043916 | `false-copy` | A spare takes another's name at 0 ms. Its old disk's report has the same time, and was taken for the new disk's |
| dense, five times | `wrong-age` | A start under a wrong clock loses power after it has written that clock down. The simulator did not record such a start, so the checker saw no clock that changed while off |

## "Not saved" to the repeat of a saved write

The outside check excused it, and a reader of its records objected: a wiped owner that was still catching up answered "not saved" to a repeat, while the write
was being served everywhere. We had it answer "unconfirmed", signing nothing, if it started empty and was not level, or lacked the item's highest version.

**That was worse, and is reverted.** Nothing remembered the key, so the owner saved a later write and then the repeat above it: five times in the check's overload plan, and never in
100,000 seeds of the search. A sound form would note such keys on disk when a later write to the item is signed, as it does with those that backups tell. That is not built: [a date on the repeat](#undoing-and-dating-repeats) does it without a note.

The same record had a body that waited 45 s behind its own unconfirmed write. Neighbours had copies, so it did not count towards the device's time to spare, yet
none could be pinned while the write was pending. It counts now. We did not reproduce that run, so this may not be its whole cause.

## Undoing and dating repeats

An owner that has forgotten a key cannot tell its repeat from a new write. So either the client must say so, or the owner must put things right when it learns.
Both are built. Each case has a story in `undo_test.go`. Ten of the first thirteen failed before, and the other three guard against undoing too much.

A throwaway search gave one owner a wipe or a rollback, mostly into an island that had missed its last writes. It added 2 to 9 writes of one item within 14 s of the loss,
two thirds of them repeated 2 to 40 s later. A third of the losses had a slow clock, and a fifth a later restart. The second plan had up to three losses, and the search's own faults too.
Each figure is from 5,000 seeds, and no seed broke a rule of the checker.

| | Earlier write on top, one loss | Several losses | "Not saved" to a saved write, one loss | Several |
| --- | --- | --- | --- | --- |
| before | 1,447 | 954 | 144 | 178 |
| undoing alone | 718 | 627 | 144 | 178 |
| and every repeat dated | 9 | 114 | 0 | 0 |

Of the 114, the five that we read had more than one lost disk. Undoing made two seeds worse (2354 and 4682) and 731 better. In both, a repeat
too old for the forgotten commit to name passed for a new edit, and was put above the repeat of the last write. Nothing that the owner has tells those apart.

| Option | Verdict |
| --- | --- |
| The owner fetches the forgotten version | impossible: by then it is superseded, and no device sends such a version |
| It signs the new commit, and the backup completes and announces it | not built: the version would be known while on one disk |
| It signs an envelope, a commit of the same digest that is never saved, and the backup stages the bytes under that | chosen. Transfers are unchanged. It needs direct reach |
| Act on the audit's claim | no: a claim is unsigned, and any device could then undo any write. The backup follows it with the commit |
| Match repeats by key | no: another body under a reused key was saved, and must not be undone. Earlier writes are now named by key and body |
| Put the forgotten version on top whenever it is newer than the repeat | no: an edit made since the loss may lie between. Unless the owner is sure, it changes nothing |
| Keep replaced bodies on disk | not built. A snapshot with an edit and the original above it looks just like a blind edit with a repeat above it. Only ages across time switched off could tell, and a deletion would have more to erase |
| Keep this run's edits in memory | chosen. A twin's repeat can still look like the original, so the forgotten version must also be older than the edit |
| Name 15 writes in a commit | not taken. It cut the undated cases from 155 to 60 in 1,000 seeds, but adds up to 44 bytes to every version and delta, and older builds would call such a body damaged |
| Wait longer for a missing version before any write | not built: it only moves the limit, and slows every write in an island that lacks the version |

An owner's outbox is a client too: a rollback brings back queued writes that were saved since. Dating those by their queueing alone would have made each
supersede the next. So only a version that the disk lacked at its start counts as newer than a queued write.

Two holes showed on the way. A repeat that a forgotten version overtook could be signed again above it, as its descendant, and so release the newer edit for good.
And a backup that had given up a rolled-back owner no longer compared with it from a distance.

The lab's checker had let any repeat end on top, even on an intact disk, since it dated a write by its last request. It now counts from the first "saved".

## A surplus that was none

Three times in the outside check's overload plan, an owner released a third backup 14 to 18 s after its second had been wiped. It had had word of that one within two minutes, which counted as
confirmed. Nothing was lost, and no window can be closed altogether, since a disk may go just after any word. It is 10 s now. A surplus costs only room, so the two minutes stay for a device that asks for some.

With that rule, seeds 1 to 50,000 of the search pass. The outside check, which dates no repeat, passes too. These are its excused cases before and after, from one run each:

| Plan | `latest-not-on-top` | `order` | `saved-twice` | `refused-appeared` |
| --- | --- | --- | --- | --- |
| `-seed 11` | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `-seed 12` | 0, 0 | 0, 0 | 1, 1 | 0, 0 |
| `-crews 8 -seed 6` | 0, 0 | 1, 0 | 1, 1 | 1, 2 |
| `-seed 12`, in a throwaway copy that repeats every write 10 to 35 s later | 5, 0 | 0, 0 | 3, 3 | 0, 0 |

The last two columns cannot fall while repeats are undated.

## An undo that nobody began

The outside check's new rules for repeats failed on its seed 12. With a slow clock the repeat had the lower number, so at the meeting its owner wrote it again on top. The news of that would have
had the backup compare, and so begin the undo. But the backup read the item, the body came in the same step as the news, and by the time custody looked there was nothing left to reconcile. A backup now
asks for a comparison as it sets a body aside, if the new commit repeats a write that the old one names.

The owner could instead fetch the higher version before it writes anything again, and so never put the repeat on top. That would delay every save that a wrong clock has misordered. It is not built.
