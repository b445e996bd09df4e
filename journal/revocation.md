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

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Revoke it

The file lists every device revoked so far and holds a new radio key, so carry it like an identity file, and then delete it. It cannot be undone.
Joined files are taken whole.
Revoke a broken device too, unless you have kept its identity file for a spare. Until then nobody can tell it from one in another island,
so if its backups are gone too, the last copies of its items are only evicted last, within a tenth of the budget, and another for large ones. No import evicts those. That begins after 30 minutes.
Its group does more once it *drops out*, which is to go unheard, alone or with others. They begin within about two minutes, and after 35 minutes turn those copies into backups, up to a quarter of their budgets.

Devices pass the list on ahead of other news, and hand the key pairwise to those that are not revoked. Once `cairn status` on a device shows `revoked`:

- It no longer hears the lost device, counts that disk as lost, and makes new backups.
- It checks each backup of its items again, and replaces those that are missing. A holder that is out of reach is asked when it is next heard of, or given up after the usual 30 minutes. It is given up at once if its receipt could be forged.
- It forgets what others have said of discarded versions and ended conflicts. Readers are told of those again until it meets word from the sound device that ended them.
  A conflict stays ended if its sound owner has signed that, and the signature has come.
- Within 5 minutes it turns its copies of that device's items, handed-over ones too, into backups, unless a neighbour has one. That stops at half of its copy budget.
- It keeps the versions that any sound device had accepted before it heard, flagged as revoked, and takes no others under that key. An export brings them only if a sound device that knew of the revocation made it.
  Listings also flag a replacement's versions that are not held, since only the signature tells them apart.

**Deletions until then cannot be undone**, and neither can edits, except from an earlier export: nothing tells them from the owner's own.
Any that reach a holder later erase nothing. Its backup stays as a displaced version, also after a replacement has written or restored the item.

### Replace it

Start the spare with that file and an empty data folder. It has the same name and the next generation, fetches the items, and can write them.
To revoke the spare in its turn, write `crew1-ada/2`. From a copy of the incident's folder that is older than the spare, write `crew1-ada crew1-ada/2`.
`import` exits 2 on a device that the list revokes, since that tells nobody. It also exits 2, and names it, if it knows of a spare that stays trusted and that the file's folder did not know.
An item loses its flag with its next version. If the lost device turns up, `cairn export` still works on it.

### Limits

- A device that has not heard yet, or has lost its disk since, or has restarted on a card that took no write since, trusts the lost one until it gets the new key. What it accepts meanwhile reaches everybody, flagged. On an empty or copied folder it first gives its radio neighbours half a second to offer the list, and up to 5 s to hand over the key. Over links it trusts whoever connects first, so import the file on a wiped base before you start it.
- Versions and names that a finder has invented stay in every catalog. Such an item is read only with `older=ok` until its owner answers. Each revoked key gives a catalog more room. One that is full even then takes a new incident, and `restore`.
- The finder keeps what was sent under keys that it had, and can still jam, read the list, and see who asks for the key. Anybody can see that radios are sending, and a fixed ID for each.
- A replacement can write above any version that a finder signs, unless an earlier release enrolled it: revoke and replace it again then. Another body that a finder signs under a lost version's number passes `restore`, flagged.
- The list holds 3,700 names of 10 bytes. Beyond that, make a new incident and `restore`. A link carries all of a new list ahead of its news, 16 bytes for such a name.
- Revoke from one incident folder. Devices with lists from two copies share nothing, and say so, until one list has all the names.
