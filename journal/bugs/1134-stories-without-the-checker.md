# 1134. Many stories never called the checker

This is one part of that bug; [the planted acknowledgement](1134-planted-early-acknowledgement.md) is another. **Found** by a model reading the tests.

**Cause.** A story was checked only if it called `End`.

**Partly fixed.** `Close` now ends a script in the checker, and `simtest.Start` has every test call it. No line of the checker or the node changed.
`TestAClosedScriptIsHeldToEveryRuleThatItHasNotNamed` fails without it.

About thirty stories then failed. One shows a new bug, [1327](1327-late-repair-over-twenty-hops.md). In the story of open bug 1321 the checker finds that bug too, so its ending is marked.

The 1,000 meetings of `jam.play` now end in the checker too, and pass. CI plays the three plans of `TestLinkedSites`, and 300 wide seeds.

## Stories that went round the recorder

| What the checker did not see | Now |
|---|---|
| that a replacement has the lost device's name | `become` is recorded with that name |
| writes with a body of the story's own | recorded with their digest |
| the first sending of a write that is dated earlier | `Sim.SentBefore` |
| a deaf radio and a cut link, played with `Drop` | played as the faults `Deafen` and `Deaf` |
| a vehicle's budget, changed over a restart | in the scenario from the start |
| an eviction in a story's last line | the story runs a second more |

## Rules that stories name with `MayBreak`

| Story plays | Rules |
|---|---|
| forged news | `announced-early`; in two stories `needless-conflict` |
| changed frames under the right key | those two, `wrong-age`, `unreported-copy` |
| a deletion forged with the owner's key | `never-written`; in one story `not-on-disk`, `needless-conflict` |
| a revoked device that runs on, or writes | `still-serving` on it; `needless-conflict`, `not-erased` |
| a possible last copy in doubt, which the promises let go to a new backup | `still-serving` on that device. The stories assert that it serves no old version |
| the loss of all of a backup's custody messages on a good link | `late-repair` on it |
| a discard | `displaced-lost` on the backup |
| an import, or queues on links, after which ages are marked | `wrong-age` |
| a write dated before the run | `saved-over-later` on the owner |

## What is left

- Revocations, discards, imports and the mark of a guessed age are within the promises, but not in the records. Those stories therefore name a rule where the checker should know better.
- Of the 28 places that name a rule, 21 now bound how often it is broken, as measured on 15 seeds and checked on 40. `TestAScriptIsHeldToTheCountOfARuleThatItHasNamed` shows that too many and too few both fail. One more place never broke its rule, and is gone.
  The fuzzer and the shared helpers for rumours, one-way links and blurred ages have no bound. Five have only a lower one.
- A script that has failed or was skipped is not checked. A fatal symptom under `knownbug` skips it.
- No second model has read the changes to the stories.

**Cost.** One run of the checker for each script, which was not measured.
