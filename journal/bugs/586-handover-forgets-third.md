# 586. A handover forgot a third that gave way

**Found** by `TestAWriteGoesBeforeTheCopiesOfAWaitingHandoverWhichThenFails` on seed 6, after third holders were added. It failed on 36 of 80 seeds; the first five had passed by chance.

**Cause.** A handover notes the copies that it begins with, spares them, and counts one as left if a write takes its room all the same. A third was pinned then, so it was not noted. Once it gave way it was a copy that nobody had noted, and left the count without a word.

**Fix.** Thirds are noted as copies. Keeping them pinned during a handover would have refused writes for their sake. The story now passes on all 80 seeds.
