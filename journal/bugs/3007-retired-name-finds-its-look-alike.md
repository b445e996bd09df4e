# 3007: a read of a retired name gave another item

**Fixed. Found** by a model testing retirement from outside, with `retired_name_finds_its_look_alike`.

**Showed** with two names that differ in their Unicode form. The exact name of the retired one gave the other. And the other spelling of a retired name gave "no such item".

**Cause.** `StoredName` chose among the listed names before any base was asked.

**Fix.** A name that may be a retired item's finds no other until a base has said that there is none. The base is then asked for the names that look like it, and recalls them.

**Cost.** A round trip to the base for a name that has other spellings and is not listed. With no base in reach such a read is `archived`, even if a look-alike is here. It is a new message, which a base of 68afbae6 ignores.

**This does not end [1440](1440-other-spelling-hidden-by-floor.md).** There an exact name that always won would send `floor_misses_other_spelling` back to an older version, which breaks promise 3.

**Tests.** `TestARetiredItemIsFoundByTheSameSpellingsAsBefore`, and `TestARetiredNameFindsNoLookAlike` for the API, which the first fix had missed.
