# 1309. Twins that are several hops apart at a site with no link both sign

**Found** by a model reading the manual and the journal (R2.15).

**Showed** in the story below: five hops apart, neither noticed in three minutes.

**Cause.** Only a link's end made a pair of two runs ([771](771-twins-far-from-their-vans.md)).

**Fix.** Any device makes one if proven neighbours' word shows that both runs went on for 10 s after the later began. On eight seeds both twins noticed after 23 to 28 s.

| Option | Why not |
| --- | --- |
| Pair any two runs whose disks differ, as a link's end does | Each lost disk would cost 16 bytes in every beacon for 30 minutes. |

**Cost.** Those bytes, where word of a lost disk's two runs is so late that they seem to overlap. The device of that name is not misled.

**Test.** `TestTwinsSeveralHopsApartAtASiteWithNoLinkNoticeEachOther` in `internal/lab/stories`.
