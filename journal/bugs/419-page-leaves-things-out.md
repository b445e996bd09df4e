# 419. The page hides a photo's age, the text of notes, and waiting notes

**Found** by a model testing the page in Chromium.

| Showed | Cause | Fix |
| --- | --- | --- |
| A photo of 2022 said only "Written 3 s ago" | A canvas drops EXIF, and nothing read the date | The device reads it, the shrunk photo gets it back as EXIF, and it stands above every picture |
| "No such item" for a word in a note | Only names were searched | The device also searches captions and the small bodies that it holds, and counts the rest |
| Waiting notes were in no list or map | Those drew the catalog alone | They are rows and markers, in place of what they will replace |

**Tried**, on paper. A date in the content type would reach lists too, but takes a quarter of the caption's room, and `put` would carry it over to the next photo.
Searching by reads from the page would have counted as demand, and raised floors for text that nobody saw.

**Cost.** A search of texts lists the whole catalog: with 200,000 items and no match it took 0.63 s, against 0.06 s for names alone (medians of three, on 32 overloaded cores).

**Test.** `TestAShrunkPhotoKeepsItsDateAndShowsIt`, `TestSearchFindsWordsInNotesAndSaysWhatItCouldNotRead` and `TestWaitingNotesAreInTheListAndOnTheMap` failed before.
