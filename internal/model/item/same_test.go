package item

import (
	"strings"
	"testing"
	"time"
)

func TestTheMarksOfATypeComeOffAsTheyWentOn(t *testing.T) {
	longest := strings.Repeat("t", MaxGivenTypeBytes-len(urgentMark))
	for _, given := range []string{"", "text/plain", `image/jpeg; caption="(=1,2)"`, "(=unclosed", longest} {
		for _, same := range []SameAs{{}, {1, 0, false, 0}, {1, 0, true, 0}, {1, 0, false, 1 << 62}, {MaxVersion, 250 * 365 * 24 * time.Hour, false, 0}, {MaxVersion, 250 * 365 * 24 * time.Hour, true, 0}} {
			for _, stored := range []string{given, MarkUrgent(given)} {
				marked := MarkSame(MarkSame(stored, SameAs{7, time.Second, true, 9}), same)
				if MediaType(marked) != given || SameAsOf(marked) != same || IsUrgent(marked) != IsUrgent(stored) || CheckType(marked) != nil {
					t.Errorf("%q with %v is %q", stored, same, marked)
				}
			}
		}
	}
}

func TestAGuessMakesNoTypeTooLong(t *testing.T) {
	longest := strings.Repeat("t", MaxTypeBytes-sameMarkBytes)
	if marked := MarkSame(longest, SameAs{Version: MaxVersion, Earlier: time.Hour, Guess: 1 << 62}); CheckType(marked) != nil || SameAsOf(marked).Earlier != time.Hour {
		t.Errorf("it is %q", marked)
	}
}

func TestAWriterCannotGiveAMark(t *testing.T) {
	for given, allowed := range map[string]bool{
		"text/plain": true, strings.Repeat("t", 127): true, strings.Repeat("t", 128): false,
		MarkUrgent("text/plain"): false, MarkSame("text/plain", SameAs{Version: 5}): false,
	} {
		if err := CheckGivenType(given); (err == nil) != allowed {
			t.Errorf("%q: %v", given, err)
		}
	}
}

func TestARepeatOfARepeatNamesTheFirstVersion(t *testing.T) {
	first := Commit{Version: 10, Type: "text/plain"}
	second := Commit{Version: 20, Type: MarkSame(first.Type, first.SameAs(time.Minute))}
	if got := second.SameAs(time.Second); got != (SameAs{10, 61 * time.Second, false, 0}) {
		t.Errorf("got %v", got)
	}
}
