# 1010. An edit was called saved on a damaged chunk

**Fixed.** **Found** by a model testing large bodies from outside. Four bytes of a plan went bad on its backup's card, the owner saved an edit of the plan's end and died, and the backup could not read the edit.

**Cause.** The keeper took a chunk that it had pinned already without reading it. Nine places each had their own test of whether a large version is here, and most only counted files.

**Fix.** `chunks.Ledger.State` says absent, partial, present or verified. The store notes when each body was last written or read whole, and its disk thread reads chunks back four at a time.

| Who asks | Needs every chunk to have been sound since |
| --- | --- |
| a keeper, before it says "stored" | the list came |
| a [handover](1012-handover-trusts-rotten-chunk.md) | the handover began |
| the owner before it signs, a read, [`ready`](1013-ready-counts-rotten-chunk.md) | the start or the last remount |
| an audit, before it releases a backup | 2.5 minutes ago |

Every chunk is also read back after a start. An audit no longer claims a current version that lacks a chunk, which its owner counted as a third holder.

**Not chosen, on paper.** An audit that withholds its answer until all is verified: 30 s of silence after a restart start repairs, so a slow card would cause a storm. It answers for what is present, starts the reading, and tells its partner of any damage.

**Cost.** A keeper reads the chunks that an edit keeps, and looks at the result every 160 ms. A start reads all chunks once, and an audit those that are shared. Each body takes 8 more bytes of memory.

**Tests.** `TestAnEditIsNotSavedOnARottenChunk`, `TestAnAuditFindsARottenChunk` and `TestAChunkThatRottedWhileItsHolderWasOffIsRepairedWithinAMinute` failed before, and pass on 20 seeds.
