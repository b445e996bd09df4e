# 1721. On a mesh, a finder can delay a revocation

**Open.** **Found** by reading.

Two islands with different radio keys exchange frames only as guests, and a device has 16 places for those, which they take in turn ([3122](3122-guests-keep-their-places.md)). They are given on an announcement under the incident's first key, which a revoked device can make. Cairn itself keeps silent once it is revoked, but a finder who changes the program can crowd the others out of them.

The islands then stay apart, as on a jammed channel, until the revocation file is imported on the other side.

The turns do not end it: the finder can make up a new device for each turn, and its hints cannot be told from those of a device that only lacks the revocation. It can jam the network just as well.

No simple rule was found. The side that lacks the revocation trusts the finder as a member, so it can be that side's chooser. The signed list would have to travel in answer to any hint, outside the core's frames. So would the request for its key and the grant, each as the answer to a later hint. That was thought through and not built: every made-up address would then make the kernel flood a question, which is [2151](2151-a-large-flooding-mesh-collapses-at-a-joint-start.md), and a finder that is the chooser of its side need never announce the others.

`TestMadeUpDevicesKeepNobodyFromARevocation` is marked.
