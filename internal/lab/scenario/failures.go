package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/mobility"
)

// failures are the ways in which a real incident's devices fail together. Each is a small harbor, and strikes when scoring starts.
func failures() []BuiltIn {
	slowCards := func(s *Settings, _ *load) { s.SyncMs = 20 }
	return []BuiltIn{
		{Name: "relief", About: "an empty device joins each, and then the first shift's batteries die over five minutes, unwarned",
			Crews: 4, Seconds: 910, measureFromS: 600, finish: func(s *Scenario) { relieve(s, 0) }},
		{Name: "batteries", About: "the same, but the first dies ten minutes later, and each is told ten minutes ahead",
			Crews: 4, Seconds: 1210, measureFromS: 300, finish: func(s *Scenario) { relieve(s, 2) }},
		{Name: "crew-lost", About: "one crew is lost for good, ten seconds before the end", Crews: 8, Seconds: 1210, measureFromS: 600,
			finish: func(s *Scenario) {
				s.addFaults(s.Duration()-10*time.Second, Kill, func(device int) bool { return device < CrewSize })
			}},
		{Name: "owner-dead", About: "one device of each crew dies for good, two minutes before the end", Crews: 4, Seconds: 240,
			finish: func(s *Scenario) {
				s.addFaults(s.MeasureFrom(), Kill, func(device int) bool { return device%CrewSize == 3 })
			}},
		{Name: "blackout", About: "all devices lose power for 30 s", Crews: 6, Seconds: 900, measureFromS: 630, shape: slowCards,
			finish: func(s *Scenario) { blackOut(s, 0) }},
		{Name: "night", About: "the same, and their clocks say that eight hours have passed", Crews: 6, Seconds: 900, measureFromS: 630, shape: slowCards,
			finish: func(s *Scenario) { blackOut(s, 8*time.Hour) }},
		{Name: "jam", About: "half of all frames are lost", Crews: 4, Seconds: 900, measureFromS: 30, shape: func(s *Settings, _ *load) { s.Radio.Loss = 0.5 }},
		{Name: "aftershock", About: "within 30 s everybody saves three photos, and one in four an urgent note", Crews: 6, Seconds: 620, measureFromS: 420,
			shape: slowCards, finish: addAftershock},
		{Name: "dies-sending", About: "every 10 s a device saves a photo, and dies for 20 s just as its crew asks for it", Crews: 6, Seconds: 620, measureFromS: 200,
			shape: slowCards, finish: addDyingSenders},
		{Name: "long-incident", About: "each device adds a photo every 40 s, until backups have filled budgets of 5 MB", Crews: 4, Seconds: 1200, measureFromS: 600,
			shape: func(s *Settings, _ *load) { s.CopyBudgetBytes = 5_000_000 }, finish: addPhotos},
	}
}

func (s *Scenario) addFault(f Fault) {
	if f.At = f.At.Truncate(time.Millisecond); f.At >= 0 && f.At < s.Duration() {
		at, _ := slices.BinarySearchFunc(s.Faults, f.At+1, func(f Fault, t time.Duration) int { return cmp.Compare(f.At, t) })
		s.Faults = slices.Insert(s.Faults, at, f)
	}
}

func (s *Scenario) addFaults(at time.Duration, kind FaultKind, struck func(device int) bool) {
	for device := range s.Devices() {
		if struck(device) {
			s.addFault(Fault{At: at, Kind: kind, Device: device})
		}
	}
}

func blackOut(s *Scenario, skew time.Duration) {
	for device := range s.Devices() {
		if s.addFault(Fault{At: max(s.MeasureFrom()-30*time.Second, 0), Kind: Kill, Device: device}); skew != 0 {
			s.addFault(Fault{At: s.MeasureFrom(), Kind: Skew, Device: device, Skew: skew})
		}
		s.addFault(Fault{At: s.MeasureFrom(), Kind: Start, Device: device})
	}
}

// relieve doubles the devices. Each new one walks beside an old one and reads what it reads. The old ones die in
// random order, and each is told ahead by so many times the span of those deaths.
func relieve(s *Scenario, notices int) {
	rng, old, arrive := rand.New(rand.NewPCG(s.Seed, variantStream)), s.Devices(), s.MeasureFrom()
	span := max(s.Duration()-arrive-10*time.Second, 0) / time.Duration(notices+1)
	notice, dies := span*time.Duration(notices), make([]time.Duration, old)
	for device, turn := range rng.Perm(old) {
		dies[device] = (arrive + notice + span*time.Duration(turn+1)/time.Duration(old)).Truncate(time.Millisecond)
		away, beside := xy(-9000-float64(device), -9000), xy(3, 3) // so that no first backup is on it
		route := mobility.Path{waypoint(arrive.Seconds(), away), waypoint(arrive.Seconds(), rounded(s.Movement.At(device, arrive).Add(beside), 1))}
		for _, w := range s.Movement[device] {
			if w.T > arrive.Seconds() {
				route = append(route, waypoint(w.T, rounded(w.Add(beside), 1)))
			}
		}
		s.Movement = append(s.Movement, route)
		s.addFault(Fault{Kind: Kill, Device: old + device})
		s.addFault(Fault{Kind: Wipe, Device: old + device})
		s.addFault(Fault{At: arrive, Kind: Start, Device: old + device})
		if notices > 0 {
			s.addFault(Fault{At: dies[device] - notice, Kind: LowBattery, Device: device, Arg: int64(notice / time.Second)})
		}
		s.addFault(Fault{At: dies[device], Kind: Kill, Device: device})
	}
	first := s.Source
	s.idealMiss, s.Source = nil, func(yield func(Op) bool) error {
		return first(func(op Op) bool {
			if op.At < dies[op.Device] && !yield(op) {
				return false
			}
			op.Client, op.Device = op.Client+old, op.Device+old
			return op.Kind != Read || op.At < arrive || yield(op)
		})
	}
}

// additions are operations that a failure adds to the usual ones.
type additions struct {
	*Scenario
	rng *rand.Rand
	ops []Op
}

func (s *Scenario) additions() *additions {
	return &additions{Scenario: s, rng: rand.New(rand.NewPCG(s.Seed, variantStream))}
}

// write saves a new item, and returns its number.
func (a *additions) write(at time.Duration, it Item) int {
	it.Name = fmt.Sprintf("%s-%05d", it.Name, len(a.Items))
	a.ops = append(a.ops, Op{At: at, Kind: Write, Client: it.Owner, Device: it.Owner, Item: len(a.Items), Changed: it.Bytes})
	a.Items = append(a.Items, it)
	return len(a.Items) - 1
}

func (a *additions) end() {
	slices.SortStableFunc(a.ops, func(p, q Op) int { return cmp.Compare(p.At, q.At) })
	a.idealMiss, a.Source = nil, merged(a.Source, a.ops)
}

func addAftershock(s *Scenario) {
	a := s.additions()
	for device := range s.Devices() {
		for range 3 {
			a.write(s.MeasureFrom()+drawBetween(a.rng, 0, 30*time.Second), Item{Owner: device, Name: "photos/damage", Bytes: 150_000 + a.rng.IntN(110_000)})
		}
		if device%4 == 0 {
			a.write(s.MeasureFrom()+drawBetween(a.rng, 5*time.Second, 30*time.Second), Item{Owner: device, Name: "urgent/gas", Bytes: 200, Urgent: true})
		}
	}
	a.end()
}

func addDyingSenders(s *Scenario) {
	const asked, dies, back = 3 * time.Second, 3300 * time.Millisecond, 23 * time.Second
	a, crews := s.additions(), s.Devices()/CrewSize
	for n, at := 0, s.MeasureFrom(); at+back < s.Duration(); n, at = n+1, at+10*time.Second {
		member := func(k int) int { return n%crews*CrewSize + (n/crews*5+k)%CrewSize } // not the last sender, which may still be off
		photo := a.write(at, Item{Owner: member(0), Name: "photos/last", Bytes: 150_000})
		for k := 1; k <= 3; k++ {
			a.ops = append(a.ops, Op{At: at + asked, Kind: Read, Client: member(k), Device: member(k), Item: photo})
		}
		for k := 4; k <= 7; k++ {
			a.write(at+asked+drawBetween(a.rng, 0, 2*time.Second), Item{Owner: member(k), Name: "notes/beside", Bytes: 20_000})
		}
		s.addFault(Fault{At: at + dies, Kind: Kill, Device: member(0)})
		s.addFault(Fault{At: at + back, Kind: Start, Device: member(0)})
	}
	a.end()
}

func addPhotos(s *Scenario) {
	const every = 40 * time.Second
	a := s.additions()
	for device := range s.Devices() {
		for at := every / 2; at+every <= s.Duration(); at += every {
			a.write(at+drawBetween(a.rng, 0, every), Item{Owner: device, Name: "photos/search", Bytes: 100_000})
		}
	}
	a.end()
}
