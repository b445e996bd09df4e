# Revoking a lost device

Every device had the one radio key and a certificate that never ended. A finder could listen for ever and delete that device's victim records
everywhere. The remedy was a new incident, into which exports did not carry over.

## Which of its versions stay

Those that a sound device had accepted must stay, or a real victim record vanishes, and no others may come in. The options, weighed on paper:

| Option | Trouble |
| --- | --- |
| Refuse versions above a time or number | The finder signs any time, and base cannot know the last real version. |
| Each device checks commits against its catalog | Notices are unsigned, so the finder raises the catalog first. Devices that refuse a deletion which others took never get level again. |
| Witnesses sign what they had accepted | A signature for each version and device, to be stored and spread. |
| **Take the list only together with the new key** | A device trusts the finder for one more round trip. |

With the last, all that a device hears afterwards comes from devices that did the same, so what they hold they had accepted before. News, transfers
and custody check nothing. Only `import` does, because a file vouches for nobody.

The first plan spread the list by itself, with the key following. A list that crossed a failing link alone would then have silenced an island in which
nobody had the key, and a finder could have carried it there on purpose. Staying on the old key meanwhile needed the checks of the second option.

## What the list names

Incident folders of format 1 record names but no keys, and commits have no generation. So the list names the one key that stays valid, which base derives
from its own secret, and every other key of that name is revoked. Certificates and commits are unchanged. The radio key is derived from the list's
content, so two copies of the folder agree whenever they have revoked the same devices.

One signed list in one frame needs no protocol to compare lists, at the price of a limit on its length. With serial numbers, a folder restored from a backup
could have let a revoked device back in. A list therefore replaces only one that it wholly contains.

## Handing over the key

Offers, requests and grants go under a key derived from the incident's first, which everybody has however many changes they have missed. They have a
counter of their own, since neighbours count a gap as lost frames. A request names the device that made the offer, so a crowd needs no suppression.
About one other answers too, or a finder could make offers and never answer.

Each device waits for a turn that grows with its neighbours. Seconds until all have the key, in the simulator, over three seeds:

| Turn for each neighbour | 16 together | 200 together | 640 together | 9 crews of 8 in a chain, fetching |
| --- | --- | --- | --- | --- |
| 20 ms | 0.6 to 1.8 | 7.8 to 8.2 | 24.8 to 25.4 | 2.8 to 3.4 |
| 10 ms | 0.8 to 1.6 | 4.6 to 5.2 | 13.4 to 14.8 | 2.0 to 2.8 |
| **5 ms** | 0.8 to 1.6 | 2.8 to 3.6 | 8.6 to 10.2 | 1.8 to 2.4 |
| 5 ms, at 1 Mbit/s | 0.8 to 1.6 | 3.0 to 3.6 | 8.4 to 10.2 | 2.2 to 2.4 |

The first guess, 20 ms, was too careful. A hand-over takes about 4 ms of air, so nothing below 5 was tried. Until it ends, a crowd is two islands.

## The lost disk

Passing on word of a new disk for the revoked name would have reused what custody does for a wiped one. But an island that hears late would then tell
everybody that the replacement's disk was lost. Each device instead gives up what it had placed with that name before it took the list.

## Unpacking

The index is written twice. A spreadsheet that saves a CSV changes its separators, numbers and quotes, so `restore` reads only the JSON.

## Leads that were no bugs

These were judged by reading.

| Lead | Why not |
| --- | --- |
| picture.md's first example fails with no position | The command says to give `--place LAT,LON`, and now the manual does too |
| R3.15: the catalog only grows, and the list ends at 80 names | The list now [takes several frames](bugs/1350-list-ends-at-80-names.md). The catalog has a stated bound, and refuses with its cause. A finder can reach that: see [1285](bugs/1285-invented-names-outlast-revocation.md) |
