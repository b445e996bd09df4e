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
// by a person can be dated. Only a maker reads its own keys, since the time is by its clock.
type KeyMaker string

// The makers of keys.
const (
	NodeKeys   KeyMaker = ".node"
	ClientKeys KeyMaker = ".client"
)

// New returns a key for a write that is about to be sent.
func (m KeyMaker) New(wall time.Time) string {
	return rand.Text() + string(m) + strconv.FormatInt(wall.UnixMilli(), 10)
}

// Age returns the time since a key was made, or 0 if it is not this maker's.
// If the clock has been set back to before then, the key may be of any age.
func (m KeyMaker) Age(key string, wall time.Time) time.Duration {
	random, stamp, _ := strings.Cut(key, string(m))
	ms, err := strconv.ParseInt(stamp, 10, 64)
	if err != nil || len(random) != len(rand.Text()) {
		return 0
	}
	if age := wall.Sub(time.UnixMilli(ms)); age >= 0 {
		return min(max(age, time.Millisecond), MaxRepeatAfter)
	}
	return MaxRepeatAfter
}
