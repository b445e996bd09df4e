// Package store keeps a device's catalog, bodies and notes across crashes.
//
// Each body is an immutable file whose name gives its version and role, so the
// folder alone says what is held and what must not be served or evicted. The
// rest is in one checksummed log. Small bodies move into bundles once they are
// many, and keep their names there.
//
// Calls change memory, and the disk follows in batches, which a driver may run
// on another thread. Apart from that a Store is not safe for concurrent use.
//
// # The files
//
// cairn node --data holds everything but the identity file, unencrypted. After a revocation that includes the radio
// key. Stop the node before you copy it.
//
//   - format: the format, incident, device and disk ID.
//   - log: the catalog, backups' partners, notes, the clock.
//   - KEY_VERSION_BYTES_SAVEDMS.ROLE: one version: commit, then body. KEY starts the SHA-256 of OWNER/NAME. A zero
//     before SAVEDMS marks a lower bound.
//   - NUMBER-CHECKSUM_GONE.ROLE.bundle: up to 64 small versions.
//   - reserve: the room for one more bundle, which is spent on a full disk.
//   - revoked-COUNT: the list of revoked devices and its radio key, as in the log.
//   - settings: keeps, the crew and the copy budget, as in the log.
//   - outbox/: queued writes.
//   - unsure-names, haunted: after a failed sync or an unreadable bundle: names to redo; a mark that has every start
//     drop outdated copies.
//   - *.tmp, *.standin, *.retired, *.damaged: scratch; a file whose own inode is bad; a note that such a file stays
//     out of use; bad files, kept for you until their item is deleted.
//
// ROLE is copy (evictable, and synced within a minute), pinned (an own item or a backup), pending (not yet on two
// devices) or displaced (written over unseen, or kept for a day by an earlier release). Only the first two are served;
// internal/core/replica/holding/life has the table of transitions.
//
// A body's signature is checked at its first use after a start, then a CRC-32C at every use. Every 2 s one synced body
// is checked on the card, and after a read error all that a partner counts on.
//
// # Slow, full and failing disks
//
// Writes and syncs run beside the node, in batches, and copies are declined first when those pile up. A client's read
// holds up the node for 50 ms at most, until its wait ends. A read that the card has not answered in 1 s is tried
// again later, and refused (catching-up) when its wait ends.
//
// Before a version is first served, its catalog entry and the removal of older files are synced, so that no crash
// takes the device back. For a small copy that waits for its first read, or at most 10 s.
//
// Other changes of the catalog are synced within 10 s, or within a second once there are 500.
//
// A copy is synced 30 to 40 s after it came, when the disk is idle and Linux has written it back anyway. So a power
// cut costs the copies of about the last minute.
//
// A disk that is stalled (3 s), full, read-only or failing confirms no write, but serves, exports and repairs what it
// has synced. cairn status gives the system's reason, and recovery needs no restart. What a failed sync was to save is
// written again.
//
// What the node does, by case:
//
//   - is full: evicts copies, then kept items, for a write, a backup or a queued write. The outbox leaves the room
//     that saving its largest write takes. The log has up to 256 KB allocated ahead. If another program keeps taking
//     all room, queued writes wait, and reads of new versions are refused once that is spent.
//   - stalls for 30 s: tells its partners not to count on it, so that they make new backups.
//   - stalls under the outbox for 10 s: answers writes as unconfirmed, and still lists the outbox.
//   - fails every sync at a start: serves the own items and backups that were saved more than 2 s before it failed,
//     and exports all.
//   - is unmounted: stores nothing, and goes on once the same folder is back.
//
// # After a crash or damage
//
// What the node does, by case:
//
//   - a torn or damaged end of the log: cuts it off; neighbours supply up to 10 s of news again.
//   - damage inside the log: skips about 1 KB.
//   - no log, or a bad sector in it: rebuilds the rest of the catalog from the bodies, with their ages as lower
//     bounds; partners and notes are lost, but not those in settings.
//   - a bad inode: treats that file as missing, and asks for fsck in cairn status. The writes of a mended outbox/ are
//     listed as refused.
//   - a bad body: drops a copy, and fetches a pinned one again. Each start looks whether a .damaged file that it lacks
//     is sound after all.
//   - a bundle whose lines are damaged: finds its pinned members by their signatures, gives each a file, and removes
//     it. Copies in it are dropped.
//   - a bundle with a bad sector in its lines: does the same with the rest, but removes it only at a start that lacks
//     no pinned body.
//   - such a bundle on a full disk, or a wholly unreadable one: counts its members as lost, fetches the pinned ones
//     again, and tries it at the next start.
//   - a missing or unreadable body: counts it as lost, but tries the file again, every 2 s at first and then at least
//     once a minute.
//   - a bad or missing format: restores it from the log, or takes a new disk ID.
//   - a revoked-COUNT above any list that it can read: shares nothing until a neighbour or a file gives it the list
//     again.
//   - another device's or program's folder, or a newer format: refuses to start, and changes nothing.
//
// # Device time
//
// Ages are counted on the folder's own monotonic clock. A start adds the wall time since the last run. If that is
// negative or over five years, or the machine has rebooted with no real-time clock or an unset one, the ages from
// before are lower bounds. A neighbour's better age corrects them.
//
// # Formats
//
// Folders are of format 6. Opening an earlier one raises it, after which older builds refuse it. Until a full disk has
// taken the new number, nothing else is written. cairn export --data only reads, so it raises nothing.
//
// A version has the same bytes on the disk, on the air and, unpacked, in an export: go doc ./internal/model/item
// Commit.Append has them. A commit may have further signed fields, which a build that does not know them skips and
// passes on. The log is a run of frames: FF 43 4C FE, a CRC-32C of the rest, a 4-byte length, and records
// (internal/storage/store/records.go). Once half of it is outdated, it is written afresh in parts, between other
// batches. Meanwhile the card needs room for both.
package store
