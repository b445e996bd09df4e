# 198. After 65,535 content types, a note made urgent is listed as urgent nowhere

**Found** by a model testing real processes from outside, after 70,400 writes with distinct `about=` values.

**Cause.** The urgent mark is part of the type, and an item whose type did not fit the catalog's table was listed without one.

**Fix.** Such a type is kept with its item.

**Cost.** Memory for one string for each such item.

**Test.** `TestAnItemKeepsItsTypeHoweverManyThereHaveBeen` in `internal/store`, which failed before.
