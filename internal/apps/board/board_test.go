package board

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/cairn/internal/device/api/schema"
)

var victim = Kinds[0]

// judged takes follow-ups as "LABEL[>OVER][?]", the newest first. With ? the age is a lower bound.
func judged(start string, said ...string) schema.Record { return judgedApart(10_000, start, said) }

func judgedApart(apartMs int64, start string, said []string) (r schema.Record) {
	var thread []schema.FollowUp
	for i, text := range said {
		text, unsure := strings.CutSuffix(text, "?")
		label, over, _ := strings.Cut(text, ">")
		it := &schema.Item{Owner: fmt.Sprint("d", i), Type: "text/plain; over=" + over + "; about=1", AgeMs: int64(i) * apartMs, AgeAtLeast: unsure}
		thread = append(thread, schema.FollowUp{Label: label, Bearing: schema.Bearing{Subject: schema.SubjectCurrent, Counts: label != "cancelled"}, Item: it})
	}
	Judge(&r, victim, schema.Claim{Status: start, By: "ada"}, thread)
	return r
}

func TestStatus(t *testing.T) {
	t.Run("10 s apart", func(t *testing.T) { testStatus(t, 10_000) })
	t.Run("of one age", func(t *testing.T) { testStatus(t, 0) })
}

func testStatus(t *testing.T, apartMs int64) {
	judged := func(start string, said ...string) schema.Record { return judgedApart(apartMs, start, said) }
	for name, c := range map[string]struct {
		record schema.Record
		want   string // the status, and then the disputes
	}{
		"its own word":                        {judged("found"), "found"},
		"moved on":                            {judged("found", "Evacuated (2)", "extricated"), "evacuated"},
		"other follow-ups":                    {judged("found", "photo", "evacuated"), "evacuated"},
		"one about another record":            {judged("found", "cancelled"), "found"},
		"out of reach":                        {judged(schema.StatusUnknown), "unknown"},
		"out of reach, and moved on":          {judged(schema.StatusUnknown, "extricated"), "extricated"},
		"a step back, unseen":                 {judged("reported", "found", "evacuated"), "found evacuated"},
		"behind the record's own":             {judged("evacuated", "found"), "found evacuated"},
		"a step back, knowingly":              {judged("reported", "found>evacuated", "evacuated"), "found"},
		"and onward from there":               {judged("reported", "extricated>found", "found>evacuated", "evacuated"), "extricated"},
		"a step back from less":               {judged("reported", "found>extricated", "evacuated", "extricated"), "found evacuated"},
		"said again after a correction":       {judged("reported", "extricated", "evacuated", "found>evacuated", "evacuated"), "extricated evacuated"},
		"a dispute that is overtaken":         {judged("reported", "evacuated", "found", "evacuated"), "evacuated"},
		"a false report":                      {judged("reported", "Cancelled", "reported"), "cancelled"},
		"cancelled, though recorded as found": {judged("found", "Cancelled"), "found cancelled"},
		"cancelled from less than recorded":   {judged("extricated", "Cancelled>found"), "extricated cancelled"},
		"recorded as found, and taken back":   {judged("found", "Cancelled>found"), "cancelled"},
		"cancelled, and out of reach":         {judged(schema.StatusUnknown, "Cancelled"), "unknown cancelled"},
		"out of reach, and taken back":        {judged(schema.StatusUnknown, "Cancelled>reported"), "cancelled"},
		"cancelled, though found unseen":      {judged("reported", "Cancelled>reported", "found"), "found cancelled"},
		"cancelled, knowingly":                {judged("reported", "Cancelled>found", "found"), "cancelled"},
		"cancelled from less":                 {judged("reported", "Cancelled>found", "extricated", "found"), "extricated cancelled"},
		"cancelled again after the dispute":   {judged("reported", "Cancelled>cancelled", "Cancelled", "found"), "cancelled"},
		"an order that nobody knows":          {judged("reported", "evacuated>found?", "found"), "found evacuated"},
		"an unsure age after a sure start":    {judged("found", "evacuated?"), "evacuated"},
	} {
		got := c.record.Present.Status
		for _, claim := range c.record.Disputes {
			got += " " + claim.Status
		}
		if apartMs == 0 && name == "said again after a correction" { // that may be the very word which was corrected
			c.want = "found " + c.want
		}
		if got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}

func TestAStatusThatALostDeviceGaveIsFlaggedUntilAnotherGivesOne(t *testing.T) {
	word := func(label string, it schema.Item) schema.FollowUp {
		return schema.FollowUp{Label: label, Bearing: schema.Bearing{Subject: schema.SubjectCurrent, Counts: true}, Item: &it}
	}
	thread := []schema.FollowUp{word("evacuated", schema.Item{Owner: "cy"}), word("evacuated", schema.Item{Owner: "bo", Revoked: true})}
	for from, want := range []string{"", "status from a lost device"} {
		r := schema.Record{Item: &schema.Item{Owner: "ada"}}
		Judge(&r, victim, schema.Claim{Status: "found", By: "ada"}, thread[from:])
		if got := strings.Join(Doubts(r), "; "); got != want {
			t.Errorf("after the word of %s: %q, not %q", r.Present.By, got, want)
		}
	}
}

func TestWhoeverHasSeenADisputeCanSettleIt(t *testing.T) {
	status := rapid.SampledFrom(victim.Statuses[:4])
	rapid.Check(t, func(t *rapid.T) {
		start, verdict := status.Draw(t, "start"), status.Draw(t, "verdict")
		said := rapid.SliceOf(rapid.Custom(func(t *rapid.T) string {
			return status.Draw(t, "label") + rapid.SampledFrom([]string{"", "?", ">found", ">evacuated", ">evacuated?"}).Draw(t, "more")
		})).Draw(t, "said")
		after := judged(start, append([]string{verdict + ">" + judged(start, said...).Furthest}, said...)...)
		if after.Present.Status != verdict || len(after.Disputes) > 0 {
			t.Fatalf("%+v", after)
		}
	})
}

func TestABodyThatIsNoRecordSaysWhy(t *testing.T) {
	for body, want := range map[string]string{
		"two people": "not a JSON object", "null": "not a JSON object", `{"people": "two"}`: "people cannot hold a string", `{"people": -1}`: "from 0",
		`{"status": "cleared"}`: "one of reported, found", `{"note": "` + strings.Repeat("x", MaxBytes) + `"}`: "over 32000 bytes",
	} {
		if _, err := Parse(victim, []byte(body)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30s: %v", body, err)
		}
	}
}

func FuzzAnyBodyGivesARowThatHoldsNoFormula(f *testing.F) {
	f.Add(`{"note": "=1+1", "sector": " @b", "triage": "a;\"+2\n\t-3", "people": 2}`, "\ufeff =cmd")
	startsFormula := regexp.MustCompile(`(^|[;\t\r\n])[ "\x{feff}]*[-=+@]`)
	f.Fuzz(func(t *testing.T, body, id string) {
		r := schema.Record{Kind: victim.Name, ID: id}
		var err error
		if r.Fields, err = Parse(victim, []byte(body)); err != nil {
			r.Problem = &schema.Problem{Reason: schema.ReasonBroken, Detail: err.Error()}
		}
		var text strings.Builder
		if err := WriteCSV(&text, schema.BoardOf([]schema.Record{r})); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
		if err != nil || len(rows) != 2 {
			t.Fatalf("%q: %v", &text, err)
		}
		for _, cell := range rows[1] {
			if startsFormula.MatchString(cell) {
				t.Errorf("%q", cell)
			}
		}
	})
}

// Bug 3068.
func TestASpreadsheetTakesNoIDForAnotherNumber(t *testing.T) {
	for id, want := range map[string]string{"007": "'007", "1E5": "'1E5", "3-4": "'3-4", "1.10": "'1.10", "1234567890123456": "'1234567890123456", "7": "7", "7b": "7b", "B 4": "B 4"} {
		if got := asText(id); got != want {
			t.Errorf("%s is written as %s", id, got)
		}
	}
}
