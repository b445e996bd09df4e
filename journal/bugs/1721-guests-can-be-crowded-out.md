# 1721. On a mesh, a finder can delay a revocation

**Open.** **Found** by reading.

Two islands with different radio keys exchange frames only as guests, and a device has 16 places for those, which they take in turn ([3122](3122-guests-keep-their-places.md)). They are given on an announcement under the incident's first key, which a revoked device can make. Cairn itself keeps silent once it is revoked, but a finder who changes the program can crowd the others out of them.

The islands then stay apart, as on a jammed channel, until the revocation file is imported on the other side.

The turns do not end it: the finder can make up a new device for each turn, and its hints cannot be told from those of a device that only lacks the revocation. It can jam the network just as well.

No simple rule was found. The side that lacks the revocation trusts the finder as a member, so it can be that side's chooser. The signed list would have to travel in answer to any hint, outside the core's frames. So would the request for its key and the grant, each as the answer to a later hint. That was thought through and not built: every made-up address would then make the kernel flood a question, which is [2151](2151-a-large-flooding-mesh-collapses-at-a-joint-start.md), and a finder that is the chooser of its side need never announce the others.

**Tried: hints that prove their device.** A finder has one certified key, so it could take one place and no more. In the trial a flag that the finder could not set stood in for the 170 bytes of certificate and signature, and such hints had places of their own.

| What the finder does | With the trial |
| --- | --- |
| Makes up 200 devices a second, as in the marked test | The revocation crosses |
| Is its side's chooser, and sends the other side nothing | It crosses on 12 seeds of 12, once [bug 3640](3640-unheard-chooser-keeps-revocation-out.md) is fixed |
| The same, and tells its followers that they are 1,024, so that each announces seldom | Nothing has crossed after two minutes on 11 of 12 |

A finder becomes the chooser by taking the lowest ID, and its side has no reason yet to distrust it. So the proof would only change which lie is needed, and it is not in.

`TestMadeUpDevicesKeepNobodyFromARevocation` is marked.
