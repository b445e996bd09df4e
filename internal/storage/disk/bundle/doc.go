// Package bundle lets small files share one, since each would otherwise take a whole block of the disk, and a sync.
//
// A file is first written on its own, or "loose", or else waits in memory. Later Tidy moves many into a bundle, unless Create has put them in one at once. Members still read,
// rename and remove by their own names. A bundle is synced before it takes its name, and its content never changes.
// Its name says which members are gone, so a removal is one rename, and needs no room.
//
// The old place of a file is given up only once the new one is durable. So a crash may leave two, but never none.
//
// # How the store uses bundles
//
// Once a folder has 48 copies of up to 8,192 bytes, or 256 pinned versions of up to 4,096, they move into bundles of
// about 64 KB in the background. That is also how an earlier release's folder is converted. From then on a new small
// copy waits in memory for the next bundle, for up to a minute, so a kill can cost it. On a card whose last batch took
// 0.2 s or more, pinned versions of up to 32 KB that come together go straight into bundles, for one sync a bundle.
// Any other version is first written and synced as a file.
//
// A bundle has a line NAME SIZE for each member, an empty line, and then the members' bytes. CHECKSUM is the CRC-32 of
// those lines. GONE is in hexadecimal, and has bit n set if member n, counted from 0, has been removed. A bundle is
// synced before it gets its name, and its content never changes.
//
// What the node does, by case:
//
//   - a member is removed: renames the bundle.
//   - a member takes another role: writes it as a file again.
//   - a removed member was pinned, or its item is deleted: erases it within about 10 s, by moving the others into a
//     new bundle. On a full disk it drops those if they are copies, and otherwise uses the reserve.
//   - over a fifth of the bundles' blocks are of no use: rewrites the emptiest.
//
// The budget counts bytes. On the card, a budget of notes takes up to 1.5 times that and 2 MB. Pinned versions just
// over 4 KB take twice their size.
package bundle
