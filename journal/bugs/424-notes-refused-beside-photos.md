# 424. Urgent notes are refused while neighbours save photos

**Found** at d3c70b5: a third of urgent notes of 200 bytes got `channel-busy` at once.

**Cause.** A write is refused if the writes ahead leave it no time. That sum counted every write nearby, though a note goes ahead of all that are larger.

**Fix.** A note counts only the needs of its own grade or above, and an urgent write is not asked at all. Exempting all notes was the other way, but a note can be 20 KB, and a crowd's worth of those would end unconfirmed where they are now refused cleanly.

**Test.** `TestNotesAreSavedWhileLargerWritesFillTheAir`, beside writes of 20 and of 200 KB. Both failed before. On real processes, 64 devices that drained 192 photos refused none of 237 notes, even before urgent ones were exempt.
