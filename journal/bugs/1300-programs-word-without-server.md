# 1300. A program's TAK word erases one that came while no TAK server ran

**Open.** **Found** as a lead by a model testing the clients and TAK from outside.

**Shows** if a program puts a TAK item with only a time in its type, and an earlier word from beyond a split reaches that device while it runs without `--tak`, or in the moment between its start and the server's first listing. That word stays in the catalog, but is on no map.

**Cause.** The catalog does not keep when a version arrived. At a start, a word that the program had and one that came afterwards look the same.

| Option, judged on paper | Against |
| --- | --- |
| Dispute both at each start | Every word that b5f928ba had replaced would come back at the upgrade, cancelled emergencies too |
| Store each program's word again at once, with names | Its version changes under the program, whose next conditional write fails |
| Go by the ages | They tell when a word was made, and this one was made earlier |
| Keep arrival times in the catalog | It would do, but changes the stored format, for which there was no time |

**Test.** The second half of `TestTwoProgramsWordsAcrossASplitAreDisputed` in `internal/tak` is marked.
