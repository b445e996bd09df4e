# 1254. `mark` closed a record over a follow-up that its user had never read

A model testing the fix of [1060](1060-cancellation-hides-unseen-find.md) from outside found it. A user read "contained", another crew said "active" again, and the first marked the hazard cleared. Every board said cleared, with no dispute.

`mark` named as seen every word on its device, unless its user had read another with the same status.

It now names what the user has read or written, what those words name, and the words that it is a plain step onward from (`board/reply.go`). `--over` also names one unread word, if that alone gives the status and the user has read nothing else that did, since they may have seen it on the page. `mark` tells of any other word that stands.

It also used to take on the `over=` of the follow-up that it overwrote, and so took back later words unasked. Such a follow-up now stays, and the new one takes another label.

`TestAReplyClosesNothingOverAWordThatWasNotRead` and `board_unread.txtar` show it. The older tests of `Reply` call it in its new form, and expect the same.

**Cost.** Only `board`, or a read of the follow-up itself, counts as reading it. Whoever has seen a step back elsewhere gets a dispute, and must read the board and mark again. Words in the device's own outbox pass for read, whoever wrote them, since they have no version.
