# 2050. A whole district doubts for some seconds when its divisions merge

**Open.** No answer was wrong. Two causes were traced at 544014ab. [A patch](2050-fix.patch) mends one, and is not applied: **it has shown no gain in a district, and gives up a little of what guards Converged.**

**Found** as the [fall of `refreshed`](../camp-and-sites-price.md) from 99.3 to 89.9, in `cairn lab sim harbor --seed 28012` at cf5511f4. From 1,131 s, 402 devices withheld their copies for about 4 s. From 1,522 s all 640 did, for up to 15 s.
Both are moments at which a rally's divisions come together. `catching-up` came to 0.45% of the run's reads, and the seed missed 0.29 points more than under 8756eff2.
A withheld copy is reported as dropped, which is why `refreshed` fell. Without those copies it would be 99.1.

## The causes

Divisions brush past each other as they drive in, stand apart for about half a minute, and merge. Some news is in flight as they part, so gaps stay open to neighbours that have left.
Only 7 unanswered calls end such a gap, or 21 if the neighbour stood close and was seldom heard. Calls are paced by the count of neighbours: among 40 to 70, mostly 1 to 5 had been made after 20 s.
So each parting leaves claims on silent subjects. That seed had over 20 at its first rally. The merge then brings the news back, but takes some seconds to hand it over, and the first meeting's clock passes 40 s meanwhile.

1. **The second meeting takes over the first one's claim.** [Bug 2090's rule](2090-subject-that-comes-back-ripens-its-claim.md) ends a claim only 8 s after its maker has done calling. Until then anybody renews it who meets the subject, or [a teller that has its news](2091-claims-on-tellers-breed.md).
   In one trace a subject was last heard at 312 s. Another crew answered the claim at 340 s, a gap to that teller ripened it at 353 s, and 46 devices doubted.
2. **The gap itself outlasts the parting.** Its subject comes back before the last call, and so looks like one that was drowned all along. The first report's case at 316 s fits this or the first cause, and did not recur.

Smaller bursts, of 10 to 50 devices, had other causes. A subject that is driving off counts as present until its link is silent, 5 to 14 s after its last state. And a claim that is near 40 s ripens 3 s after a teller's answer, if any gap to that teller is open.

## The patch

A meeting that begins after the subject has been unheard for 24 s does not go on with an unripe claim. For a teller, the time of its word counts. That is [bug 1980's rule](1980-two-brief-meetings-cast-doubt.md), for all claims.
A claim says how long its subject had been unheard, in four spare bits of its flags. A device whose own gap is as old renews as before.

| | Without | With |
| --- | --- | --- |
| `TestOnlyAMeetingThatBeginsSoonAfterTheLastGoesOnWithItsClaim` | fails | passes |
| `TestASecondMeetingHasItsOwnTimeForTheNews`: seeds that fail, of 1 to 6; of 1 to 20 | 5; 8 | 0; 1, by the second cause |
| A district with short rounds: times that a device came into doubt in 750 s | 136 | 155 |

The story's sizes and times were chosen on seeds 1 to 6, to show the first cause alone. With a parting that was 2 s shorter, with crews of 16, or on a slower radio, it failed with the patch too.
The district is `harbor --seed 3 --crews 15 --write-rate 3`, with its rounds cut to 195 s. It was played once each way, and the histories part early. With the patch, the bursts that we traced were not of the first cause.

With the patch, the quick tests of `claims` and `news` pass, as do the stories of doubt, deaf and hidden radios, late news, empty relays and links on seeds 1 to 6. So does `cairn lab search` on 124 seeds of `--wide`, 72 of `--sites` and 30 of `--shift`.
No whole `harbor`, no test of mixed releases, and of the long tests only the jam was played.

**What it gives up.** A subject may stay in the island while no state of it reaches the claim's maker for 24 s, and only then pass to a new hearer or a teller. Today the claim's clock goes with it for as long as the maker calls, and 8 s more.
With the patch only the maker's own gap and a witness date that news. The same is true today wherever the calls end within 20 s. No test failed of this, and none aims at it.

## What is left

No rule by time can mend the second cause, since a drowned neighbour is as silent as one that has left. The calls would have to end sooner. One call could name more than 16, or a crowd could share its calls to one subject. Neither was tried.

**Whether the large bursts are still there** is not known. Seed 28012 was played to 450 s at 544014ab. Its first merge ripened no claim, and it had two bursts of 34 and 12 devices before that.

**To see it,** count the rows of `holdings.csv.gz` with the state `dropped` by second, or play the story, which takes 4 s.

With home sites, such a burst now [stays at its site](../doubt-by-site.md) as far as other sites' own items go. The story has left the patch for the tests, where it is marked. It shows the bug on 2 of seeds 1 to 6.
