# 831. A device that had just started did not tell of a displaced version

**Found** on real nodes, in 4799939e too. A device on an empty or an old disk was level after 1.5 s, and then served an item without `Cairn-Displaced` for 4 to 8 s, in 5 of 5 starts. `Cairn-Conflict` comes from the same notice.

**Cause.** Notices of displaced versions are no part of the catalog, so levelling did not wait for them. Neighbours that agree sum them up only every 16 s.

**Fix.** A device that has notices sums them up when it is greeted, or a link begins to work. A starting device's reads wait for the shares that differ, or 10 s if their sender has gone.
In three starts by radio and three by a link, no answer then lacked the header. Where no version is displaced, nothing more is sent.

| Other option, judged on paper | Against |
| --- | --- |
| Only sum up sooner | A notice of an item that has not come yet is dropped, so the race stays. |
| Look up every item after a start | It takes air where nothing is displaced, and a link has no lookups. |
| Put the notices' sum in the echo | It would close the gap below, but changes a frame that every start uses. |

**Left.** A starting device that hears an echo, but loses every one of about five summaries, does not wait. Listings do not wait either.

**Test.** The end of `TestARepeatOnAWipedSpareIsInConflictWithAFindersLaterWrite`.
With the prompt summaries but no wait, 3 of its 30 starts fail.
