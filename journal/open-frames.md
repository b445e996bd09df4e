# Open frames: how a release adds to what an earlier one reads

**Problem.** Frames went from format 9 to 13 in one day, under a rule that they would only be added to. Devices of different formats share nothing, so every upgrade had to reach all devices at once.
No test met an older build, and the rule could not be kept where it mattered.

## What was closed

| Place | In format 13 | Now |
| --- | --- | --- |
| The state in beacons | Its flags lay below a count, and echoes filled the rest, so no flag could be added | Fields in front of the message |
| Notices | Entries had no length, and all four forms were taken | Fields in front of each. The head is 1 more, so that it is never 0 |
| A link's messages | An unknown kind, or an unknown flag of a standing, ended the link as nonsense | Unknown kinds are skipped, even before the hello. Fields in front of any message |
| A link's hello | The list of revoked devices took the rest | Fields after the format. The rate is 1 more |
| A commit | It had tags and lengths, but the known fields could fill 63 of the 64 bytes. Signing a write again copied unknown fields | Up to 255 bytes within `MaxHeadBytes`. Only known fields are signed again |
| Custody | New ops were skipped. But many bodies end in a list or a commit, and a message beside one did not pass relays or links with it | Fields in front of the op |
| Word of devices | Entries had no length | Fields in front of its age, which is never 0 |
| The list of revoked devices | Any further bytes would have been read as names | Fields between or after its entries |
| Wants, pulls, inventories, pieces, sums, plans, needs, proofs, lookups, the lobby | Each ends in a list or in data. A message of a new kind beside one could be sent in another frame, and would have taken a revocation out of the lobby | Fields in front of the message. One for an entry names that entry |

## The mechanism

| Option | Costs while nothing is added | Verdict |
| --- | --- | --- |
| Every field of every message gets a tag and a length, as in protobuf | about 2 bytes for each of a notice's 5 to 9 fields, on 25 | too dear, and every parser would be written again |
| A length for each notice and word, with fields at its end | 1 byte each: 4% of a notice | opens only the lists that get it |
| A flag in each message's head | nothing, where a bit is free | none was free in a want, and each place would have its own rule |
| A message of a new kind beside the old one, as before | nothing | cannot hold back the message that it adds to, and is lost by relays |
| **A zero byte, a length and the fields, wherever the next byte is never zero** | nothing, but for the 1 in 128 sizes whose head gets a byte longer | chosen |

Fields cost 2 bytes for the place and 2 for each field. The list itself is `field.List`, in a package below `wire`, because `wire` imports `item` and a commit needs it too.
Its lengths are varints. Earlier releases signed one byte of length, but never a value of over 96 bytes, so their commits read the same and nothing stored has changed.
6,000 commits that 8756eff2's own test had made, with up to 161 bytes of further fields, were read and written again byte for byte.

**Relays.** What a device passes on whole keeps its unknown fields: commits, custody's messages and the list of revoked devices. What it tells in its own words loses them: notices, word and wants.
Keeping those as opaque bytes was considered for word of devices. But an old relay cannot know when such a field is out of date, and would pass on yesterday's battery under today's word. Unknown is the honest answer.

## Must be understood

Skipping the message is not enough. If the state and the notices are both unreadable, no gap opens, and the device serves old copies beside a neighbour that has the new one.
`TestNewsThatMustBeUnderstoodAndIsNotStopsTheServingOfOldCopies` shows that with the doubt taken out. With doubt but no alarm, a device one hop further still does so.
So by radio the device doubts all owners and raises the alarm, through the rules that a gap uses. A sender that is not yet proven to be live causes only the doubt, and gets a challenge.

A link tells each notice once, and its far end then counts as level. So skipping one would be good news for ever. The link is closed instead, before the packet is acknowledged, and joins no island.

**Wrong at first.**
- A too-new message ended its frame. The proof comes last in a frame, so its sender could never have been proven. Now only that message is left out.
- The release stood in front of the hello. A build of format 13 would have called that nonsense, and not named the format. It follows the format now.
- Being behind was a risk in status. That shows on every rescuer's page for as long as an upgrade takes, and no promise is at risk. It has a line of its own.

## The ways in for what is planned

| Addition | Way in | Beside an earlier release |
| --- | --- | --- |
| Doubt that names owners | a field of the state and of a standing | the digest and the lots must stay true, and it doubts as widely as today |
| News that stays at its site | a field of a notice; a field of the hello says what the far end wants | a far end that has not said so gets all news. Its radio neighbours must then take all that it has, or it never gets level with them. **This is the hard one:** the digest is of the whole catalog |
| News that replaces today's comparison | new kinds beside the old ones | it still asks in the old way, and must be answered for one release. Otherwise the state must carry the bit, which stops it |
| A device's site | a second signature of the incident, in the identity file and in a field of word or of a hello. The certificate itself is fixed | it ignores both |
| Lookups through links | new kinds on a link | no answer, which must count as unknown |
| Pooled counts of reads, crew libraries, stocking | new kinds; fields of plans and inventories | it fetches for itself |
| Coded placement | a new kind, or a piece's two free encodings | it drops those pieces, and is sent plain ones |
| New packings | a field of wants and hellos says who reads one; a notice's field has the size | a commit signs the true body, so a holder repacks for it. Sent the new form, it refuses the version |
| Fleet state | a field of word | unknown beyond it |
| Retire orders | a new kind, on the air and on links | it neither obeys nor passes them on, and keeps offering the names. Later devices must keep those in the digest that they show it |
| Ties of a mesh | a field of the beacon, or a new kind | none known |

## The release

A device tells `wire.Release` with its name: in its first three beacons, and then in every eighth, for 5 bytes. Word of a device has it in those beacons too, and in all where it differs from the teller's own. On a link it is in the hello and in every word.
It counts only for the run that told it, since any restart may be an upgrade. The build's time was no use for this, since a build from a source archive has none.

## The price

`cairn lab sim small --seconds 600 --measure-from 200`, on new seeds. Each cell has 8756eff2, and then the same with only this change. No promise was broken.

| Seed | Beacons, s of air | News | Custody | Miss, % | Fresh, % |
| --- | --- | --- | --- | --- | --- |
| 9141 | 31.17, 31.44 | 1.96, 2.01 | 10.42, 11.05 | 27.99, 28.52 | 70.9, 70.5 |
| 9142 | 31.97, 31.96 | 2.52, 2.56 | 8.40, 8.92 | 27.86, 28.01 | 71.2, 71.1 |
| 9143 | 30.57, 30.41 | 1.58, 1.47 | 7.76, 7.86 | 19.78, 19.82 | 75.9, 77.0 |

Beacons and news together took 99.77 s before, and 99.85 s after. The miss is higher on all three, by 0.04 to 0.53 points. Custody's messages have the very same bytes, and yet their air moved by up to 6%.
So this is probably how far two runs part once one frame differs, but three short runs cannot show that. The machine had no room for whole ones.

## The check of mixed releases

`TestMixedReleases` builds one pinned commit, and plays a plan of 32 devices with every second on that build. The earlier build plays the lab, since the lab prepares the data folders and only a later build opens both formats.
A plan with faults cannot be much shorter than 160 s, since it ends with the promised minute. With its builds it took 191 s on a busy machine, and it runs beside the plans of 5 minutes.
It failed when it should: with the pin just before a change of the offer's layout, it broke four rules, and 26 of 136 writes ended as unconfirmed. `TestTheFormatStays` fails within the quick tests if the number or the frame's layout moves.

## Tests that changed

| Test | Change, and why |
| --- | --- |
| `TestWhatALaterReleaseAddsToFramesIsSkipped`; `largestCommit` and `TestACommitKeepsFieldsThatThisBuildDoesNotKnow` | Their unknown kinds and tags were 200 and above, which now means "must be understood". They use numbers below 128 |
| The last of those | It demanded that 75 bytes of further fields be refused, which is the limit that was lifted. It now has a cut field and one that must be understood, and `TestFurtherFieldsTakeTheRoomThatACommitLeaves` has both edges of the new limit |
| `finder_test.go`, `finder_news_test.go`, `hostile_test.go`, `rumours_test.go` | They write notices by hand, whose head is 1 more |
| `codec_test.go` | Its type `field` is renamed, for the new package |

No simulated owner can sign unknown fields, so commits with those are tested in `item` and `custody`, without the checker.
