# 2190. Chat under a uid that had been used was dropped

**Fixed.** **Found** on real processes, by [an outside check](../outside-check-of-fleet-and-starts.md). A script sent "clear", "EVACUATE", "clear", "EVACUATE" under one uid. Clients got the first two only. A message that followed a deletion of its uid reached nobody. No sender was told. Before [chat logs](1387-chat-fills-the-catalog.md), both worked.

**Cause.** A log and a session each took any text that they had ever had for a double. A deletion hid all logged messages of its uid, whenever they were sent.

**Fix.** A log leaves out only the very same event. A message whose uid has another word in the picture, such as a deletion, goes by the picture's rules.

**Then.** A deletion still hid a message of its uid that was logged where the deletion was not yet known. Judging by their times would bring deleted messages back wherever the deleter's clock is slow.
So a deletion now names the messages that its device has under the uid, and hides only those (`apps/tak/chat_ended.go`). A client whose last text is not among them is not sent the deletion. It names the latest 64, and hides older ones by their times. One of 68afbae6 names none, and hides all.

**Cost.** Deleting a uid that is no marker's reads the device's logs.

**Tests.** `TestChatUnderAUidThatIsUsedAgainEndsWithItsLastText` and `TestADeletionEndsNoMessageThatWasSentBeyondASplit`.
