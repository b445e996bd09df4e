# 3122. On a mesh, two guests kept their places for ever

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** as a device that was left out for good, and served old versions: after its address had changed, beside two firewalled devices, or behind an access point that isolates its clients from each other.

**Causes.** A device had two places for neighbours from other islands. Each was renewed for ever, at the address with which it had been taken. With that mended, a hub of 30 still left devices out, and so did 18 of 100 random connected graphs. There were four more causes:

- A chooser gives seats on trust, and a hub has only two ties. So followers that reached nobody else had no working neighbour.
- Only 8 rival choosers were remembered, and a further one was never heard for long enough to be visited.
- A follower answers an announcement by chance, since on a mesh that floods all hear it. A hub that followed one of its clients was the only one to hear, and seldom answered. If the announcer had another key, it never did.
- A follower announced itself by chance, and the more seldom the more devices it had ever met.

**Fix** (`device/mesh/overlay`).

- There are two places for each island, and for 64 islands unless the network is jammed. At most 16 go to devices with another key, which cannot prove that they are there. Beyond that a guest gives way once it has had 8.5 s. A guest is followed to its new address (`guests.go`).
- A report names the neighbours that have yet to answer. The chooser takes a guest from each part of its island that has been apart from it for 8 s (`stranded.go`).
- A seating names the islands that the chooser hears. A follower that hears any other knows that nothing floods, and visits it (`visits.go`).
- Followers announce in turn, by the size that their island has now.

**What failed.** Turns for all devices with another key in two shared places broke the join of two islands on a network with seeds, where every device asks and both ends must have a place at once. Turns in 16 places did not serve a hub of 30, for the causes above.
**Rejected**, on paper: a queue for the places, since a client that waits for its turn cannot save. And frequent announcements from any island that has lost a neighbour, since a death on a mesh that floods looks the same.

**Cost.** A hub sends each frame to all its clients, up to 128, at the pace that the network carries. The test of bounded tables expects that number. A seating is 1 byte longer, and 8 more for each other island; a report has 8 bytes for each new neighbour. A chooser or follower of 68afbae6 says neither, and is treated as before. The floods of [2151](2151-a-large-flooding-mesh-collapses-at-a-joint-start.md) are as they were, in means of 8 seeds over 50 s on the simulated mesh:

| 48 devices | Questions for addresses, before and after | Announcements | Joined after |
| --- | --- | --- | --- |
| Start together | 242, 246 | 12, 11 | 7.5 s, 7.8 s |
| Start in a jam | 545, 519 | 69, 73 | 21.9 s, 22.6 s |
| Eight crews meet | 109, 113 | 20, 20 | 5.8 s, 5.5 s |

**Left.** [3420](3420-large-islands-that-touch-at-followers.md).

**Tests.** Those of `guests_test.go`, and `TestAnEditAndARevocationReachEverybodyOnAnyConnectedGraph`, which draws 100 graphs of up to 32 devices. It stands in for the cores: news crosses where two have been neighbours for 2 s.
