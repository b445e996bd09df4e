// Package field is how a release adds to what an earlier one reads: with fields that each have a tag and a length.
// A device skips those that it does not know, and a field that is missing means "unknown".
//
// # Adding to a frame
//
// A fleet is never upgraded in one moment, so each release shares the air with the one before. The frames' format
// stays at 14, and no message's layout may change. A release adds new kinds of message, new ops of custody, and
// further fields (model/wire/further.go), each of which has a tag and a length. A device skips what it does not know.
//
// Where fields go, and what an earlier release does with them:
//
//   - To add to any message, in a frame or on a link, put them in front of the message (model/wire/outbox.go AddWith).
//     For one entry of a list, name the entry in the value. It drops them.
//
//   - To add to a notice, or word of a device, put them in that entry, where its reader calls Further. It passes the
//     entry on without them.
//
//   - To add to a message of custody, put them in front of its op. It relays them unchanged, also over links.
//
//   - To add to a link's hello, put them after the format. It drops them.
//
//   - To add to a commit, put them in Extra: up to 255 bytes, as far as the commit's other fields leave room. It
//     stores and sends them unchanged, but leaves them out if it signs the write again.
//
//   - To add to the list of revoked devices, put them in front of an entry, or after the last. It takes the list, and
//     passes it on unchanged.
//
// The rules are:
//
//   - Every addition must be safe to lose. A missing field means "unknown", never "none" or "as before". What a
//     message already has must stay true by itself.
//
//   - Negotiate nothing, since a broadcast has many listeners. A device may say in a field what it can read, such as a
//     new packing of bodies. Whoever has not said so gets the old form.
//
//   - Never use a number again. Kinds, ops and tags run from 1 to 127. Fields count towards a message's size, and a
//     full piece leaves them few bytes.
//
//   - Raise wire.Release with the first change after a release, and set earlierCommit in blackbox/mixed_test.go to
//     that release.
//
// A release that judges doubt in another way can still stop those that are behind from serving some owners: every
// device obeys and passes on a claim on nobody (core/catalog/claims/claim.go Alarm).
//
// The top bit of a kind, op or tag says that it must be understood. It is a last resort, because it stops the devices
// that are behind.
//
// What a device does that does not know it:
//
//   - by radio: takes nothing more from that message, and asks for an upgrade in its status. It doubts every owner,
//     and makes such a claim, until it has heard no such message for 24 s. So the sender must repeat it for as long as
//     it matters.
//   - on a link: closes the link, and says why. The far end still owes it that news.
//   - in a commit: neither stores, serves nor confirms the version, though its news retires older copies. A release
//     that stores such commits must raise the folders' format.
//   - in a revocation: ignores the bit of a signed list, since refusing that would keep a lost device trusted. It
//     drops any other such message, since a finder could have sent it.
package field
