# 1134. A planted acknowledgement before the chunks' sync was not caught

This is one part of that bug. **Found** by a model reading [the planted faults](../wider-checks.md#planted-faults).

The fault was planted again, by taking `Synced` out of `stepGatherings`. `TestAKeeperSyncsTheChunksThatItHadAsCopiesBeforeTheWriteIsSaved` fails with it.

The search was not run on it again. By the code it cannot show there: the list's own sync covers every chunk that is queued ahead of it, and chunks are left for later only behind a backlog of about 2 MB. The search's bodies have at most 900 KB.
