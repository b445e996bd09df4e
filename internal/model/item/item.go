// Package item defines what every other package talks about: items, their
// names, their versions and the signed commits that make a version.
package item

import (
	"crypto/sha256"
	"encoding/binary"
)

// Limits on what a client may write.
const (
	MaxBodyBytes  = 262_144 // in one piece; see MaxLargeBytes
	MaxNameBytes  = 255
	MaxTypeBytes  = MaxGivenTypeBytes + aboutBytes + sameMarkBytes // as it is stored
	MaxOwnerBytes = 63
)

// Key stands for an owner and a name together.
type Key uint64

// KeyOf returns the key of owner/name.
func KeyOf[Text string | []byte](owner, name Text) Key {
	text := make([]byte, 0, 128) // on the stack, since a start finds the key of every name
	sum := sha256.Sum256(append(append(append(text, owner...), '/'), name...))
	return Key(binary.BigEndian.Uint64(sum[:]))
}

// Version orders the versions of one item. It is positive; 0 means none.
type Version uint64

// MaxVersion keeps versions exact in JSON.
const MaxVersion Version = 1<<53 - 1

// VersionRandomBits is how many low bits of a version are random. Above them
// stands the owner's clock in seconds, or a higher count.
const VersionRandomBits = 20

// LatestClockSecond, in the year 2174, is as far as a clock is believed.
const LatestClockSecond = 3 << 31

// MaxUnsignedVersion is the highest version that is believed without its owner's signature. So
// neither a wrong clock nor false news can use up the two thousand million versions above it.
const MaxUnsignedVersion Version = (LatestClockSecond+1)<<VersionRandomBits - 1

// DeviceID stands for a device's name on the air. It is never 0, and enrolment
// refuses a name whose ID is taken.
type DeviceID uint32

// IDOf returns the ID of the named device.
func IDOf(device string) DeviceID {
	sum := sha256.Sum256([]byte(device))
	return DeviceID(max(binary.BigEndian.Uint32(sum[:]), 1))
}
