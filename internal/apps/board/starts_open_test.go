package board

import (
	"testing"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

// The record is from before an earlier night, so neither writer could measure its age.
// Ada had both words when all were switched off. Bo got one of them only afterwards, from a device that had been off for longer.
func TestBoardsAgreeOnAnOldRecordAfterAllDevicesHaveBeenOff(t *testing.T) {
	k := newTalk("ada", "bo")
	k.say("bo", "found", false)
	k.say("ada", "evacuated", false)
	k.meet("ada", "bo")
	shownWith := func(longerMs int64) string {
		k.age = func(s *spoken, it *schema.Item) {
			it.AgeGuessed, it.AgeGuess, it.AgeMs = true, 3600_000+ms(s.by == "ada", longerMs), it.AgeMs+7200_000
		}
		return k.shown("ada")
	}
	if judge := knownbug.Always(t, 3230, "^one shows evacuated, and another found evacuated$"); shownWith(0) != shownWith(60_000) {
		judge.Errorf("one shows %s, and another %s", shownWith(0), shownWith(60_000))
	}
}

// The marks do not say when they were given, and one clock is an hour out, so each device has only its own ages.
func TestBoardsAgreeOnCloseMarksOfAnOldRecord(t *testing.T) {
	k := newTalk("ada", "bo")
	k.say("bo", "found", false).version += 3600 << item.VersionRandomBits
	k.now -= 7500 * time.Millisecond
	k.say("ada", "evacuated", false)
	k.meet("ada", "bo")
	shownWith := func(offMs int64) string {
		k.age = func(s *spoken, it *schema.Item) { it.AgeMs += ms(s.by == "bo", offMs) }
		return k.shown("ada")
	}
	if judge := knownbug.Always(t, 3229, "^one shows evacuated, and another found evacuated$"); shownWith(100) != shownWith(-100) {
		judge.Errorf("one shows %s, and another %s", shownWith(100), shownWith(-100))
	}
}
