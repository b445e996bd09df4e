# 1112. A cut event swallowed the emergency after it

**Found** by a model testing TAK from outside, on real processes.

**Showed** after a cut event, and after one that ended in `</event >`.

**Cause.** The stream was split at the bytes `</event>`.

**Fix.** An XML decoder finds each event's end. After an error the reader goes back to the next `<event`. Inside CDATA or a comment that may be a quotation, so it waits 3 s for the end.

**Cost.** An event is decoded twice.

**Test.** `TestAnEventThatIsCutAnywhereSpoilsNoOther`, at every byte, and two more in `internal/cot/stream_test.go`.
