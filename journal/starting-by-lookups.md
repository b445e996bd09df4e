# Reading and saving before the catalog has come

**M** marks what was measured, in one run each in virtual time.

**Rule 3 was taken out again**, since it served older versions ([bug 1920](bugs/1920-silence-taken-for-an-answer.md)). The figures below for 32 starts rest on it, and no longer hold. [covered-neighbours.md](covered-neighbours.md) has what took its place.

## The problem

When 32 devices came back together, they refused every read and saved no write until their catalogs were level, which takes minutes ([news-by-owner.md](news-by-owner.md)). Lookups of single items existed, but did nothing there. We logged the state of the lookup behind each refusal:

| Cause | Why |
| --- | --- |
| No write could use a lookup | The gate was the whole catalog, and an item that nobody has was never level |
| Half of them hear no level device | Only a level one could give the answer that a read needs |
| Each asked all that had echoed its greeting | That is about 25 answers for each of 32 reads a second. With the losses of a jam, one was always missing |
| Questions and answers were held to the share of states in a jam | That is 3% of the air for 48 devices, of which a level one may use its 48th |
| All 47 neighbours had a higher version than an empty disk | Half missed the first one's notice, and sent their own |
| A level device that lags a few seconds behind a busy flood called no answer sure | The whole levelling waits only 10 s for such a one |

## The rules

1. **One checker** gives a level device's version. Greetings, questions and answers tell their sender's cheapest way to a level device. A checker that is starting itself asks its own, and answers only on word that was asked for after the question came. So the asker's token still dates that word, and no age travels.
2. **A write needs that word and the displaced versions**, whether or not the level device is in doubt. Its answer has `Cairn-Joining`.
3. **Beside more than six other starts**, only the checker answers, and one of each set of level neighbours that has no link to it. The asker then tells the version three times, and whoever has a higher one objects. With fewer, every neighbour that may have news must answer, as before.
4. **A start stays a start** until it has matched a level device, if it knows a way to one. It used to call itself level after 40 s, in doubt of everything, and write without its news.

What they add on the air are further fields of `Hello`, `Lookup` and `Found`. The release before ignores them, and its sure answers still count.

## The options

| Option | Why not |
| --- | --- |
| A write waits for its owner's whole page, as planned | The order of writes reads only the item's own entry, and a name's spelling is settled before the write waits. A base's page can have thousands of items |
| A lookup asks about all held items of a page | Most reads are of items that are not held, so each still needs its own question |
| Greetings make claims, and being level follows from them | Claims had not landed. So nothing was deleted, and `news` is about 550 lines longer |
| Every start answers every lookup, but in batches | With 20 neighbours and a fifth of the frames lost, four rounds are complete only seven times in ten (arithmetic) |
| The checker names the neighbours whose states it includes | Built: the first row below. In a busy flood it seldom includes all within 8 s, and it does not hear those on the asker's other side |

## What each step gained

The rig is `shift` with empty disks and 60,000 or 70,000 items, in which 32 start at 25 s and each writes every 10 s. The figures are from 15 to 40 s after the start (M), with backlogs still asked for by filters.

| | Reads refused as `catching-up` | Writes saved |
| --- | --- | --- |
| Before, on `mid` with old disks | 100% | 0% |
| Rules 1, 2 and 4, with all level neighbours asked | 49% | 63% |
| Rule 3, and questions repeated after four hops' time instead of a quarter of a round | 21% | 89% |
| The same, if those who start ask for no backlog at all | 1.4% | 99% |

On `mid` (150,000 items), from 15 to 70 s after the start (M). The full `shift4` and `fresh4` were not played.

| Those who come back | Old disks: reads refused; writes saved | Empty disks |
| --- | --- | --- |
| Before | 100%; none of 65 | not played; all were refused in `fresh4` |
| With these rules alone | 81%; 53 of 65. The crews at work refuse 64% themselves | 18%; 56 of 65, with the fix of [bug 1831](bugs/1831-starts-level-on-each-others-word.md) |
| With claims and the backlog's stream too, before those had landed | 4.6%; all | 10.9%; 60 of 65 |

So the bar of 5% is missed with empty disks. A further 28 to 33% of their reads miss as `channel-busy`, against 10% at work: their caches are empty, and they fetch nothing ahead until they are level.

Nearly all of those refusals are on devices that need a checker between them and a level one, in a full jam. In a third the word had lapsed, in a quarter none had come, and in a quarter a second group of level neighbours had not answered. Asking at full pace for twice as long, and telling more ways, gave 11.9%, and was not kept.
A question for each read is the wrong tool for such air. Once a page has come, one broadcast of a level device's heads could confirm all its items for all who hear it. That is not built.

**Wrong guesses.** We took the other starts for the only crowd, but waiting for level neighbours at the edge of range caused four refusals in ten. And one objection was not enough: at 10% loss, one seed in 15 served the older version. Each telling now gets its own.

## What is left

- A read of a name that nobody has still waits for the whole catalog.
- A device with a link has no lookups until its far ends are level.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Never backwards

- While a large catalog is coming, it gets level in each item that is read or written first, and gives the version, conflict and follow-ups that its level neighbours would. If it hears none, starting ones ask for it.
- It waits up to 10 s for a neighbour that is itself catching up. If all its neighbours are starting too, it waits while they lack a neighbour's news. If none of them leads to a level device, it goes on in doubt after 40 s. It also waits for its neighbours' word of displaced versions, unless they fall silent.
- A hidden sender can drown the neighbours that have news. So a read without a floor, or with `min=0`, waits until 4.4 s after the start (at 2 Mbit/s), unless the item's owner has answered the greeting. If an answer shows news, the read waits for that too. If its wait ends first, it gets `catching-up`, unless it has `older=ok` or the owner has vouched for the version. A read with a higher floor has only its floor.
- With `--mesh`, starting devices that have found only each other greet on for 12.5 s, since the rest may be choosing a new announcer.
- A device with links also waits 5 s for them to connect, or 15 s for a handshake and for a device that has dialled it before. Both count anew from its first connection. It then waits for the news of every far end. After 40 s it goes on in doubt, once it has its own items. It also waits while a far end lacks news since its own start: for 40 s if it has a neighbour, and otherwise until that has come.

### Joining

A large catalog takes half a minute or more to come. Meanwhile a starting device **looks up** each item that is read or written. One neighbour, its **checker**, gives a level device's version. A checker that is starting too passes the question on, by the way that its greetings tell. The others that echoed the greeting say which version they have, any other tells a higher one, and a holder says that it holds it.
Beside more than six other starts, the others are asked only once the checker's version has come.
Beside a stream, a level device answers for each neighbour that it **covers**: it is known to have all that the neighbour had when the joiner met it. Level devices tell whose states they include, and starting ones tell their **pedigree**: the disk and the level devices that their versions are from.

A write goes ahead once the device has the highest version and its follow-ups. A read also needs a level device that does not doubt the owner.
After 40 s the joiner is in doubt itself. It then serves an item for 2 s after each such answer from a neighbour that has been in its island for as long.

Every state has a sum of what its sender knows of displaced versions. A starting device is not level, and answers no read or write, until it has all that the sums of those who vouch for it stand for. It gives up on one that has been silent for 18 s, or after 3 s if that one may be out of reach and it has all of another's.

A starting device that lacks news, and greets three times without asking for any, is taken to be drowned. Its neighbours repeat their echo through two hushes, and reads without a floor wait for that. One that cannot wait so long asks the item's owner for its echo, if that is a neighbour.

After its first 2 s, a starting device's backlog gives way to waiting reads and worthier copies.
