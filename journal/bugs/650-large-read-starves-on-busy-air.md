# 650. A large body never comes on busy air

**Found** by the black-box test, which had saved a body of 262,145 bytes by accident.

**Showed** while small reads kept the price of air above what one read of many chunks is worth.

**Cause.** A read that is missed again and again gains worth, but that was counted only for whole bodies, never for chunks.

**Fix.** Once a read has had no chunk for 12 s beside a holder, each stall doubles its worth, and each prompt chunk halves it.

**Cost.** It takes some air from small reads. In the story, 600 KB come in 50 to 65 s (three seeds), where nothing came in 180 s.

**Test.** `TestALargeBodyThatIsReadAgainAndAgainComesOnBusyAir`.
