# 251. An inquiry waits on one poor link

**Found** by the full CI: `TestAnOwnerAsksAnIslandOfCrowdsWithinTheUsualWait` failed on seed 2.

**Showed** as a wiped owner's write that was still unconfirmed after 5 s, in a still island of 49 devices.

**Cause.** A device undertook to call a neighbour over a link that had seemed steady, but carried a third of its frames. Devices with good links
to that neighbour left it to the first, whose seven calls brought no answer.

**Fix.** A device undertakes that only over a good link. It still calls the others, and still waits for them.

**Cost.** About 2% more air for an inquiry.

**Test.** That story, unchanged. It failed on 3 seeds of 200 before, and on 1 after. That one, seed 160, is not traced.
