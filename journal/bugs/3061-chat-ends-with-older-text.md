# 3061. After a split a phone ended on "all clear", and never got the last EVACUATE

**Fixed.** **Found** by a model testing TAK from outside, with `tak_chat_ends_with_older_text`.

**Cause.** A session left out a text that was still the last of its uid, and then sent an older text of that uid that came late. ATAK keeps only the last text that it is sent under an ID.

**Fix.** Only the very same message is left out. One that comes after a later text of its uid is quoted in a notice, so it overwrites nothing and is not lost. "Later" goes by the order of one device's logs, then by measured ages, and only then by the phones' clocks. With clocks alone, a slow phone's alarm would have become a notice.

Sending the late text and then the last one again was rejected: it shows "all clear" for a moment, and a session would have to keep the texts.

**Cost.** A client that repeats a message with a new time has it delivered again.

**Test.** `TestAClientEndsWithTheLastTextOfAUidInWhateverOrderTheLogsCome`.
