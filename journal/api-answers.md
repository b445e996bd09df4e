# Answers that the API got wrong

## Two spellings of one name

A folder from a Mac has decomposed accents, and a keyboard types composed ones. `get` missed the item, and `put` made a second one that looked the same.

| Option | Against |
| --- | --- |
| Normalise every write | Old folders hold both forms, under signed names. A program that stores both would lose one. |
| A second key for each item | Memory for every item, to serve a few. |
| **Sort the existing name index by NFC** | The first read of a non-ASCII name that is not in the catalog builds that index. |

ASCII names skip the look-up. A plain HTTP `PUT` stays exact, so nothing merges. Conditional writes, deletions and the `put` command mean an existing item, so they find it as a read does. The client's floor belongs to the stored name: under the typed one it could bar a later item of exactly that spelling.

## The age of a queued write

The outbox stamped writes by the wall clock. A board that starts in 1970 and then learns the time would have made a note 57 years old. It now stamps them with the store's device time, and uses the wall clock only for older files.

## Deleting a queued note

The deletion is written first, and the writes before it are then dropped; no try starts until that has worked, so a crash between the two publishes nothing. The deletion itself stays queued, even for a note that seems new: after a restart or a lost disk the outbox cannot know that no version exists. If it finds nothing to delete, it counts as done.

## One client locking out another

With 2,048 connections open, the listener made new ones wait, for up to five minutes. Limits for each client cannot work, since all come from loopback. The connection that has been idle longest is now closed instead. Reads beyond the 1,024 that may wait are answered from the device alone.

## Places from files

`bep/imagemeta` reads EXIF from JPEG, PNG, WebP, TIFF and HEIF. Picking tags by name was wrong: on the library's own sample photos it reported "no fix" for about 45 that have no position at all, because another table shares the GPS tags' numbers. GeoJSON uses `encoding/json`: only the positions matter, and `paulmach/orb` would bring MongoDB's BSON package into every node.

A place that cannot be used gives a warning, and the file is saved without it, since such a `put` worked before.
