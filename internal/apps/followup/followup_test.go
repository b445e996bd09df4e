package followup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

func about(version item.Version, age time.Duration) Entry {
	return Entry{Name: "victim/@ada/evacuated", Type: fmt.Sprintf("text/plain; about=%d", version), Age: age}
}

func TestJudge(t *testing.T) {
	first, second := Entry{Version: 9, Age: time.Minute}, Entry{Version: 9, After: 5, Age: time.Minute}
	restored := Entry{Version: 9, SameAs: item.SameAs{Version: 4}}
	for name, c := range map[string]struct {
		followUp, record Entry
		subject          string
		counts           bool
	}{
		"the version itself":           {about(9, 0), second, "current", true},
		"before an edit":               {about(6, 0), second, "earlier", true},
		"before a deletion":            {about(4, 0), second, "earlier", false},
		"the deletion":                 {about(5, 0), second, "earlier", false},
		"no record":                    {about(0, 0), first, "earlier", false},
		"no record, and one waits":     {about(0, 0), Entry{}, "earlier", false},
		"before an edit that waits":    {about(9, 0), Entry{}, "earlier", true},
		"still to come":                {about(10, 0), first, "newer", false},
		"a write that waits":           {Entry{OfWaiting: true}, first, "newer", false},
		"the version that is repeated": {about(4, 0), restored, "current", true},
		"what was restored over":       {about(6, 0), restored, "earlier", false},
		"younger":                      {Entry{Age: time.Second}, second, "current", true},
		"older":                        {Entry{Age: time.Hour}, first, "earlier", true},
		"older than a second record":   {Entry{Age: time.Hour}, second, "earlier", false},
		"perhaps older than a second":  {Entry{AgeAtLeast: true}, second, "unknown", false},
		"a caption names nothing":      {Entry{Type: `image/png; caption="x; about=9"`, Age: time.Hour}, second, "earlier", false},
	} {
		if got := Judge(c.followUp, c.record); got != (schema.Bearing{Subject: c.subject, Counts: c.counts}) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestWordOfAnEarlierVersionHidesNoWordOfThisOne(t *testing.T) {
	toAnother := Entry{Name: "victim/@bo/cleared"}
	candidates := []Entry{about(9, 5), about(9, 4), about(7, 3), about(7, 2), about(1, 1), toAnother}
	var all, latest []int
	for _, judged := range Thread(Entry{Owner: "ada", Name: "victim", Version: 9, After: 5}, candidates) {
		if all = append(all, judged.Index); judged.Latest {
			latest = append(latest, judged.Index)
		}
	}
	if !slices.Equal(all, []int{4, 3, 2, 1, 0}) || !slices.Equal(latest, []int{3, 1}) {
		t.Errorf("the thread is %v, and the latest %v", all, latest)
	}
}

func TestTheMarksOfATypeLeaveEachOtherAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		given := rapid.StringMatching(`[a-z/;=()>]{0,124}`).Filter(func(s string) bool { return item.CheckGivenType(s) == nil }).Draw(t, "type")
		after := item.Version(rapid.Uint64Range(0, uint64(item.MaxVersion)-1).Draw(t, "after"))
		same := item.SameAs{Version: item.Version(rapid.Uint64Range(1, uint64(item.MaxVersion)).Draw(t, "same")), Earlier: time.Hour}
		stored := item.MarkSame(item.MarkRecord(item.MarkUrgent(given), after), same)
		if item.MediaType(stored) != given || !item.IsUrgent(stored) || item.SameAsOf(stored) != same || item.RecordAfter(stored, item.MaxVersion) != after ||
			item.CheckType(stored) != nil || item.MarkRecord(stored, after) != stored {
			t.Fatalf("stored as %q", stored)
		}
	})
}
