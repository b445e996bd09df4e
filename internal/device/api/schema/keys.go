package schema

import (
	"crypto/rand"
	"strconv"
	"strings"
	"time"
)

// MaxRepeatAfter is older than any version. A longer time counts as this.
const MaxRepeatAfter = 20 * 365 * 24 * time.Hour

// KeyMaker makes idempotency keys that carry the time of their first use, so that a repeat
// by a person can be dated. Only a maker takes an age from its own keys, since the time is by its clock.
type KeyMaker string

// The makers of keys.
const (
	NodeKeys   KeyMaker = ".node"
	ClientKeys KeyMaker = ".client"
)

const overMark = ".over"

// New returns a key for a write that is about to be sent.
func (m KeyMaker) New(wall time.Time) string {
	return rand.Text() + string(m) + strconv.FormatInt(wall.UnixMilli(), 10)
}

// NewOver is New for a write whose item has this version, which proves that its repeats are later than that.
func (m KeyMaker) NewOver(wall time.Time, version uint64) string {
	if version == 0 {
		return m.New(wall)
	}
	return m.New(wall) + overMark + strconv.FormatUint(version, 10)
}

// WithPrefix lets a device's Listing.KeyPrefix take the place of some of a new key's random letters.
func WithPrefix(key, prefix string) string {
	const longest = 8
	if len(prefix) > longest {
		return key
	}
	return prefix + key[len(prefix):]
}

// Made reports whether a key is this maker's.
func (m KeyMaker) Made(key string) bool {
	_, _, ok := m.parse(key)
	return ok
}

// MadeAt returns what the wall clock of a key's maker showed, or the zero time if it is neither's.
func MadeAt(key string) time.Time {
	made, _, ok := NodeKeys.parse(key)
	if !ok {
		made, _, _ = ClientKeys.parse(key)
	}
	return made
}

// Over returns the version that a key was made over, or 0.
func (m KeyMaker) Over(key string) uint64 {
	_, over, _ := m.parse(key)
	return over
}

func (m KeyMaker) parse(key string) (made time.Time, over uint64, ok bool) {
	random, rest, _ := strings.Cut(key, string(m))
	stamp, version, hasVersion := strings.Cut(rest, overMark)
	ms, err := strconv.ParseInt(stamp, 10, 64)
	if err == nil && hasVersion {
		over, err = strconv.ParseUint(version, 10, 53)
	}
	if err != nil || len(random) != len(rand.Text()) {
		return made, 0, false
	}
	return time.UnixMilli(ms), over, true
}

// Age returns the time since a key was made, or 0 if it is not this maker's.
// It rests on the wall clock, so it proves no order. If that has been set back to before then, it is 1 ms.
func (m KeyMaker) Age(key string, wall time.Time) time.Duration {
	made, _, ok := m.parse(key)
	if !ok {
		return 0
	}
	return min(max(wall.Sub(made), time.Millisecond), MaxRepeatAfter)
}
