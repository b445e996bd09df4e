package board

import (
	"testing"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/knownbug"
)

// The version does not say that its first age was a guess, as when an earlier release has signed it.
// One that names a guess fares the same once the other word's age has been mended.
func TestMakingAnOldWordUrgentAfterARestartReopensNothing(t *testing.T) {
	k := newTalk("ada", "bo")
	k.say("bo", "found", false)
	k.say("ada", "evacuated", false)
	k.meet("ada", "bo")
	k.age = func(s *spoken, it *schema.Item) {
		if it.AgeGuessed = s.by == "ada"; s.by == "bo" {
			it.SameAs, it.Version, it.AgeMs = &schema.SameAs{Version: it.Version, EarlierMs: it.AgeMs}, it.Version+1, 0
		}
	}
	if judge := knownbug.Always(t, 1474, "^it shows found evacuated$"); k.shown("ada") != "evacuated" {
		judge.Errorf("it shows %s", k.shown("ada"))
	}
}
