# 207. A reader leaves the alarm to a neighbour that is starting

**Found** by the model that fixed [47](47-crawling-news.md), in a story for another bug.

**Showed** as an old copy that was served for all three minutes that were watched, beside a holder whose news could not cross.

**Cause.** A gap did not count if a nearer neighbour had the better link to that holder. But a device that cannot get level after a start raises no alarm.

**Fix.** A gap counts whoever stands between, once that neighbour has surely had more for 20 s.

**Cost.** None known.

**Test.** `TestANeighbourThatIsStartingIsNotReliedOnToRaiseTheAlarm` in `internal/news`, on 100 seeds. It failed before.
