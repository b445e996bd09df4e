# Over a network that routes by itself

Closed mesh radios repeat every broadcast, and access points send it slowly. Through a flooding mesh Cairn saved 0 of 36 writes, and on IPv4 alone it did not start. [Beneath an open mesh](beneath-a-mesh.md) that can be avoided. Behind a cable it cannot.

Figures are single runs of an outside test bed: 18 real nodes, three crews of six in a row, on a medium that charges airtime and has no collisions and no back-pressure. The machine's load was 30 to 160 on 32 cores. No real radio was at hand.

## Links or a virtual radio

Two throwaway prototypes had fixed peers, and a rate set by hand.

| Design | Unicast | Writes; crews named; unread items there after a split | Verdict |
| --- | --- | --- | --- |
| Today's broadcast, flooded | | 0 of 36 | |
| Links between peers | 20 Mbit/s | 36; 0 of 3; 0 of 12 | Fast, but groups, demand and plans do not cross links. It would be a second exchange |
| **Each frame by unicast to each neighbour** | 20 | 36; 3; 12 | The core stays one. It gets a label for its group, and tells its crew and key |
| The same | 2 | 28; 3; not measured | Fails |

## What was built gives

No rate or peers are given. Saves and far reads are of 200 KB, three each. The rows at 6 Mbit/s and of eight crews are from just before the last change to the rate.

| Network | Idle air | Saves, s | Far reads, s | Writes, reads under load | Air then | Voice late | Merge, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| flooded once, 20 Mbit/s | 3% | 0.9 to 1.0 | 1.1 to 2.1 | all | 33% | 0.5% | 2.9 |
| flooded three times | 5% | 0.9 to 1.1 | 1.4 to 2.4 | all | 34% | 0.2% | 2.7 |
| the same, IPv4 alone | 4% | 0.9 to 1.1 | 1.6 to 2.3 | all | 31% | 0 | 2.4 |
| an access point, 50 Mbit/s | 2% | 0.9 to 1.0 | 1.7 to 3.3; 4.2 in an earlier run | all | 25% | 2.5% | 4.1 |
| flooded three times, 12 Mbit/s | 6% | 2.0 to 2.7 | 0.1 to 0.4 | all | 51% | 0 | 2.3 |
| the same, 6 Mbit/s: **fails** | 13% | 4.6, then two fail | | 36 of 36, 203 of 212 | 102% | 0.5% | 5.8 |
| a bare radio, 2 Mbit/s: **fails** | 20% | all fail | | 29 of 36, 83 of 204 | 105% | 11% | 14.8 |
| the same with `--interface` | 1% | 1.3 to 1.6 | 1.1 to 1.6 | all | 22% | 2% | 1.5 |
| eight crews in a row, 20 Mbit/s: **fails** | 5% | 1.0 to 1.5 | all fail | 96 of 96, 526 of 563 | 96% | 0 | 8.0 |

On a bare radio seven copies of 200 KB take 6 s, so no pace can help. A fall back to broadcast was not built: it would have to tell that network from a slow one that floods, where broadcast is ruin. Status has a sentence for each cause, and both name `--interface`.
The prototype passed at 6 Mbit/s, with a rate set by hand and no probes. Here probes and reports take a tenth of such a network, whose small packets are dear.
Of eight crews named at once, two missed the 10 s. Without positions, ties also cross several hops for nothing, since a round trip to the chooser does not tell east from west. That is open: bug 1720. Starts and merges of so many are in [floods on a mesh](floods-on-a-mesh.md).

## The pace

A cabled radio takes whatever it is given, so the kernel says nothing. The signs are the delay of probes, and the count of frames in their answers. The model is one queue with seven copies of each frame, at 3, 6 and 12 Mbit/s, for one sender or three.

| Option | Model | Bed, 12 Mbit/s: saves in s |
| --- | --- | --- |
| Growth by a factor | One of three senders got a quarter of its share | |
| A floor of 100 kbit/s | Three senders at 3 Mbit/s kept a queue for 16 s | |
| Copies always in one order | A short queue dropped the same neighbours' copies, so the rest never saw loss: 6.7 Mbit/s were offered to 4 | |
| Cut to 70% at a queue of 50 ms, and creep back in 4 s | 64 to 88% of the air; speech waits 34 to 49 ms (95th percentile) | 2.3, 5.0, failed |
| **The same, back in 1 s** | 74 to 87%; 45 to 64 ms | 1.4 to 2.0 |
| The same at 75 ms | 76 to 80%; 73 to 110 ms | 1.5 to 2.0; a far read failed |
| Cut to 80% at 100 ms, back in 2 s | 88 to 95%; 93 to 109 ms | 1.3 to 1.4 |
| Cut by no more than half | A poor neighbour's queue stood at 10 s | 1.4 |

The wrong guess was that a slow return is the safe one. A writer is cut for a queue that another crew's copies have made, and its 5 s are over before it recovers.
When the model's network falls from 20 to 3 Mbit/s in mid-stream, speech waits up to 1.1 s once. A program that keeps a long queue full, such as a download, will push the pace to its floor until that queue is taken for the path's own delay, after 20 to 40 s. That was not measured.
The core was at first told the highest pace of late, which is the overshoot: 645 kbit/s on a network of 400. It is now told what got through, which in the model errs low by up to 30%.
The pace never exceeds `--bit-rate`, since the core has been tuned and checked only near 2 Mbit/s.

Idle probes each second took 21% of a network of 6 Mbit/s, with the rest. At one in 2.5 s it is 13%.

## Who chooses

| Option | Verdict |
| --- | --- |
| Each device asks for neighbours, and the other agrees | Not built. Full devices refuse, so nothing shows that the graph is connected |
| All gossip all cards, and compute the same graph | Not built. The gossip needs the graph that it makes, and each card crosses every edge |
| **The announcer chooses for all** | A mesh can afford only one announcer anyway. It keeps nothing that the cards do not say, so its death changes no cell and parts nothing |

The choice takes 140 ms among 512 devices, during which the chooser's frames wait. In place of a delay of 30 s before a change, what exists counts as half as far.
With only the two trees, and no further ties, a copy less goes out. But at 6 Mbit/s 127 of 210 reads succeeded against 170 of 212, and 8 of 12 unread items were abroad against all. So every device uses its ties.

Over 1,000 merges of 2 to 48 devices in virtual time, with up to 10% of multicast lost, kills and restarts, half were joined in 1 s and the slowest in 10.25 s. These tests found:

- Seats that the chooser sent unasked put off the next report, so a busy chooser gave its followers up. The graph was parted for 25 s.
- With seeds and no multicast, a part without the seed could not find itself. Each answer now names eight more devices.
- Where nothing routes, two islands can touch while neither hears the other's chooser: 13 or more of 100 rows. Followers now announce rarely, and become guests.
- The two trees could share a device, whose death parted the graph.

Only the bed showed that a socket of both families hears no IPv4 group unless it is told to. With IPv6 beside it, nothing seemed wrong.
A first draft waited about 4 s to seat a device after its start, but the core takes itself to be alone after 2 s. It now takes under one.

## Discovery

No library fitted. With mDNS every device multicasts, and tells strangers its service. memberlist has no discovery, and probes pairs at random, each of which floods a question for a hardware address. So `discovery` is an AES-GCM envelope and a socket, from the standard library.

Addresses travel inside the envelope, and nothing but a hint or a probe counts without an echo of the receiver's clock, so a recording moves nobody. All but hints are under the present radio key, so a revoked device cannot become the chooser. Once it knows that it is revoked it keeps silent: in the first draft, two that stayed on would have held both places for guests. A finder who changes the program can still do that: bug 1721.
Frames show their sender's ID to a stranger on the path, as they do on the air. Remembered addresses do not outlast a restart.

## A bare radio given to `--mesh`

It still fails, and status still names `--interface`. An oracle sent each frame as one multicast, and left the rest of the overlay as it is:

| `mesh.py bare`, one run each | Idle air | Saves, s | Writes, reads under load | Voice late | Bars that fail, of 10 |
| --- | --- | --- | --- | --- | --- |
| Unicast, as built | 19% | all fail | 31 of 36, 71 of 206 | 21% | 7 |
| The oracle | 13% | 1.2 to 1.9 | all | 0 | 1, the idle air |

So broadcast would do, with fewer probes. What is missing is a rule for when it is safe, since on a slow network that floods it is ruin.

| Sign | Why it was not built |
| --- | --- |
| Linux says that the interface is ad hoc | It says nothing of a radio behind a cable, nor of the bed's. Whoever has such an interface can give `--interface` |
| A neighbour of a neighbour hears no multicast | One crew by itself shows nothing. A mesh that floods only so many hops shows the same, and there broadcast would also part what IP joins |
| A train of multicasts delays a probe no more than one of unicasts | The best of them, as it measures the price itself. But a mesh that holds its repeats back would pass, and no real one was at hand. It also needs unicast for each neighbour that a multicast misses |

## The black box

| Option | Verdict |
| --- | --- |
| Namespaces on one bridge, split by its filter | Not built. It needs root, has no airtime, and the lab's clocks and positions would need another way in |
| **The product's virtual radio on the lab's stream, with [the simulator's mesh](mesh-model.md) in the hub** | Plans, faults and rules are the same. Only the sockets are left out, and `fieldtest` has those. Ticks add up to 20 ms of jitter to a round trip |

Its first run broke two rules. One was [bug 2150](bugs/2150-no-holder-beside-a-holder-on-a-mesh.md). The other was a write at 11 s that deserved 412 and got `catching-up`, since an island that starts all at once [waits 13 s](bugs/1760-old-disks-meet-before-the-mesh.md). Over a mesh the load now begins that much later.

No older test was changed, but for the package of one error's name in `udp_test.go`.

## The acceptance runs

These are of 4140a9e6, unless they name c48b41e5, which is 4a36cae7 before a rebase. In the mesh the two differ only by a sentence in status. The machine was busy, and the beds ran on its quieter cores. `CAIRN` names the binary.

| Command | Result |
| --- | --- |
| `NODE_FLAGS='--mesh r0' mesh.py flood-once`, `flood-thrice`, `access-point`, `flood-thrice --ipv4-only` | All ten bars hold in each, also at c48b41e5. No rate or peers were given. Under load they take 26 to 33% of the air, and up to 1.5% of voice is late |
| `mesh.py bare`, with the bed's own `--interface r0` | All ten hold |
| `NODE_FLAGS='--mesh r0' mesh.py bare`, at c48b41e5 | **Seven fail** |
| `NODE_FLAGS='--interface r0 --lan e0' BASE_FLAGS='--no-radio --lan e0' camp.py`, at c48b41e5 | All five hold: stocked in 11.9 s, and `curl` in 16.1. The radio sent 19.5 kbit/s, against a bar of 20 |
| The same with `--devices 120 --megabytes 50` | All five hold: stocked in 179 s, and `curl` in 187. Their work was at the base in 6.3 s |
| `beneath.py beneath`, `beneath.py settings` | All hold |
| `faults/run Networks` | 4 of 4 hold |
| `go test ./blackbox -run OverAMesh -args -mesh -crews 2`, as in CI | Passes |
| The same with four crews, at c48b41e5 | **Fails:** owners that had lost their disks still lacked 22 items at the end. No other rule broke. With 68afbae6 they lacked 11, and too few small writes were saved besides. It was not traced, but looks like [bug 922](bugs/922-wiped-owners-wait.md) on less air |
| `harbor --mesh 50M` within 3 points of the radio, at c48b41e5 | **Missed: it is 26 points worse, and breaks Converged.** See [bug 2291](bugs/2291-one-chooser-cannot-serve-a-district.md). `small` was within 2.6 points, and is 4.0 worse since devices refuse in a jam |

The bed calls `bare` its control, and the contracts give `--mesh` only a network that routes by itself or has fast unicast. So we take `--interface` for the right flag there. No one flag holds in all four kinds.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Over a mesh or an access point

A closed mesh radio, an access point or a phone's hotspot routes by itself, and makes broadcasts dear. There, give `--mesh` in place of `--interface`:

For the service, make the same change in `systemctl edit --full cairn@`, and do not enable `cairn-radio@`.

Each device needs an IPv4 or IPv6 address that the others can reach without NAT, and UDP port 7440. It finds the others by itself, and sends each frame to a few of them by unicast: to its named crew, or else to the nearest, and to two devices of other crews. So name the crews. An island is all that IP can reach.

Where multicast does not pass, add `--seed HOST` with another device's address, and repeat it for a second. A seed is needed only until a device has met the others after its start.

The node slows down when it sees a queue grow in the network, which leaves air for voice. It sends at most `--bit-rate`, counting each frame once. Where a tunnel drops packets of over 1,280 bytes, it sends frames in halves.
**The network must carry about 12 Mbit/s of unicast for crews of six, and about 50 for busy crews of sixteen.** At 6 Mbit/s notes are saved, but photos and some reads fail, and status says that the network is too slow. An island has at most 1,024 devices.

A long mesh needs more: at 20 Mbit/s, eight crews in a row were too slow to read photos from end to end.
**On a mesh that floods, 30 devices that start at once can jam it, voice too.** Start one a second, or switch IPv6 off on that interface.
This has run only on emulated networks, so try voice beside Cairn before you rely on both.

### A virtual radio

With `--mesh` the core is the same, but its driver sends each frame by unicast to chosen neighbours, and gives it its group.

| Part | How |
| --- | --- |
| Chooser | The lowest device of an island announces itself every 2.5 s. The others report their crew, position and present neighbours to it, and it tells each whom to take. Without one they keep those, and after 5 s the next lowest takes over. Islands are joined within 15 s of meeting |
| Neighbours | A **cell** is a named crew of up to 16, or else up to 8 who stand together, and it is the core's group. Each device also has up to two **ties**, which join the cells by two separate trees. Devices whose choosers cannot join, as when one lacks a revocation, exchange frames as guests |
| Pace | Each neighbour is probed. A queue of 50 ms, or the loss of a fifth of the frames, cuts the pace to 70% of what got through. It follows the slowest neighbour down to half of the usual one's, and a slower one misses some pieces |
| Strangers | All this is sealed under the radio key, and counts only if it echoes the receiver's clock. An announcement is sealed under the incident's first key, so that revocations can spread, and is only a hint. Others are counted as `announcements_dropped` |
