// Package pack gives a body the form in which it is stored and sent: the body itself, one zstd frame,
// or the text form, which stores coordinates, times and UUIDs as numbers. The true size, which its owner has signed, tells
// the first from the others, and the first byte tells those apart. Each form needs nothing but itself, and must stay readable for ever.
//
// The functions are pure, and safe for concurrent use. Their coders take megabytes, so they are shared, and freed when idle.
//
// # Packed bodies
//
// The owner packs a body if that makes it shorter, and it is then stored, sent, ranked and charged to the copy budget
// in that form. Coordinates, times and UUIDs in a text are stored as numbers, and the rest by brotli. Other bodies,
// and texts for which that gains little, are packed by zstd. GeoJSON layers shrink about 26 times, tables 8 and prose
// 2; photos and archives stay as they are.
//
// Which size counts where:
//
//   - bytes, Content-Length, the limits on a write, an export: the true one.
//   - used_bytes, the copy budget, whether a keep fits: the packed one.
//
// The commit signs the true size and digest. A stored body needs nothing but itself, and never unpacks to more than
// that size. While a device hears one that knows only zstd, it sends that form. Deltas are made between true bodies. A
// body that an earlier release stored stays as it is on that device, and is packed when it is sent.
package pack
