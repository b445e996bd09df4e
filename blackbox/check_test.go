package blackbox

import (
	"cmp"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// The sample's devices and items.
const (
	ada, bob, cy, dee             = 0, 1, 2, 3
	hazard, closed, forked, later = 0, 1, 2, 3

	sampleAudit = 300 * second
)

// sample is a made-up record that keeps every promise, with names for the exchanges that get doctored.
type sample struct {
	Record
	named map[string]*Exchange
}

func (s *sample) add(name string, at Millis, x Exchange) {
	x.Sent, x.End = at*second, at*second+100
	x.Status, x.Method = cmp.Or(x.Status, http.StatusOK), cmp.Or(x.Method, http.MethodGet)
	s.Exchanges, s.named[name] = append(s.Exchanges, &x), &x
}

func (s *sample) put(name string, at Millis, item, number int, x Exchange) {
	x.Kind, x.Device, x.Item, x.Write = kindWrite, s.Items[item].Owner, item, number
	if x.Method == "" {
		x.Method, x.Content = http.MethodPut, sampleBody(number)
	}
	s.add(name, at, x)
}

func (s *sample) get(name string, at Millis, device, item int, x Exchange) {
	x.Kind, x.Device, x.Item = cmp.Or(x.Kind, kindRead), device, item
	s.add(name, at, x)
}

func (s *sample) poll(name string, at Millis, device int, gone []int, entries ...Entry) {
	s.add(name, at, Exchange{Kind: kindCopies, Device: device, Item: noItem, Gone: gone, Entries: entries})
}

func backup(item int, version int64) Entry { return Entry{Item: item, Version: version, Backup: true} }

func sampleBody(write int) Content { return contentOf([]byte{byte(write)}, "text/plain", "1,2") }

func newSample() *sample {
	s := &sample{named: map[string]*Exchange{}, Record: Record{
		Devices: []string{"ada", "bob", "cy", "dee"},
		Items:   []Item{{ada, "hazard", 1, true}, {ada, "closed", 1, false}, {dee, "forked", 1, false}, {cy, "later", 1, false}},
		Tracks:  [][]Waypoint{{{0, 0, 0}}, {{0, 10, 0}}, {{0, 20, 0}}, {{0, 30, 0}}},
		RangeM:  150, BudgetBytes: 100, CalmAt: 200 * second, AuditAt: sampleAudit,
		Faults: []Fault{
			{50 * second, "kill", dee, 0}, {50 * second, "wipe", dee, 0}, {55 * second, "start", dee, 0},
			{100 * second, "kill", cy, 0}, {100 * second, "mute", cy, 0}, {105 * second, "start", cy, 0}, {130 * second, "unmute", cy, 0},
		},
		Forks: []Fork{{Item: forked, CutAt: 35 * second, WipeAt: 50 * second, BackAt: 70 * second}},
		Watches: []Watch{{Device: bob, From: 5 * second, To: 25 * second,
			Before: []Entry{{Item: hazard, Version: 10}}, After: []Entry{{Item: hazard, Version: 20}},
			Events: []Entry{{Item: hazard, Version: 20, At: 11 * second}}}},
		Files: []File{
			{bob, hazard, 20, 1, "pinned"}, {ada, hazard, 20, 1, "pinned"}, {ada, closed, 60, 1, "pinned"}, {bob, closed, 60, 1, "pinned"},
			{dee, forked, 80, 1, "pinned"}, {bob, forked, 80, 1, "pinned"}, {cy, later, 90, 1, "pinned"}, {bob, later, 90, 1, "pinned"},
		},
	}}
	const unavailable, unreachable = http.StatusServiceUnavailable, "unreachable in this island"
	s.get("survey", 1, ada, hazard, Exchange{Kind: kindSurvey, Version: 10, Age: second, Content: sampleBody(0)})
	s.poll("", 2, cy, nil, Entry{Item: hazard, Version: 10})
	s.put("edit", 10, hazard, 1, Exchange{Version: 20, IfMatch: 10})
	s.put("repeat", 12, hazard, 1, Exchange{Version: 20, IfMatch: 10})
	s.poll("", 12, ada, nil, Entry{Item: hazard, Version: 20})
	s.poll("backup", 12, bob, nil, backup(hazard, 20))
	s.poll("", 12, dee, nil)
	s.get("stale", 15, cy, hazard, Exchange{Version: 10, Age: 15 * second, Checked: 15 * second, Content: sampleBody(0)})
	s.get("older", 16, cy, hazard, Exchange{Version: 10, Age: 16 * second, OlderOK: true, SupersededBy: 20, Content: sampleBody(0)})
	s.poll("retired", 17, cy, []int{hazard})
	s.get("fresh", 20, bob, hazard, Exchange{Version: 20, Floor: 20, Age: 10 * second, Content: sampleBody(1)})
	s.get("unchanged", 21, bob, hazard, Exchange{Status: http.StatusNotModified, Version: 20, Floor: 20, FloorAsETag: true, Age: 11 * second})
	s.put("bad", 22, hazard, 2, Exchange{Status: http.StatusPreconditionFailed, WantRefusal: http.StatusPreconditionFailed})
	s.put("create", 30, closed, 3, Exchange{Status: http.StatusCreated, Version: 50})
	s.put("delete", 31, closed, 4, Exchange{Method: http.MethodDelete, Version: 60})
	s.put("unseen", 40, forked, 5, Exchange{Status: http.StatusCreated, Version: 70})
	s.poll("", 42, bob, nil, backup(forked, 70))
	s.put("overwrite", 60, forked, 6, Exchange{Version: 80})
	s.poll("", 62, bob, nil, backup(forked, 80))
	s.get("floorless", 106, cy, hazard, Exchange{NoFloor: true, Status: unavailable, Error: unreachable, Reason: "catching-up"})
	s.get("floored", 115, cy, hazard, Exchange{Status: unavailable, Error: unreachable, Reason: "no-holder"})
	s.put("lone", 116, later, 7, Exchange{Status: unavailable, Error: "not saved", Reason: "alone"})
	s.put("queued", 117, later, 8, Exchange{Status: http.StatusAccepted, Queue: true})

	end := sampleAudit / second
	s.poll("ada's last", end, ada, nil)
	s.poll("bob's last", end, bob, nil, backup(later, 90))
	s.poll("cy's last", end, cy, nil, Entry{Item: later, Version: 90})
	s.poll("dee's last", end, dee, nil, Entry{Item: forked, Version: 80})
	s.get("final", end, ada, hazard, Exchange{Client: auditor, Version: 20, Age: 290 * second, Content: sampleBody(1)})
	s.get("delivered", end, cy, later, Exchange{Client: auditor, Version: 90, Age: 183 * second, Content: sampleBody(8)})
	s.get("displaced", end, bob, forked, Exchange{Kind: kindDisplaced, Version: 70, Content: sampleBody(5)})
	s.get("displaced too", end, dee, forked, Exchange{Kind: kindDisplaced, Version: 70, Content: sampleBody(5)})
	s.get("told", end, dee, forked, Exchange{Version: 80, Displaced: 70, Age: 240 * second, Content: sampleBody(6)})
	s.get("catalog", end, bob, noItem, Exchange{Kind: kindCatalog,
		Entries: []Entry{{Item: hazard, Version: 20}, {Item: forked, Version: 80, Displaced: 70}, {Item: later, Version: 90}}})
	s.get("reset", end, bob, noItem, Exchange{Kind: kindReset, Reason: "reset"})
	s.get("keep", end, bob, noItem, Exchange{Kind: kindKeep})
	s.describe(s.Watches[0].Events)
	for _, x := range s.Exchanges {
		s.describe(x.Entries)
	}
	return s
}

func (s *sample) describe(entries []Entry) {
	body := sampleBody(0)
	for i := range entries {
		entries[i].Bytes, entries[i].Type, entries[i].Place = body.Bytes, body.Type, body.Place
	}
}

func (s *sample) leaveUnconfirmed(at Millis, item int) {
	s.put("", at, item, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "in-progress"})
}

func (s *sample) miss(name, reason string) {
	x := s.named[name]
	x.Status, x.Error, x.Reason, x.Version = http.StatusServiceUnavailable, "unreachable in this island", reason, 0
}

func (s *sample) dropDisplaced() {
	s.named["displaced"].Status, s.named["displaced too"].Status = http.StatusNotFound, http.StatusNotFound
}

// endUnderEarlierWrite has dee's save on its new disk get the lower number, and returns the last read.
func (s *sample) endUnderEarlierWrite() *Exchange {
	s.named["overwrite"].Version = 65
	x := s.named["told"]
	x.Version, x.Displaced, x.Content = 70, 65, sampleBody(5)
	return x
}

// keepDeleted has bob keep and report the body that was deleted with a key.
func (s *sample) keepDeleted(key string) *Exchange {
	s.named["delete"].Key, s.Files = key, append(s.Files, File{bob, closed, 50, 1, "displaced"})
	s.get("", sampleAudit/second, bob, closed, Exchange{Kind: kindDisplaced, Version: 50, Content: sampleBody(3)})
	return s.named[""]
}

func (s *sample) doubt(at Millis, device, item int) *Exchange {
	s.get("", at, device, item, Exchange{})
	s.miss("", "catching-up")
	return s.named[""]
}

// missEarly has dee miss the hazard at once, when it has stood beside its holders for 95 s.
func (s *sample) missEarly(reason string) *Exchange {
	s.get("", 150, dee, hazard, Exchange{Wait: defaultWait})
	s.miss("", reason)
	return s.named[""]
}

func (s *sample) check() Verdict {
	slices.SortStableFunc(s.Exchanges, func(a, b *Exchange) int { return cmp.Compare(a.Sent, b.Sent) })
	return Check(&s.Record)
}

// serveClosed has a device serve the note that was deleted at 31 s.
func (s *sample) serveClosed(at Millis, device int) {
	age := (at - 30) * second
	s.get("", at, device, closed, Exchange{Version: 50, Age: age, Checked: age, Content: sampleBody(3)})
}

// answerAtStart has dee, whose disk is new at 55 s, serve the hazard's first version while bob beside it has the second.
func (s *sample) answerAtStart() {
	s.serveFirst(56, dee)
	s.named[""].NoFloor = true
}

func (s *sample) serveFirst(at Millis, device int) {
	s.get("", at, device, hazard, Exchange{Version: 10, Age: at * second, Checked: at * second, Content: sampleBody(0)})
}

// repeatForked has dee, whose disk is new at 55 s, take a repeat from before that for a new write.
func (s *sample) repeatForked(at Millis) {
	s.poll("", 56, bob, nil)
	s.poll("", 56, dee, nil)
	s.put("", at, forked, 5, Exchange{Version: 85})
}

// loseAnswer has dee's first save go unanswered, and its repeat get another number on the new disk.
func (s *sample) loseAnswer() {
	s.named["unseen"].Status, s.named["unseen"].Version = noAnswer, 0
	s.repeatForked(58)
}

// loseBackup puts the hazard's backup on dee, whose disk is new at 55 s, and makes no other.
func (s *sample) loseBackup() {
	s.named["backup"].Entries = nil
	s.poll("dee's backup", 13, dee, nil, backup(hazard, 20))
	s.poll("", 45, dee, nil)
	s.poll("", 56, dee, []int{hazard})
}

// loseBoth goes on to wipe the owner, which loses the hazard for good.
func (s *sample) loseBoth(at Millis) {
	s.loseBackup()
	s.wipe(at, ada)
	s.poll("", at-1, ada, nil)
	s.poll("", at+6, ada, []int{hazard})
	s.named["final"].Status, s.named["final"].Version = http.StatusServiceUnavailable, 0
}

// loseKeptNote makes the lost hazard a note, and has the keep lack so many.
func (s *sample) loseKeptNote(at Millis, unheld int) {
	s.loseBoth(at)
	s.lackNote(hazard, unheld)
}

// loseUnheardDeletion wipes ada and cy just after a note's deletion, of which bob, who keeps the notes, never hears.
func (s *sample) loseUnheardDeletion() {
	s.wipe(32, ada)
	s.wipe(32, cy)
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	s.lackNote(closed, 1)
	s.named["catalog"].Entries = append(s.named["catalog"].Entries, Entry{Item: closed, Version: 50})
}

// lackNote makes an item a note that no disk has, and has the keep lack so many.
func (s *sample) lackNote(item, unheld int) {
	s.Items[item].Name = notesPrefix + s.Items[item].Name
	s.Files = slices.DeleteFunc(s.Files, func(f File) bool { return f.Item == item })
	s.named["keep"].Unheld = unheld
}

func (s *sample) wipe(at Millis, device int) {
	s.Faults = append(s.Faults, Fault{at * second, "kill", device, 0}, Fault{at * second, "wipe", device, 0}, Fault{(at + 5) * second, "start", device, 0})
}

func (s *sample) leave(at float64, device int) {
	here := s.Tracks[device][0]
	s.Tracks[device] = []Waypoint{{at, here.X, 0}, {at + 1, here.X, 1000 * float64(device+1)}}
}

// doctorings has, for each rule, a change to the sample that breaks it.
var doctorings = map[string]func(s *sample){
	"refused-appeared":  func(s *sample) { s.named["delivered"].Content = sampleBody(7) },
	"bad-write-taken":   func(s *sample) { s.named["bad"].Status = http.StatusGatewayTimeout },
	"lone-write":        func(s *sample) { s.named["lone"].Status = http.StatusGatewayTimeout },
	"no-second-holder":  func(s *sample) { s.named["backup"].Entries = nil },
	"saved-twice":       func(s *sample) { s.named["repeat"].Version = 21 },
	"repeat-disowned":   func(s *sample) { s.named["repeat"].Status = http.StatusPreconditionFailed },
	"repeat-forgotten":  func(s *sample) { s.repeatForked(70) },
	"order":             func(s *sample) { s.named["delete"].Version = 49 },
	"condition-ignored": func(s *sample) { s.named["edit"].IfMatch = 9 },
	"phantom-version":   func(s *sample) { s.named["ada's last"].Entries = []Entry{{Item: hazard, Version: 30}} },
	"queued-lost":       func(s *sample) { s.named["delivered"].Status = http.StatusServiceUnavailable },

	"dated-not-saved":       func(s *sample) { s.refuseRepeat(18 * second) },
	"dated-overwrote":       func(s *sample) { s.repeatOverEdit().RepeatAfter = 23 * second },
	"falsely-superseded":    func(s *sample) { s.supersedeRepeat(150) },
	"edit-not-restored":     func(s *sample) { s.repeatOverEdit() },
	"repeat-left-displaced": (*sample).repeatNewest,

	"few-saved":       func(s *sample) { s.writeMany(100, 5, 15) },
	"class-starved":   func(s *sample) { s.writeMany(100, 90, 0); s.writeMany(maxBodyBytes, 0, 10) },
	"falsely-behind":  func(s *sample) { s.refuseEdit("catching-up", 20) },
	"falsely-hurried": func(s *sample) { s.refuseEdit("no-time", defaultWait) },
	"needless-bound":  func(s *sample) { s.boundAge(110, 100*second) },
	"bound-too-high":  func(s *sample) { s.unsetClock(); s.boundAge(110, 104*second) },
	"edit-erased":     (*sample).eraseEdit,

	"keep-astray":    func(s *sample) { s.named["keep"].Kind = kindStranger },
	"empty-success":  func(s *sample) { s.named["keep"].Kind = kindNoMatch },
	"place-not-kept": func(s *sample) { s.named["edit"].KeepsPlace, s.named["fresh"].Content.Place = true, "" },

	"blend":              func(s *sample) { s.readPart() },
	"chunks-left":        func(s *sample) { s.Items[closed].Bytes, s.BytesOn = maxBodyBytes+1, [][2]int{{cy, closed}} },
	"bytes-left":         func(s *sample) { s.Sought, s.BytesOn = []int{closed}, [][2]int{{cy, closed}} },
	"not-handed-over":    func(s *sample) { s.runLow(ada) },
	"only-in-crew":       func(s *sample) { s.Meetings = []Meeting{{[]int{ada, bob}, 140 * second, 200 * second}} },
	"conflict-unsettled": func(s *sample) { s.settle().Conflict = true },

	"slow-restore": func(s *sample) { s.restoreAt(130) },

	"displaced-one-holder": func(s *sample) { s.named["displaced too"].Status = http.StatusNotFound },
	"displaced-untold":     func(s *sample) { s.named["told"].Displaced = 0 },
	"needless-conflict":    func(s *sample) { s.named["final"].Conflict = true },
	"conflict-untold":      func(s *sample) { s.endUnderEarlierWrite() },
	"falsely-displaced":    func(s *sample) { s.named["final"].Displaced = 10 },

	"falsely-busy":   func(s *sample) { s.named["lone"].Reason = "channel-busy" },
	"needless-doubt": func(s *sample) { s.doubt(150, ada, hazard) },
	"hasty-miss":     func(s *sample) { s.missEarly("no-holder") },

	"served-unsaved":       func(s *sample) { s.named["bob's last"].Entries = nil },
	"slow-refusal":         func(s *sample) { x := s.named["lone"]; x.Wait, x.End = defaultWait, x.Sent+defaultWait },
	"unconfirmed-dropped":  func(s *sample) { s.leaveUnconfirmed(150, hazard) },
	"good-write-refused":   func(s *sample) { x := s.named["delete"]; x.Status, x.Version = http.StatusNotFound, 0 },
	"wrong-created":        func(s *sample) { s.named["create"].Status = http.StatusOK },
	"held-unserved":        func(s *sample) { s.miss("fresh", "only-older") },
	"listed-size":          func(s *sample) { s.named["backup"].Entries[0].Bytes++ },
	"listed-type-or-place": func(s *sample) { s.named["catalog"].Entries[0].Type = "image/jpeg" },
	"still-catching-up":    func(s *sample) { s.miss("final", "catching-up") },

	"never-written":      func(s *sample) { s.named["fresh"].Content.Type = "image/jpeg" },
	"two-bodies":         func(s *sample) { s.named["fresh"].Content = sampleBody(0) },
	"wrong-age":          func(s *sample) { s.named["fresh"].Age += 2500 },
	"checked-too-lately": func(s *sample) { s.named["stale"].Checked = second },

	"below-floor":       func(s *sample) { s.named["older"].Floor = 20 },
	"older-unasked":     func(s *sample) { s.named["older"].OlderOK = false },
	"wrong-304":         func(s *sample) { s.named["unchanged"].Floor = 10 },
	"device-went-back":  func(s *sample) { s.serveFirst(25, bob) },
	"served-superseded": func(s *sample) { s.serveFirst(18, cy) },
	"offers-superseded": func(s *sample) { s.named["retired"].Gone = nil },
	"unlevelled-answer": func(s *sample) { x := s.named["floorless"]; x.Status, x.Version = http.StatusOK, 20 },
	"floor-refused":     func(s *sample) { s.named["floored"].Reason = "catching-up" },

	"answered-before-level": (*sample).answerAtStart,
	"still-undeleted":       func(s *sample) { s.serveClosed(95, cy) },

	"still-serving":  func(s *sample) { s.serveFirst(74, cy) },
	"not-erased":     func(s *sample) { s.Files = append(s.Files, File{cy, closed, 50, 1, "copy"}) },
	"item-forgotten": func(s *sample) { s.named["floored"].Reason = "unknown-item" },
	"catalog-behind": func(s *sample) { x := s.named["catalog"]; x.Entries = x.Entries[1:] },

	"unreadable-at-end": func(s *sample) { x := s.named["final"]; x.Status, x.Version = http.StatusServiceUnavailable, 0 },
	"wrong-at-end":      func(s *sample) { s.named["final"].Version = 10 },
	"one-holder-at-end": func(s *sample) { s.named["bob's last"].Gone = []int{hazard} },
	"unpinned-at-end":   func(s *sample) { s.Files[0].Role = "copy" },
	"backup-dropped":    func(s *sample) { s.poll("", 150, bob, nil, Entry{Item: hazard, Version: 20}) },
	"slow-repair":       (*sample).loseBackup,
	"owner-lacks-item":  func(s *sample) { s.named["dee's last"].Entries = nil },
	"latest-not-on-top": func(s *sample) { s.named["overwrite"].Version, s.named["told"].Version = 65, 65 },
	"displaced-lost":    (*sample).dropDisplaced,
	"over-budget":       func(s *sample) { s.named["backup"].UsedBytes = 101 },

	"malformed": func(s *sample) { s.named["floored"].Reason = "tired" },
	"no-answer": func(s *sample) { s.named["fresh"].Status = noAnswer },
	"overdue":   func(s *sample) { s.named["fresh"].End += answerLag },
	"watch-gap": func(s *sample) { s.Watches[0].Events = nil },
	"no-reset":  func(s *sample) { s.named["reset"].Reason = "version" },
	"not-kept":  func(s *sample) { s.named["keep"].Unheld = 1 },
}

func TestSampleKeepsEveryRule(t *testing.T) {
	verdict := newSample().check()
	for rule, outcome := range verdict {
		if len(outcome.Broken)+len(outcome.Excused) > 0 || doctorings[rule] == nil {
			t.Errorf("%s is not kept, or has no doctoring: %v", rule, outcome)
		}
	}
}

func TestEachRuleCanFail(t *testing.T) {
	promises, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	for rule, doctor := range doctorings {
		s := newSample()
		doctor(s)
		if broken := s.check().Broken(); !slices.Contains(broken, rule) {
			t.Errorf("the record doctored against %s breaks only %v", rule, broken)
		}
		if !strings.Contains(string(promises), "`"+rule+"`") {
			t.Errorf("README.md does not list %s", rule)
		}
	}
}

func TestEdgesOfRules(t *testing.T) {
	copyOnBob := func(s *sample, at Millis) { s.poll("", at, bob, nil, Entry{Item: hazard, Version: 20}) }
	checkEdges(t, []edge{
		{"a copy is no backup at the save", "no-second-holder", broken, func(s *sample) { s.named["backup"].Entries[0].Backup = false }},
		{"a copy is no backup at the end", "one-holder-at-end", broken, func(s *sample) { copyOnBob(s, 150) }},
		{"a copy is no repair", "slow-repair", broken, func(s *sample) { s.loseBackup(); copyOnBob(s, 60) }},
		{"a backup is a repair", "slow-repair", kept, func(s *sample) { s.loseBackup(); s.poll("", 110, bob, nil, backup(hazard, 20)) }},
		{"any company will do for a repair", "slow-repair", broken, func(s *sample) { s.loseBackup(); s.leave(70, dee) }},
		{"a survivor that cannot know need not repair", "slow-repair", kept, func(s *sample) { s.loseBackup(); s.leave(52, dee) }},
		{"a lone survivor cannot repair", "slow-repair", kept, func(s *sample) { s.loseBackup(); s.leave(100, ada) }},
		{"a backup may move", "backup-dropped", kept, func(s *sample) { s.poll("", 149, dee, nil, backup(hazard, 20)); copyOnBob(s, 150) }},
		{"an own item may not", "backup-dropped", broken, func(s *sample) { s.poll("", 150, ada, []int{hazard}) }},

		{"a second loss within 60 s", "unreadable-at-end", excused, func(s *sample) { s.loseBoth(110) }},
		{"a second loss after 60 s", "unreadable-at-end", broken, func(s *sample) { s.loseBoth(120) }},
		{"a second loss that follows one unseen", "unreadable-at-end", excused, func(s *sample) { s.loseBoth(150); s.leave(52, dee) }},
		{"a second loss after a short meeting", "unreadable-at-end", broken, func(s *sample) { s.loseBoth(150); s.leave(70, dee) }},
		{"the loss of a copy is no first loss", "unreadable-at-end", broken, func(s *sample) {
			s.loseBoth(110)
			s.named["dee's backup"].Entries[0].Backup = false
		}},
		{"a backup that outlasted both losses", "unreadable-at-end", broken, func(s *sample) {
			s.loseBoth(110)
			s.poll("", 130, bob, nil, backup(hazard, 20))
			s.poll("", 140, bob, []int{hazard})
		}},

		{"a repeat to an owner that started beside the backup", "repeat-forgotten", broken, func(s *sample) { s.repeatForked(58) }},
		{"a repeat as they first meet", "repeat-forgotten", kept, func(s *sample) { s.repeatForked(69); s.wakeAway() }},
		{"a repeat far from the backup", "repeat-forgotten", kept, func(s *sample) { s.repeatForked(70); s.leave(52, dee) }},

		{"an unconfirmed write may be overtaken", "unconfirmed-dropped", kept, func(s *sample) { s.leaveUnconfirmed(5, hazard) }},
		{"or lost with the disk", "unconfirmed-dropped", kept, func(s *sample) { s.leaveUnconfirmed(150, hazard); s.wipe(160, ada) }},
		{"a lone write may wait for an unconfirmed one", "slow-refusal", kept, func(s *sample) {
			s.leaveUnconfirmed(99, later)
			s.named["lone"].End += defaultWait
		}},
		{"a true condition must pass", "good-write-refused", broken, func(s *sample) {
			x := s.named["edit"]
			x.Status, x.Version = http.StatusPreconditionFailed, 0
		}},
		{"a holder may be in doubt", "held-unserved", kept, func(s *sample) { s.miss("fresh", "catching-up") }},
		{"an unconfirmed write has its own reasons", "malformed", broken, func(s *sample) {
			s.put("", 5, hazard, 9, Exchange{Status: http.StatusGatewayTimeout, Error: "unconfirmed", Reason: "no-holder"})
		}},
		{"an event gives the place", "listed-type-or-place", broken, func(s *sample) { s.Watches[0].Events[0].Place = "2,1" }},

		{"a save after the last polls", "served-unsaved", kept, func(s *sample) { s.named["bob's last"].Entries, s.named["cy's last"].Entries = nil, nil }},
		{"a displaced body explains a number that no answer gave", "phantom-version", kept, (*sample).loseAnswer},
		{"another body does not", "phantom-version", broken, func(s *sample) {
			s.loseAnswer()
			s.named["displaced"].Content, s.named["displaced too"].Content = sampleBody(6), sampleBody(6)
		}},

		{"a deletion has 60 s", "still-undeleted", kept, func(s *sample) { s.serveClosed(90, cy) }},
		{"from an owner in the island", "still-undeleted", kept, func(s *sample) { s.serveClosed(95, cy); s.leave(70, ada) }},
		{"a deleted copy is not offered", "still-undeleted", broken, func(s *sample) { s.poll("", 95, bob, nil, Entry{Item: closed, Version: 50}) }},
		{"a start far from any holder", "answered-before-level", kept, func(s *sample) { s.answerAtStart(); s.leave(52, dee) }},
		{"a read with a floor need not wait", "answered-before-level", kept, func(s *sample) { s.serveFirst(56, dee) }},
		{"a save waits too", "answered-before-level", broken, func(s *sample) {
			s.named["overwrite"].Version = 65
			s.poll("", 61, bob, nil)
		}},
		{"the first catalog has every existing item", "item-forgotten", broken, func(s *sample) {
			s.get("early", 5, dee, hazard, Exchange{})
			s.miss("early", "unknown-item")
		}},

		{"time in the outbox counts", "wrong-age", broken, func(s *sample) { s.named["delivered"].Age = 169 * second }},
		{"so does time before a second signing", "wrong-age", broken, func(s *sample) { s.repeatOverEdit(); s.restore(6) }},
		{"which leaves the age as it was", "wrong-age", kept, func(s *sample) { s.restore(6).Age = 30 * second }},
		{"a dated repeat is as old as its first sending", "wrong-age", broken, func(s *sample) { s.repeatRefused(20*second, 10*second) }},
		{"even if that was refused", "wrong-age", kept, func(s *sample) { s.repeatRefused(20*second, 30*second) }},
		{"so is an undated one whose first try the disk has met", "wrong-age", kept, func(s *sample) { s.repeatRefused(0, 30*second) }},
		{"and no younger", "wrong-age", broken, func(s *sample) { s.repeatRefused(0, 10*second) }},

		{"catalogs tell of a displaced body too", "displaced-untold", broken, func(s *sample) { s.named["catalog"].Entries[1].Displaced = 0 }},
		{"a displaced body is its version's", "two-bodies", broken, func(s *sample) { s.named["displaced"].Content = sampleBody(6) }},
		{"it outlives its backup's disk", "displaced-lost", broken, func(s *sample) { s.dropDisplaced(); s.wipe(150, bob) }},
		{"but for a second loss within 60 s", "displaced-lost", excused, func(s *sample) { s.dropDisplaced(); s.wipe(100, bob) }},

		{"a conflict may be told", "conflict-untold", kept, func(s *sample) { s.endUnderEarlierWrite().Conflict = true }},
		{"which does not excuse the order", "latest-not-on-top", broken, func(s *sample) { s.endUnderEarlierWrite().Conflict = true }},
		{"a lost disk may cause one", "needless-conflict", kept, func(s *sample) { s.named["told"].Conflict = true }},

		{"a deletion with a key leaves no displaced body", "not-erased", broken, func(s *sample) { s.keepDeleted("w4") }},
		{"reported or not", "not-erased", broken, func(s *sample) { s.keepDeleted("w4").Status = http.StatusNotFound }},
		{"nor does one without", "not-erased", broken, func(s *sample) { s.keepDeleted("") }},

		{"busy air may refuse a write", "malformed", kept, func(s *sample) { s.named["lone"].Reason = "channel-busy" }},
		{"another's item may be in doubt", "needless-doubt", kept, func(s *sample) { s.doubt(150, ada, forked) }},
		{"but not with older=ok", "needless-doubt", broken, func(s *sample) { s.doubt(150, ada, forked).OlderOK = true }},
		{"nor soon after the owner's news", "needless-doubt", broken, func(s *sample) { s.named["fresh"].NoFloor = true; s.doubt(40, bob, closed) }},
		{"a young version is no news of the rest", "needless-doubt", kept, func(s *sample) {
			s.named["fresh"].NoFloor = true
			for _, x := range s.named {
				x.Checked = x.Age
			}
			s.doubt(40, bob, closed)
		}},
		{"a device that is not level doubts all", "needless-doubt", kept, func(s *sample) { s.doubt(56, dee, forked) }},
		{"as after a pause", "needless-doubt", kept, func(s *sample) {
			s.Faults = append(s.Faults, Fault{140 * second, "pause", ada, 0}, Fault{145 * second, "resume", ada, 0})
			s.doubt(150, ada, hazard)
		}},
		{"busy air may be told early", "hasty-miss", kept, func(s *sample) { s.missEarly("channel-busy") }},
		{"so may a far holder", "hasty-miss", kept, func(s *sample) { s.missEarly("no-holder"); s.leave(120, dee) }},

		{"nothing is never ready", "empty-success", broken, func(s *sample) { s.named["keep"].Kind, s.named["keep"].Ready = kindReady, true }},
		{"a note that went with two disks cannot be kept", "not-kept", excused, func(s *sample) { s.loseKeptNote(110, 1) }},
		{"but all others can", "not-kept", broken, func(s *sample) { s.loseKeptNote(110, 2) }},
		{"and so can one that had its minute", "not-kept", broken, func(s *sample) { s.loseKeptNote(120, 1) }},
		{"or one that a disk has", "not-kept", broken, func(s *sample) {
			s.loseKeptNote(110, 1)
			s.Files = append(s.Files, File{cy, hazard, 20, 1, "copy"})
		}},
		{"a lost item that is no note excuses none", "not-kept", broken, func(s *sample) { s.loseKeptNote(110, 1); s.Items[hazard].Name = "hazard" }},
		{"nor does one that the keeper does not list", "not-kept", broken, func(s *sample) {
			s.loseKeptNote(110, 1)
			x := s.named["catalog"]
			x.Entries, x.Gone = x.Entries[1:], []int{hazard}
		}},
		{"though another does", "not-kept", broken, func(s *sample) { s.loseKeptNote(110, 1); s.named["catalog"].Device = cy }},
		{"a lost deletion has erased what a keeper still lists", "not-kept", excused, (*sample).loseUnheardDeletion},
		{"unless a disk has that", "not-kept", broken, func(s *sample) {
			s.loseUnheardDeletion()
			s.Files = append(s.Files, File{cy, closed, 50, 1, "copy"})
		}},
		{"a deletion that is not lost excuses nothing", "not-kept", broken, func(s *sample) { s.loseUnheardDeletion(); s.Faults = s.Faults[6:] }},
		{"a member has its crew's keep", "not-kept", broken, func(s *sample) { s.named["keep"].Unheld = noKeep }},

		{"displaced bodies count", "over-budget", broken, func(s *sample) {
			s.Items[forked].Bytes = 100
			s.Files = append(s.Files, File{bob, forked, 70, 100, "displaced"})
		}},
		{"listed copies count, whatever used_bytes says", "over-budget", broken, func(s *sample) { s.named["backup"].Entries[0].Bytes = 101 }},
	})
}

const kept, broken, excused = "kept", "broken", "excused"

// edge is a change to the sample, with what a rule must make of it.
type edge struct {
	name, rule, want string
	doctor           func(s *sample)
}

func checkEdges(t *testing.T, edges []edge) {
	t.Helper()
	for _, c := range edges {
		s := newSample()
		c.doctor(s)
		got, outcome := kept, cmp.Or(s.check()[c.rule], new(Outcome))
		if len(outcome.Broken) > 0 {
			got = broken
		} else if len(outcome.Excused) > 0 {
			got = excused
		}
		if got != c.want {
			t.Errorf("%s: %s is %s, not %s: %v", c.name, c.rule, got, c.want, outcome)
		}
	}
}

func TestVerdictShowsTheLongestRepair(t *testing.T) {
	s := newSample()
	s.loseBackup()
	s.poll("", 96, bob, nil)
	s.poll("", 99, bob, nil, backup(hazard, 20))
	// From dee's first answer at 56 s to the last poll without the new backup, in whole seconds.
	if text := s.check().String(); !strings.Contains(text, "longest: 39 s") {
		t.Error(text)
	}
}

func TestConvergenceNeedsSixtyUnbrokenSeconds(t *testing.T) {
	early, parted := newSample(), newSample()
	early.serveFirst(70, cy)
	parted.serveFirst(74, cy)
	parted.Tracks[cy] = []Waypoint{{39, 20, 0}, {40, 500, 0}, {41, 20, 0}}
	for _, s := range []*sample{early, parted} {
		if broken := s.check()["still-serving"].Broken; len(broken) > 0 {
			t.Error(broken)
		}
	}
}

func TestSavedRecordLoadsUnchanged(t *testing.T) {
	saved, path := &newSample().Record, filepath.Join(t.TempDir(), "record")
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Errorf("loaded %v, %v", loaded, err)
	}
}
