# 1496. Repairs over a very slow link with no `--link-rate` miss their minute

**Open.** **Found** by a model that put back a case which had been left out of [bug 1448](1448-repairs-jam-a-slow-link.md)'s story. It is simulated, and was not tried on real nodes.

**Shows** when a base must send 140 notes again over 19.2 kbit/s, which takes about three quarters of what the link carries in a minute. On each of 20 seeds, 4 to 19 of them got their second holder up to 5 s late. With `--link-rate` none does.

**Cause,** as 1448 found it: a link with no rate is flooded once before it shows its limit, which costs about 15 s. No fix was tried. It would take a link that starts slowly, which changes every link.

**Test.** The last case of `TestABaseRepairsManyNotesOverASlowLinkAndSavesMeanwhile`. Its mark passes under 30 late repairs, and the story's own time limits still hold.
