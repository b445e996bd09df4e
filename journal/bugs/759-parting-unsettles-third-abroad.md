# 759. A third abroad copies its versions when their crew drives off

**Found** by `TestAnExportEndsAtAGroupWithNoRoom`, which failed on 3 of 30 seeds. Its first seed became one of them when pieces were cut evenly, but that change is not the cause.

**Showed** as up to 442 KB on the air, half a minute after a meeting had ended. None of it went to the full crew, as we first thought. A device that held that crew's versions as thirds pinned them on its own mate, and a later meeting released them.

**Cause.** A neighbour that seems within 80 m and then is not heard counts as silent. When a whole crew left so, its third abroad saw only one sound holder, and found another on idle air. The design says that such a third is not unsettled by its owner's silence, but only the audits and the review of partners kept to that.

**Fix.** To a third abroad, a holder of the other crew that is merely silent is sound. One that is missing, low or unheard for half an hour counts as before, and so does any silence after a disk has been lost nearby.

**Cost.** If a whole crew is destroyed right beside its third abroad, that waits half an hour to find a second holder, as it does when the crew is further off. It was not priced on whole runs.

**Test.** `TestACrewThatDrivesOffUnsettlesNoThirdAbroad` in the stories failed on 24 of 30 seeds, and now on none of 60. The first test passes on 90.

**Not traced.** On 4 of those 60 seeds the other crew gets a second pin during the meeting, before it leaves.
