# 536. Nothing is evicted for the log on a full card

**Open.** Found by a model testing on real processes. d3c70b5 has it too.

**Showed** as `catching-up` for 4 of 8 new items, and for all 8 at d3c70b5, after another program had filled a card that held 2 MB of copies and thirds.
Status said that the log could not be written.

**Cause.** A version is served only once its catalog entry is synced. Writes, backups and queued writes evict for their room, but the log does not.

**A wrong guess.** It first looked like a fault of thirds, since d3c70b5 passed a run with little news. With more news it failed too.

**Test.** None yet. To see it, fill the card of a device that holds copies, save 40 items with long names and a few notes out of its reach, bring it back and read the notes.
