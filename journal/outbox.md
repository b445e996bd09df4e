# What the outbox may say, drop and send first

Three faults showed on real nodes. A queued deletion that got 412 had already destroyed the waiting edit. A photo whose link was cut
half a second after saving was discarded as "Nobody else saw it", while it went on to be saved, and its correction then got 412.
An urgent note waited behind photos.

## Whether a write may have left

It was read from the outcome of the last try. That is empty during the first try, which is when a person discards, and after a restart.

| Option | Cost |
| --- | --- |
| Rename the file before each try | A lone device tries every 1.5 s, so every write would count as sent within seconds |
| Rename it when a try is signed | Custody offers the commit at once, so a crash can fall between the offer and the rename |
| Count every write from an earlier run as sent | Safe, but after any restart nobody could be told the truth about an unsent note |
| **Ask custody for the key's receipt** | None: the receipt is synced with the pending commit, before any offer. It also covers files of earlier releases |

Discard ends the try first and asks afterwards, so its answer is final. A client's dated repeat counts as sent, since another disk may have had it.
A disk that is rolled back to before the signing cannot know, and says "never left".

## The correction

A signed write cannot be called back: a neighbour may have it, and the owner goes on placing it. Refusing the discard would leave a wrong
photo with no way out, and deleting it unasked would also delete the version beneath an edit. So the outbox keeps the write's key, without its body.
A later write passes over that version if its condition held for what lay beneath, which the receipt also tells. Passing over it whatever lay beneath
was simpler, but let `If-None-Match: *` overwrite an item that had existed all along. A direct write that was left unconfirmed is not passed over: nobody took it back.

## Deleting a waiting edit

Checking the condition when the deletion is queued would not do: a device that is catching up does not know the version yet. Trying the writes in order would publish
the edit, and then refuse the deletion because of it. So a deletion that can be refused is tried ahead of the edits that it undoes, and drops them when it succeeds.
One without a condition drops them at once, as before. A deletion under a key that was already signed drops nothing: it is an old one's repeat, or gets 422.

## Urgent first

Reordering alone was not enough, since a try lasts up to 5 s. A new write that changes what is next now cuts the try short, which loses nothing.
The first version did so only if the new write itself was next. An urgent edit behind a plain one of the same item then still waited for a photo.

On two real nodes at 1 Mbit/s, behind five photos of 250 KB, the neighbour read the note this long after they met:

| Outbox | Seconds |
| --- | --- |
| in order | 11.7 |
| urgent items first | 2.6 |
| and the try cut short | 0.2 |

Beside a photo that is already on the air, a note is saved in 0.14 s. Small writes that are not urgent keep their order, on which programs may rely.
