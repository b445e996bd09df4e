// Package medium is the air that the simulator and the emulator share: frame
// queues, carrier sense, backoff, collisions, fading and loss, exact to the
// event inside each tick. The same seed and calls give the same result.
//
// A driver repeats: Move devices and Send their frames, Step, then collect
// Heard and Left for each device.
//
// # Settings
//
//   - bits_per_s, by default 2000000: channel rate.
//   - range_m, by default 150: mean distance at which all is lost.
//   - sense_range_m, by default 250: how far a sender senses others.
//   - backoff_slots, by default 32: Linux uses 16.
//   - loss, by default 0.02: on a short link.
//   - fade, by default 0.1: relative standard deviation of a link's range.
//   - position_error_m, by default 5: standard deviation of a fix; negative for none.
//
// # Sending
//
// The radio queues 16 frames, which cannot be withdrawn, and tells the node as they leave. A frame of n bytes takes
// 192 µs plus the time of n + 64 bytes. A sender waits for idle air, then for 50 µs and a random count of 20 µs slots,
// which freezes while the air is busy. Counts that end together collide.
//
// # Receiving
//
// A receiver loses a frame:
//
//   - while it sends;
//   - if an overlapping frame comes from within range_m, and from less than twice the sender's distance;
//   - by chance: loss up to 70% of the link's range, rising linearly to 1 at its range.
//
// A link's range fades, alike in both directions: it is drawn every 2 to 6 s, within two standard deviations.
//
// A good link is shorter than 70% of range_m, and joins running devices that send and hear. Islands are the components
// of good links. They decide only when the checker requires progress.
//
// # A mesh
//
// With unicast_bits_per_s or --mesh 50M, the radios of lab sim and lab up route by themselves, and each device runs as
// with --mesh. Ranges, fades, losses, islands and the checker stay the same.
//
//   - A packet follows the way of fewest expected tries, as that was up to 2 s before. Each hop gets seven tries, and
//     a device queues 256 packets.
//   - A try takes the time of n + 64 bytes at that rate, and 20 µs more, or 250 µs at 10 Mbit/s and below. Nothing
//     collides: a sender waits until neither it nor its next hop senses another.
//   - Every device sends each multicast three times, at bits_per_s.
package medium
