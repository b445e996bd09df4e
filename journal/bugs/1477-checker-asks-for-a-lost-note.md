# 1477. The black box asked a keep for a note that no disk had

**Fixed**, in the checker. **Found** by playing `TestLinkedSites` on a busy machine: one plan of 11 broke `not-kept`.

**Cause.** That plan wipes a whole crew. A note that was saved 10 s before went with it, which four other rules excused. Its name was known elsewhere, so two keeps rightly said that they lacked one item. It would have failed CI by chance.

**Fix.** A keep is excused for as many notes as have an excused loss and no file on any disk. One more breaks the rule. The record has only a keep's count, so it cannot tell which note is missing.

**Test.** Three cases of `not-kept` in `blackbox/check_test.go`. The first is `broken` without the fix.

Another plan of that run was called off, since its start took too long. So CI plays the linked sites in a step of their own.
