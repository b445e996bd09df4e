# 3600. Word that each note had come took the allowance for asking

**Fixed.** **Found** by a model that counted the frames of one of `region`'s sites in the simulator.

**Showed** as slow filling among notes. Of 15,700 frames that were begun for a want in 30 s, 14,100 only said that a note had come. The 400 devices sent 1,500 lists in that time.

**Cause.** A member tells at once that an item has arrived, so that others stop sending it. That is cheap beside a map. But notes come by the dozen a second, and each word cost 250 bytes of an allowance of about 400 a second.

**Fix** (`exchange/hear.go`). For a body of up to four pieces, the word waits for the next list. It still goes at once on spare air if a read had waited, since that ends a search.

**Failed.** Leaving those words out of the lists too gained nothing more. [region-miss.md](../region-miss.md) has the figures.

**Cost.** A note may be sent once more than needed.

**Test.** `TestNotesThatComeFromAnotherGroupAreNotEachAnnouncedInAFrame`: 77 frames and 20 s, for 313 and 27 s.
