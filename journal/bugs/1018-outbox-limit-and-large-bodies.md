# 1018. The outbox took 96 MB, though the manual said 32

**The manual was wrong; no code changed.** **Found** by a model testing large bodies from outside, which queued six bodies of 16 MB.

**Cause.** The limit bounds the memory that queued writes take. Of a large one only the list is in memory, and its chunks are in the store, where a full disk refuses them.

**Not chosen.** Counting the chunks would refuse a lone rescuer's eleventh photo of 3 MB on an empty card, which b5f928ba takes. limits.md now says what is bounded.
