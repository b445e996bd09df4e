# Large bodies

A body over 262,144 bytes, up to 16 MiB, is a signed list of chunks. Smaller bodies are untouched.

## Options

| | Idea | Verdict |
|---|---|---|
| A | Each chunk is an ordinary item, announced and held like any other | No. A 3 MB photo is about 32 catalog entries on every device, and as many tombstones for ever; 2,000 photos would be a third of a catalog of 200,000. Each chunk would choose its own second holder, so one photo would depend on many devices. A wiped owner could not tell which chunks are still needed. |
| B | The version's body is the list. A chunk is a sealed body under a name that only the devices that hold it know. Custody is of the version. | **Chosen.** Store, transfer, wants, relays and cache carry chunks as they carry bodies. News carries one entry for each item, as before. |
| C | Fixed chunks, numbered from the size | No. One inserted byte changes every later chunk. |
| D | One body of 16 MiB with larger transfers | No. Memory grows with the body, a relay must have all before it passes on any, and a range costs the whole. |

## How B keeps the promises

- **The list** (`item.List`) has 19 bytes for each chunk: its size and half of its SHA-256. A commit whose size is over 262,144 signs a list; no flag is needed. An older build refuses such a commit as too large.
- **A chunk** is an ordinary `item.Sealed` of version 1 whose name begins with a zero byte and spells the item's key, the size and the hash. Its signature lets a relay check it without the list. Chunks are shared between versions of one item, never between items, so that a deletion can erase them without counting.
- **Cutting** is `restic/chunker`: 32 to 256 KB, about 96 KB on average. It takes `io.ErrUnexpectedEOF` for a clean end, which would have saved a cut-off upload; `internal/cut` wraps the error.
- **Saved.** A keeper takes the list only once it has synced every chunk, so its ordinary receipt means what it always meant. Repair and handover offer the version in the same way. A holder that loses a chunk stops counting as one.
- **No orphans.** Nothing counts references on disk. `chunks.Ledger` derives each chunk's standing from the lists that the device has (held, staged, displaced, queued) and from claims in memory. Another's chunk that no list names lingers for ten minutes, for a transfer to resume; an own one goes at once, as do those of a deleted item. A list that cannot be read protects its item's chunks.
- **The catalog.** Chunk entries are local: never in news, sums, inventories, listings or counts. A device pays one entry for each chunk that it holds, about 11 for each MB, so some 5,500 for a budget of 500 MB, whatever the catalog's size. Spent entries leave with the next rewrite of the log.
- **Fair air.** Chunks travel in the grade of precautions: behind news, urgent notes, small writes and repairs, and sharing with reads.

## Wrong guesses

- Chunks first went in the grade of writes. One large write then raised the price of air, and neighbours' small reads were refused.
- A new list first replaced the old one on a reader at once. That left the reader with no whole version while the chunks came.
- A chunk was first worth a read of its own to the cache, so one read of a photo outweighed 32 notes. It is now worth its share.

## Previews

A preview is up to 8,000 bytes at the end of the signed list. So it arrives first, belongs to exactly one version, and needs no entry.
A second item would show in listings and could outlive its photo. The client makes it: decoding 12 megapixels would cost the device more memory than all else.
It is no part of a write's identity, so a repeat may leave it out.

## Found after landing

| Bug | What | Mended by |
|---|---|---|
| 651 | A small read whose want was lost during a large read was refused | It repeats a want that would break into the chunks |
| 652 | An owner that lost the receipt of a large write began to repair it | It asks the keeper again |
| 681 | A keeper took a write that fitted its budget but not its card, filled that, and then refused notes | It refuses on the size at once |
| 682 | Each write's look at the earlier version held that one's chunks for a minute, also on a full card | They give way first |
| 683 | Chunks of a deleted version lingered for ten minutes once its name was used again | The ledger notes which version last named each |

A keeper that did not wait for its chunks' sync passed every story, since the list's own sync covers chunks that have just come. It does not cover those that a slow card pins from copies a few at a time.
`TestAKeeperSyncsTheChunksThatItHadAsCopiesBeforeTheWriteIsSaved` fails with that planted fault.

All 55 outside samples were saved by command and by the API on real processes, while the keeper was killed and then walked away for 8 s. With the owner killed and the keeper restarted, a third device that had been away read all 110 back unchanged.
`TestEverySampleComesOutOfThePageAsItWentIn` does so by the page, with an owner that is stopped, not killed.

## Open

- Seven hops take 4.4 to 5.6 times the airtime (six seeds). Asking for 6, 8 or 12 chunks at once in place of 4 changed nothing.
- The ledger passes over all of a device's chunks once a second. That was not measured for a base that holds gigabytes.
- The lab's scenarios and the black-box test have no large bodies. The stories and one field test do.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Using them

| To | Do |
| --- | --- |
| wait long enough | Give no `wait`. A write then waits 5 s and twice its airtime, and a read for as long as chunks keep coming: from another site, one a minute is enough. On busy air give a read minutes, or keep repeating it: its worth grows while it gets nothing. |
| go on after a wait has ended | Repeat the request. A 503 or 504 with `Cairn-Moving: true` says that the body is still under way. Chunks that have come stay for ten minutes or more, while there is room. |
| see progress | `GET /v1/transfers` |
| read a part | Send one `Range`, which fetches only its chunks. With `If-Range`, any other version comes whole. So does a small one, or one whose number another body may share, also with a version in `If-Match`. To get the range even then, give `If-Range` the `Cairn-Body-Tag` of an earlier answer. |
| show a photo at once | `?preview=ok` gives a large body's preview, or 204 if it has none. A smaller body comes as it is. |
| give a preview | Send `Cairn-Preview`: a JPEG of up to 8,000 bytes, in base64. `put` makes one for a JPEG or PNG. |

An answer is never a blend of two versions. If a chunk is lost while it is being sent, it ends short of its `Content-Length`.

A reader needs room in its copy budget for all that one request asks for. Reads that have ended give way.
A holder keeps the old version until the new one is whole. So a backup needs room for the chunks that an edit changes, or the write is not saved; a kept copy gives the old one up first if it must. A device saves up to eight large writes at once.
The chunks that it holds count towards its 4,000,000 entries, at about 11 for each MB.
Bodies are streamed, so memory hardly grows with their size. A map layer is the exception: it is read whole, to find its place or to draw it.

### How they work

- The version signs a **list** of its chunks, which ends with the preview. Chunks are cut by content, to about 96 KB, so an edit sends only those that it changes.
- A **chunk** is stored, wanted, relayed and cached like any body, and may come from any holder. Only devices that hold or want it have an entry for it, so it is in no news, listing or count.
- A backup takes the list only when it has synced every chunk, and read back those that it had already. Chunks are also read back after a start, in audits and for a handover; `ready` counts none before then. A holder that loses one no longer counts, and is repaired.
- An owner that has got back only the list has not seen the version, so a write over it leaves it displaced.
- A chunk stays while a list on that device names it, be that current, displaced or queued. Otherwise it is erased: at once on a deletion or a full card, a minute after the last read of a replaced version, and ten minutes after a transfer broke off.
- Chunks go behind news, urgent notes, small writes and repairs, and share the air with reads. A read that outranks them repeats its want as on idle air.
- An export has each list followed by its chunks, and unpacks to one file.
