# 3580. A client's first write has the device sort its whole catalog

**Fixed.** No answer was wrong. **Found** by a model profiling real processes with 312,000 names.

**How it showed.** A device's memory peaked 9 MB higher from its first write on, which took it past 64 MB.

**Cause.** A client asks for its item's entry before a write. That was a listing by prefix, which builds the index of all names, and copies it again after each new name.

**Fix.** Such a question finds its item by the key. So does the API's own look at an entry, if the name has only one spelling. Any other name has the index built by a listing, which pauses. The index is sorted 65,536 names at a time.

**What failed.** With only the first of those, the first write of a new name built the index without pauses, and held the lock for up to 150 ms.

**Cost.** None in bytes, messages or formats. A name that can be spelt in several ways still needs the index.

**Test.** `TestTheIndexOfALargeCatalogIsInOrderAndOneNameNeedsNone`.
