# 1920. In a crowd of starts, a neighbour's silence is taken for an answer

**Found** by [an outside check](../outside-check-of-sites.md). **Fixed**, at a high price, which [covers](../covered-neighbours.md) have since won back.

**Showed** as an older version than d600f253 gives. Eight or nine devices start beside two level ones, and one neighbour alone has an edit. Of 60 seeds on the air of the `news` tests, so many were level in the item without it:

| That neighbour | d600f253 | With objections | Now |
| --- | --- | --- | --- |
| is starting, and 30% of frames are lost | 0 | 3 | 0 |
| the same, 50% | 0 | 16 | 0 |
| is starting, and unheard for 2 s | 0 | 60 | 0 |
| is level, linked to the checker, and unheard for 2 s | 0 | 60 | 0 |

**Cause.** Beside more than six other starts, those were only told the version and had to object. One level device answered for all that links joined it to.

**Fix.** Objections and groups are gone. Every neighbour that has echoed the greeting and may have news answers, and is waited for as the whole levelling waits for it.

**Test.** `TestInACrowdOfStartsANeighboursSilenceIsNoAnswer`.

## The price

The rig is `mid` with old disks: 32 start beside 16 at work, in a jam. The figures are of those 32, in one run each in virtual time. The rows that are marked * come from the same rig with its first 45 s cut off.

| From 15 to 60 s after the start | Reads refused as `catching-up` | Writes saved | As safe as d600f253 |
| --- | --- | --- | --- |
| d600f253, [as measured before](../starting-by-lookups.md) | 100% | 0 of 65 | |
| With objections | 7% | 50 of 51 | no |
| **Everybody answers (kept)** | 91% | 3 of 51 | yes |
| * With short answers of 4 bytes, each sent twice, to 45 s | 94% | 2 of 35 | yes |
| * The same, sent more slowly, and a checker that passes a question on does not ask its own neighbours | 78% | 5 of 35 | no |
| * The same, and nobody waits for a neighbour whose state is `copied`, to 30 s | 49% | 11 of 19 | no |

[The patch](1920-short-answers.patch) has the short answers. The crews at work miss 14.8% of their reads, against 12.2% with objections. Twelve starts in the story, and 14 real processes, still read and save before they are level.

A lookup needs about 25 answers, and the jam allows four rounds in 2.5 s. A few are always missing, mostly of level neighbours at the edge of range. **The wrong guess** was that the answers' bytes were the trouble.

**What could win it back** is word that is given once for each start, and not for each item. A level device could tell the time up to which it has all the news of each neighbour. A start could tell whom it has handed its old catalog to, and from whom it has copied since.
