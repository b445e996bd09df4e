# A newcomer's trial

A model played a new user at 5e93438e, with only the README, the manual and the program's help. It had not seen the code or the journal.

It built Cairn and ran the demo for 40 s. It then set up seven real nodes in network namespaces: two sites of three, whose vans dialled a base at 400 kbit/s. The machine's disk was overloaded, so the trial gives no times.

| Task | Result |
| --- | --- |
| build, demo, enrol, start, link | worked at the first try |
| notes through the link, and after its outage | worked |
| a photo of 1.1 MB from the other site | **failed twice after 5 s**, as `no-holder`. A later read got it whole: [bug 940](bugs/940-large-read-gives-up-beside-link.md) |
| a courier, by `export --since` | worked, but `import` took neither the stick's folder nor several files. It now does |
| revoking at the base | reached both sites. The board did not flag a status from the lost device: [bug 941](bugs/941-lost-devices-status-unflagged.md) |
| the page and the map, read in a headless browser | showed all of it. Nothing was written through the page |

## Stumbles in the manual

| Stumble | Now |
| --- | --- |
| "Base" meant the computer with the keys, the hub, and any van with room. "Link" meant both a radio neighbour and IP | [words.md](../docs/words.md); the first is the *office* |
| Island, holder, backup, group, crew and news were explained only for developers | the same |
| Nothing explained most lines of `cairn status`, or `#766ae678` | [status.md](../docs/status.md) |
| Only a link's ends show its outage, which no page said | sites.md |
| No commands for trying nodes or a link on one machine, and no service for a base | devices.md, sites.md |
| The checklist had nothing on links | checklist.md |
| The demo started 256 processes, and its report had unexplained words | README |
| The known issues used the code's words. design.md had no summary | both are rewritten |
| Importing a revocation always spoke of "a replacement that the file's incident folder does not know of" | reworded |

## The design, explained back

> Every item has one owner, who signs each version. A write counts once a second device has synced it, and a third holder is added when the air allows. Holders watch each other and replace one that is lost.
>
> Names and version numbers are small, so they are flooded to everybody. Bodies are large, so they go only where they are wanted. Neighbours compare digests of their catalogs and repair the differences. A device can therefore know that its copy is outdated without having the new one, and then refuses it. If it has evidence that it has lacked news for 40 s, it refuses those owners' items too. Clients remember the highest version that they have seen, so nothing goes backwards.
>
> Devices that stay in range of each other form a group, guess what it will read, and share out the copies by reads saved per byte. All transfers are broadcasts, so listeners gain for nothing. One scheduler gives the air to writes, then news, repairs and copies.
>
> A link is a TCP connection that makes two sites one island. A base is the server in the middle, which backs everything up. Couriers carry signed files. Revoking changes the radio key.

| That says | In fact |
| --- | --- |
| A base is the server, and backs everything up | It is optional, and nobody counts on its copies. sites.md said the second, but its example has a hub |
| Holders watch each other and replace one that is lost | Silence counts as loss only after 30 minutes, or every split would start repairs |
| Writes, then news, repairs and copies | It leaves out urgent items, and news goes ahead of repairs only within its share |
| Nothing of an owner that loses its disk | Ordering its writes afterwards is a large part of the system |

## Then, with the code: faults on real processes

These used throwaway scripts, on several commits up to 665aa517.

| Tried | Result |
| --- | --- |
| The seven nodes under kills, stops, pauses, cuts, low batteries, and empty and old disks. Six runs, three with 20% loss and devices changing sites: 19,500 saved writes, 98,000 answered reads and ranges | No loss, wrong bytes, step backwards or version outdated by over 60 s. Two writes got 507, for a cause that was not logged |
| The same while other work stalled the disk | No wrong answer, but the last reads were refused, so it shows nothing about loss |
| Joining a catalog of 26,000 on empty and old disks, as a reader and as the owner | No wrong answer. It was slow: see [many-backups.md](many-backups.md) |
| Five bundles damaged at each of five kills, amid deletions | All 900 notes right each time, and no deleted bytes left |
| Photos, 16 MiB of zeros and a TAK package, handed over by battery and then by command | All readable on the third crew alone |
| Twelve cut or changed exports of a large body | Refused, and mended by the whole file |
| Respelled records, layers, identities, revocations and TAK authorities | No silent misreading found. A record with `"people": 2.0` or `"2"` is listed as broken |
| Reading where links and large bodies meet | [Bugs 942 to 944](bugs/942-a-base-and-large-bodies.md) |
