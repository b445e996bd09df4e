# 1300. A program's TAK word erased one that came while no TAK server ran

**Found** as a lead by a model testing the clients and TAK from outside.

**Showed** when a program put a TAK item with only a time in its type, and an earlier word from beyond a split reached that device while it ran without `--tak`. That word was on no map.

**Cause.** The TAK server worked out afterwards what the program could have seen, and the catalog does not keep when a version arrived.

**Fix.** The API names the words that the device has as it takes the write, as `;saw=` in the type (`cot.Stamp`). That needs no server, and no arrival times. The server no longer stores programs' words again, which was the fix of bugs 1265 and 1299.

| Not chosen, on paper | Against |
| --- | --- |
| Dispute both at each start | Every word that b5f928ba had replaced would come back at the upgrade, cancelled emergencies too |
| Store each program's word again at once, with names | Its version changes under the program, whose next conditional write fails |
| Go by the ages | They tell when a word was made, and this one was made earlier |

**Cost.** Such a type is served with 17 bytes more, and 5 for each word that it names. A type of over 107 bytes has no room, and goes by its time, as do items that are already stored.

**Test.** `TestTwoProgramsWordsAcrossASplitAreDisputed`, which has lost its mark, and `programs_test.go` in `internal/tak`.
