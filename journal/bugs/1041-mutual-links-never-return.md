# 1041. Two vans that dial each other never linked again

**Fixed.** **Found** by a model testing links from outside. After an outage both vans hung up and redialled for ever, and served old notes.

**Cause.** A device kept one backlog for each far end. Both offered it in their hellos, each gave it to the connection that came in, and each then ended the one that it had dialled. They redialled in step.

**Fix.** A backlog belongs to one direction of dialling, and is offered on one connection at a time. So the two connections are two links, as in a ring, and neither can end the other.

We did not make the ends agree on one connection. The two may take different paths, and the one that is kept could be the slow one, or dead and not yet known to be.

**Cost.** News crosses both connections, as it did before the first outage.

**Test.** `TestTwoConnectionsBetweenTwoDevicesReturnAfterAnOutage`. It failed where each dials the other, and passed already where one dials twice.
