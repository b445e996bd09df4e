# 591. A damaged line end could hide an export's first records

**Seen** when `TestUnpackingNeedsNoKeyToNoticeAnyFlippedBit` failed once, at the first line's end. It passed the next 20 times: its keys and times differ in each run.

**Cause.** Without an incident, `unpack` took anything up to the next line end for the incident's ID. If that byte happened to end a record, the records before it were skipped without a word.

**Fix.** The ID must be 16 hexadecimal digits. A new test sets the case up without chance.
