package item

import (
	"strings"
	"testing"
	"time"
)

func TestTheMarksOfATypeComeOffAsTheyWentOn(t *testing.T) {
	longest := strings.Repeat("t", MaxGivenTypeBytes-len(urgentMark))
	for _, given := range []string{"", "text/plain", `image/jpeg; caption="(=1,2)"`, "(=unclosed", longest} {
		for _, same := range []SameAs{{}, {1, 0, false}, {1, 0, true}, {MaxVersion, 250 * 365 * 24 * time.Hour, false}, {MaxVersion, 250 * 365 * 24 * time.Hour, true}} {
			for _, stored := range []string{given, MarkUrgent(given)} {
				marked := MarkSame(MarkSame(stored, SameAs{7, time.Second, true}), same)
				if MediaType(marked) != given || SameAsOf(marked) != same || IsUrgent(marked) != IsUrgent(stored) || CheckType(marked) != nil {
					t.Errorf("%q with %v is %q", stored, same, marked)
				}
			}
		}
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
	if got := second.SameAs(time.Second); got != (SameAs{10, 61 * time.Second, false}) {
		t.Errorf("got %v", got)
	}
}
