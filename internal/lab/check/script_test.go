package check

import (
	"maps"
	"slices"
	"testing"

	"example.com/cairn/internal/lab/record"
)

// The devices of a script. They stand in a row, 50 m apart.
const (
	owner int32 = iota
	backup
	reader
	spare
	devices
)

// script writes the records of a run by hand. It has one item, whose version 10
// is on the owner and the backup at time 0. Version n has digest n unless a test says otherwise.
type script struct {
	run  record.Run
	away map[int32][2]record.Ms // when a device is out of everyone's reach
}

func newScript() *script {
	s := &script{away: map[int32][2]record.Ms{}}
	s.run.Setup = record.Setup{Devices: int(devices), ReadDeadline: 5000, RangeM: 150, BudgetBytes: 1500,
		Items: []record.Item{{Owner: owner, Bytes: 1000}, {Owner: owner, Bytes: 1000}}}
	s.run.End = 300_000
	s.run.Ops.Add(record.Op{Kind: record.Write, Outcome: record.Saved, Version: 10, Digest: 10})
	s.pin(0, owner, 10)
	s.pin(0, backup, 10)
	return s
}

func (s *script) report(at record.Ms, device int32, version uint64, state record.State) *record.Holding {
	s.run.Holdings.Add(record.Holding{At: at, Device: device, Version: version, State: state})
	return s.run.Holdings.At(s.run.Holdings.Len() - 1)
}

func (s *script) hold(at record.Ms, device int32, version uint64) *record.Holding {
	return s.report(at, device, version, record.Serving)
}

func (s *script) pin(at record.Ms, device int32, version uint64) {
	s.hold(at, device, version).Pinned = true
}

func (s *script) op(op record.Op) *record.Op {
	op.Start, op.Client = op.Sent, int32(s.run.Ops.Len())
	s.run.Ops.Add(op)
	return s.run.Ops.At(s.run.Ops.Len() - 1)
}

// write is answered after 100 ms. Nobody reports holding it.
func (s *script) write(at record.Ms, version uint64, outcome record.Outcome) *record.Op {
	op := s.op(record.Op{Kind: record.Write, Sent: at, End: at + 100, Outcome: outcome, Digest: record.Digest(version)})
	if outcome == record.Saved {
		op.Version = version
	}
	return op
}

// save is a write that goes as it should.
func (s *script) save(at record.Ms, version uint64) *record.Op {
	s.pin(at+60, backup, version)
	s.pin(at+100, owner, version)
	return s.write(at, version, record.Saved)
}

func (s *script) delete(at record.Ms, version uint64) *record.Op {
	op := s.save(at, version)
	op.Kind, op.Digest = record.Delete, 0
	return op
}

// read is answered after 20 ms, with the age of a version saved at savedAt.
func (s *script) read(at record.Ms, device int32, version uint64, savedAt record.Ms) *record.Op {
	return s.op(record.Op{Sent: at, End: at + 20, Device: device, Outcome: record.OK,
		Version: version, Digest: record.Digest(version), Age: at - savedAt})
}

func (s *script) fault(at record.Ms, device int32, kinds ...string) {
	for _, kind := range kinds {
		s.run.Faults.Add(record.Fault{At: at, Device: device, Kind: kind})
	}
}

func (s *script) faultWith(at record.Ms, device int32, kind string, arg float64) {
	s.run.Faults.Add(record.Fault{At: at, Device: device, Kind: kind, Arg: arg})
}

func (s *script) restart(at record.Ms, device int32) {
	s.fault(at, device, record.Kill)
	s.fault(at+1000, device, record.Start)
}

func (s *script) wipe(at record.Ms, device int32) {
	s.fault(at, device, record.Kill, record.Wipe)
	s.fault(at+1000, device, record.Start)
}

func (s *script) onDisks(version uint64, digest record.Digest, holders ...int32) {
	s.run.Inspected = true
	for _, device := range holders {
		s.run.Bodies.Add(record.Body{Device: device, Version: version, Digest: digest})
	}
}

func (s *script) check() Result {
	for second := range s.run.End/1000 + 2 {
		points := make([]record.Point, devices)
		for device := range devices {
			points[device].X = 50 * float32(device)
			if away := s.away[device]; second*1000 >= away[0] && second*1000 < away[1] {
				points[device].Y = 1000 * float32(device+1)
			}
		}
		s.run.Positions = append(s.run.Positions, points)
	}
	return Run(&s.run)
}

// story is a script with the rules that it breaks, and those that it is excused from.
type story struct {
	name            string
	broken, excused []rule
	play            func(*script)
}

func breaks(rules ...rule) []rule { return rules }

func tell(t *testing.T, stories []story) {
	t.Helper()
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			s := newScript()
			story.play(s)
			result := s.check()
			if !sameRules(result.Details, story.broken) || !sameRules(result.ExcusedDetails, story.excused) {
				t.Errorf("want %v broken and %v excused, got\n%s", story.broken, story.excused, result.Verdict(10))
			}
		})
	}
}

func sameRules(findings []Finding, want []rule) bool {
	got := map[rule]bool{}
	for _, f := range findings {
		got[rule{f.Promise, f.Rule}] = true
	}
	return len(got) == len(want) && !slices.ContainsFunc(slices.Collect(maps.Keys(got)), func(r rule) bool { return !slices.Contains(want, r) })
}
