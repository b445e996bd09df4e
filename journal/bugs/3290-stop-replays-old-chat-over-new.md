# 3290. After a restart, phones ended on an old "ALL CLEAR" that the stop had left

**Fixed.** **Found** by a model testing the second fix of bug 2001, which caused it.

**Cause.** What a stop had left was stored beside the new clients' events, into the same log. It was nobody's, too, so a client's cancellation of its own emergency ended nothing.

**Fix.** The left chat is stored first, and new chat waits for it. It is marked, so that other devices do not take its log's age for its own. The file begins with its client's name.

**Cost.** After such a start, a client that chats waits for the left chat, and so does whatever it sends next.

**Test.** `TestWhatAStopHasLeftGoesAheadOfNewChatAndIsStillItsClients`.
