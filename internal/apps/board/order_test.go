package board

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// spoken is a follow-up as it truly was.
type spoken struct {
	by, label, contentType string
	at                     time.Duration
	version                uint64
	saw                    []*spoken // all that its writer had heard, then or before
	over                   string
}

// talk is the follow-ups to one victim, and who has heard which.
type talk struct {
	now   time.Duration
	said  []*spoken
	heard map[string]map[*spoken]bool
	// age gives a follow-up the age that a device takes it to have. It is the true one unless set.
	age func(*spoken, *schema.Item)
}

func newTalk(devices ...string) *talk {
	k := &talk{heard: map[string]map[*spoken]bool{}, age: func(*spoken, *schema.Item) {}}
	for _, d := range devices {
		k.heard[d] = map[*spoken]bool{}
	}
	return k
}

func (k *talk) meet(devices ...string) {
	for _, a := range devices {
		for _, b := range devices {
			maps.Copy(k.heard[a], k.heard[b])
		}
	}
}

func (k *talk) thread(device string) (thread []schema.FollowUp) {
	for _, s := range slices.Backward(k.said) {
		if k.heard[device][s] {
			it := &schema.Item{Owner: s.by, Type: s.contentType, Version: s.version, AgeMs: (k.now - s.at).Milliseconds()}
			k.age(s, it)
			thread = append(thread, schema.FollowUp{Label: s.label, Bearing: schema.Bearing{Subject: schema.SubjectCurrent, Counts: true}, Item: it})
		}
	}
	firstAgeMs := func(f schema.FollowUp) int64 { return f.Item.AgeMs + cmp.Or(f.Item.SameAs, &schema.SameAs{}).EarlierMs }
	slices.SortStableFunc(thread, func(a, b schema.FollowUp) int { return cmp.Compare(firstAgeMs(a), firstAgeMs(b)) })
	return thread
}

func (k *talk) record(device string) (r schema.Record) {
	Judge(&r, victim, schema.Claim{Status: "reported", By: "ada"}, k.thread(device))
	return r
}

func (k *talk) shown(device string) string {
	r := k.record(device)
	text := r.Present.Status
	for _, claim := range r.Disputes {
		text += " " + claim.Status
	}
	return text
}

// say takes a follow-up as "STATUS[>OVER]". An old one does not name what its writer saw.
func (k *talk) say(device, text string, old bool) *spoken {
	status, over, _ := strings.Cut(text, ">")
	k.now += 10 * time.Second
	s := &spoken{
		by: device, label: fmt.Sprintf("%s (%d)", status, len(k.said)), at: k.now, over: over, saw: slices.Collect(maps.Keys(k.heard[device])),
		version: uint64(k.now.Seconds())<<item.VersionRandomBits + 1,
	}
	if s.contentType = "text/plain; over=" + over; !old {
		s.contentType = "text/plain" + parameters(Reply{Kind: victim, Thread: k.thread(device), Device: device, Status: status, Over: over, Read: readAll})
	}
	k.said, k.heard[device][s] = append(k.said, s), true
	return s
}

func TestAWordReplacesOnlyWhatItsWriterHadSeen(t *testing.T) {
	for story, want := range map[string]string{
		"bo found, ada found, ada cancelled>found":                              "found cancelled",
		"ada found, ada cancelled>found, bo found":                              "found cancelled",
		"bo found, ada found, meet, ada cancelled>found":                        "cancelled",
		"bo evacuated, ada evacuated, ada found>evacuated":                      "found evacuated",
		"bo evacuated, bo found>evacuated, ada evacuated":                       "found evacuated",
		"bo evacuated, meet, bo found>evacuated, ada cancelled>evacuated":       "found cancelled",
		"bo found, ada evacuated":                                               "evacuated",
		"bo evacuated, ada found":                                               "found evacuated",
		"bo found, ada evacuated, ada cancelled>evacuated":                      "found cancelled",
		"bo evacuated, meet, ada found":                                         "found evacuated",
		"bo evacuated, bo found>evacuated, meet, ada extricated, ada evacuated": "evacuated",
	} {
		k := newTalk("ada", "bo")
		for step := range strings.SplitSeq(story+", meet", ", ") {
			if device, text, says := strings.Cut(step, " "); says {
				k.say(device, text, false)
			} else {
				k.meet("ada", "bo")
			}
		}
		if got := k.shown("ada"); got != want {
			t.Errorf("%s: %q, not %q", story, got, want)
		}
	}
}

func TestAWordThatHasJustComeIsNotTakenBackWithOneThatWasRead(t *testing.T) {
	k := newTalk("ada", "bo")
	k.say("bo", "found", false)
	k.say("ada", "found", false)
	k.meet("ada", "bo")
	unread := parameters(Reply{Kind: victim, Thread: k.thread("ada"), Device: "ada", Status: "cancelled", Over: "found", Read: k.readUpTo(0, "ada")})
	k.say("ada", "cancelled>found", false).contentType = "text/plain" + unread
	if got := k.shown("ada"); got != "found cancelled" {
		t.Error(got)
	}
}

func TestAWordThatWaitedIsStillKnownOnceItIsSaved(t *testing.T) {
	k := newTalk("ada")
	found := k.say("ada", "found", false)
	waiting := []schema.FollowUp{{Label: found.label, Bearing: schema.Bearing{Counts: true}, Queued: &schema.QueuedWrite{Owner: "ada", Type: found.contentType, State: schema.StateWaiting}}}
	k.say("ada", "cancelled>found", false).contentType = "text/plain" + parameters(Reply{Kind: victim, Thread: waiting, Device: "ada", Status: "cancelled", Over: "found"})
	if found.contentType += "; about=5"; k.shown("ada") != "cancelled" {
		t.Error(k.shown("ada"))
	}
}

func TestWordsThatNameNothingGoByTheAgesThatCanBeTrusted(t *testing.T) {
	ages := map[string]func(*spoken, *schema.Item){
		"one export":    func(_ *spoken, it *schema.Item) { it.AgeAtLeast = true },
		"two couriers":  func(s *spoken, it *schema.Item) { it.AgeAtLeast, it.AgeMs = true, it.AgeMs+ms(s.by == "bo", 60_000) },
		"one night off": func(_ *spoken, it *schema.Item) { it.AgeGuessed = true },
		"bo's clock jumped": func(s *spoken, it *schema.Item) {
			it.AgeGuessed, it.AgeMs = s.by == "bo", it.AgeMs+ms(s.by == "bo", 3600_000)
		},
		"both off, unalike": func(s *spoken, it *schema.Item) { it.AgeGuessed, it.AgeMs = true, it.AgeMs+ms(s.by == "bo", 3600_000) },
		"a little off":      func(s *spoken, it *schema.Item) { it.AgeMs += ms(s.by == "bo", 11_000) },
	}
	for _, c := range [][3]string{
		{"one export", "bo found, ada evacuated", "evacuated"},
		{"one export", "ada evacuated, bo found>evacuated", "found"},
		{"one export", "ada evacuated, bo found", "found evacuated"},
		{"two couriers", "ada evacuated, bo found", "found evacuated"},
		{"one night off", "bo found, ada evacuated", "evacuated"},
		{"one night off", "ada evacuated, bo found>evacuated", "found"},
		{"one night off", "ada evacuated, bo found>evacuated, ada evacuated", "evacuated"},
		{"one night off", "bo found, ada reported>found, bo extricated", "extricated"},
		{"both off, unalike", "ada evacuated, bo found>evacuated", "found evacuated"},
		{"bo's clock jumped", "ada evacuated, bo found>evacuated", "found evacuated"},
		{"bo's clock jumped", "ada evacuated, bo found", "found evacuated"},
		{"a little off", "ada evacuated, bo found>evacuated", "found evacuated"},
	} {
		k := newTalk("ada", "bo")
		for step := range strings.SplitSeq(c[1], ", ") {
			device, text, _ := strings.Cut(step, " ")
			k.say(device, text, true)
		}
		k.meet("ada", "bo")
		if k.age = ages[c[0]]; k.shown("ada") != c[2] {
			t.Errorf("%s, %s: %q, not %q", c[0], c[1], k.shown("ada"), c[2])
		}
	}
}

func ms(applies bool, n int64) int64 {
	if applies {
		return n
	}
	return 0
}

func TestNoWordIsLostThatNobodyOverruledWhateverTheAges(t *testing.T) {
	devices := []string{"ada", "bo", "cy"}
	rank := func(status string) int { return slices.Index(victim.Statuses, schema.StatusWord(status)) }
	rapid.Check(t, func(t *rapid.T) {
		k, device, status := newTalk(devices...), rapid.SampledFrom(devices), rapid.SampledFrom(victim.Statuses)
		for range rapid.IntRange(1, mostNames).Draw(t, "steps") {
			by, text := device.Draw(t, "by"), status.Draw(t, "status")
			if k.meet(by, device.Draw(t, "met")); rapid.Bool().Draw(t, "knowingly") {
				text += ">" + k.record(by).Furthest
			}
			k.say(by, text, false)
		}
		k.meet(devices...)
		k.age = func(_ *spoken, it *schema.Item) {
			switch rapid.IntRange(0, 3).Draw(t, "trust") {
			case 0:
				it.AgeGuessed, it.AgeMs = true, rapid.Int64Range(0, 1e6).Draw(t, "guess")
			case 1:
				it.AgeAtLeast, it.AgeMs = true, max(it.AgeMs-rapid.SampledFrom([]int64{0, 1e6}).Draw(t, "lacks"), 0)
			}
		}
		r := k.record("ada")
		for _, s := range k.said {
			answered := slices.ContainsFunc(k.said, func(l *spoken) bool { return slices.Contains(l.saw, s) })
			overtaken := slices.ContainsFunc(k.said, func(l *spoken) bool {
				return l.at > s.at && l.label != s.label && rank(l.label) >= rank(s.label) && schema.StatusWord(l.label) != cancelled
			})
			takenBack := slices.ContainsFunc(k.said, func(l *spoken) bool { return slices.Contains(l.saw, s) && rank(l.over) >= rank(s.label) })
			switch present := rank(r.Present.Status); {
			case rank(s.label) < present && !answered && !overtaken, r.Present.Status == cancelled && rank(s.label) > 0 && rank(s.label) < present && !takenBack:
				t.Fatalf("%s's %s is hidden by %s", s.by, s.label, r.Present.Status)
			case rank(s.label) > present && !takenBack && !slices.ContainsFunc(r.Disputes, func(c schema.Claim) bool { return c.By == s.by && c.Status == schema.StatusWord(s.label) }):
				t.Fatalf("%s's %s is no dispute of %s", s.by, s.label, r.Present.Status)
			}
		}
		verdict := status.Draw(t, "verdict")
		if k.say("ada", verdict+">"+r.Furthest, false); k.shown("ada") != verdict {
			t.Fatalf("whoever has seen it all says %s, and it is %s", verdict, k.shown("ada"))
		}
	})
}

func TestAnEmptyBoardThatIsBehindSaysSoInItsFile(t *testing.T) {
	var file strings.Builder
	if err := WriteCSV(&file, schema.Board{Behind: true}); err != nil || !strings.Contains(file.String(), "\n,,,,,,,INCOMPLETE") {
		t.Errorf("%q: %v", &file, err)
	}
}

func TestAStepOnwardStillStandsOnceAllAgesAreGuessed(t *testing.T) {
	for _, c := range []struct {
		story  string
		jumpMs int64 // of bo's clock, between its word and the restart
		want   string
	}{
		{"bo found, ada evacuated", 0, "evacuated"},
		{"ada evacuated, bo found", 0, "found evacuated"},
		{"ada evacuated, bo found", 3600_000, "found evacuated"},
	} {
		k := newTalk("ada", "bo")
		for step := range strings.SplitSeq(c.story, ", ") {
			device, text, _ := strings.Cut(step, " ")
			k.say(device, text, false)
		}
		k.meet("ada", "bo")
		k.age = func(s *spoken, it *schema.Item) { it.AgeGuessed, it.AgeMs = true, it.AgeMs+ms(s.by == "bo", c.jumpMs) }
		if got := k.shown("ada"); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

// Bug 1271. Bo's clock was an hour slow as it wrote, and was put right before all devices restarted.
func TestASlowClockHidesNoLaterFindOnceAllAgesAreGuessed(t *testing.T) {
	k := newTalk("ada", "bo")
	k.now = 2 * time.Hour
	k.say("ada", "evacuated", false)
	k.say("bo", "found", false).version -= 3600 << item.VersionRandomBits
	k.meet("ada", "bo")
	k.age = func(s *spoken, it *schema.Item) {
		it.AgeGuess = 60_000 + ms(s.by == "bo", 3600_000) // all were off for a minute, and bo took the hour for more of that
		it.AgeGuessed, it.AgeMs = true, it.AgeMs+it.AgeGuess
	}
	if k.shown("ada") != "found evacuated" {
		t.Errorf("it shows %s", k.shown("ada"))
	}
}

// Bug 1474. An earlier release has made a word urgent after its clock had jumped, and signed the wrong age with no sign of that.
func TestAnAgeThatWasOnlySignedHidesNoLaterFind(t *testing.T) {
	for by, offMs := range map[string]int64{"bo": 3600_000, "ada": -15_000} {
		k := newTalk("ada", "bo")
		k.say("ada", "evacuated", false)
		k.say("bo", "found", false)
		k.now += 10 * time.Second
		k.meet("ada", "bo")
		k.age = func(s *spoken, it *schema.Item) {
			if s.by == by {
				it.SameAs, it.Version, it.AgeMs = &schema.SameAs{Version: it.Version, EarlierMs: it.AgeMs + offMs}, it.Version+1, 0
			}
		}
		if got := k.shown("ada"); got != "found evacuated" {
			t.Errorf("with %s's word off by %d ms it shows %s", by, offMs, got)
		}
	}
}

// Bug 3229. Each device has its own ages.
func TestAllDevicesAgreeOnTwoMarksHoweverCloseTheyWere(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k := newTalk("bo", "cy")
		k.now = time.Duration(rapid.IntRange(0, 999).Draw(t, "start")) * time.Millisecond
		k.say("cy", "found", false)
		apart := time.Duration(rapid.IntRange(0, 5000).Draw(t, "apart")) * time.Millisecond
		k.now += apart - 10*time.Second
		k.say("bo", "evacuated", false)
		k.meet("bo", "cy")
		k.now += time.Minute
		shown := map[string]bool{}
		for _, offMs := range []int64{-500, 0, 500} {
			k.age = func(s *spoken, it *schema.Item) { it.AgeMs += ms(s.by == "bo", offMs) }
			shown[k.shown("bo")] = true
		}
		if len(shown) > 1 || apart < time.Second && shown["evacuated"] || apart > 2*time.Second && !shown["evacuated"] {
			t.Fatalf("%v apart, the boards show %v", apart, shown)
		}
	})
}

// Bugs 3229 and 3230.
func TestMarksThatSayWhenTheyWereGivenHaveOneOrderWhateverTheAgesAndClocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k := newTalk("bo", "cy")
		k.now = 3 * time.Hour
		apart := time.Duration(rapid.IntRange(-5000, 5000).Draw(t, "apart")) * time.Millisecond
		found := k.say("cy", "found", false)
		k.now += apart - 10*time.Second
		evacuated := k.say("bo", "evacuated", false)
		found.contentType, evacuated.contentType = found.contentType+"; about=7", evacuated.contentType+"; about=7"
		found.version -= rapid.Uint64Max(7200).Draw(t, "slow clock") << item.VersionRandomBits
		k.meet("bo", "cy")
		k.now += 10 * time.Hour
		shown := map[string]bool{}
		for _, offMs := range []int64{-3600_000, -1500, 0, 1500, 3600_000} {
			k.age = func(s *spoken, it *schema.Item) {
				it.SinceAboutMs, it.AgeGuessed, it.AgeGuess = new(s.at.Milliseconds()), true, ms(s.by == "bo", offMs)
				it.AgeMs += it.AgeGuess
			}
			shown[k.shown("bo")] = true
		}
		if len(shown) > 1 || apart <= 0 && shown["evacuated"] || apart > 2500*time.Millisecond && !shown["evacuated"] {
			t.Fatalf("%v apart, the boards show %v", apart, shown)
		}
	})
}
