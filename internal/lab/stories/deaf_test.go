package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

func TestARadioThatCannotHearStopsNobodysReads(t *testing.T) {
	t.Parallel()
	const island, deaf, mate = 6, 6, 7
	const far, absent, secret, busy = 0, 1, 2, 3
	for name, exists := range map[string]bool{"it knows an edit more": true, "it knows an item more": false} {
		t.Run(name, func(t *testing.T) {
			sc := crew(8)
			for device := range island {
				sc.Movement[device] = mobility.Still(mobility.Point{X: 80 * float64(device)})[0]
			}
			sc.Items = []scenario.Item{
				{Owner: 5, Name: "far", Bytes: 3000, Exists: true}, {Owner: mate, Name: "absent", Bytes: 3000, Exists: true},
				{Owner: deaf, Name: "secret", Bytes: 3000, Exists: exists}, {Owner: 3, Name: "busy", Bytes: 3000, Exists: true},
			}
			s := begin(t, sc)
			for device := range island {
				s.Expect(s.ReadPatiently(device, far), record.OK)
				s.Expect(s.ReadPatiently(device, absent), record.OK)
			}
			s.walk(hill, deaf, mate)
			s.Save(deaf, secret)
			s.Play(deaf, scenario.Deafen)
			s.Place(deaf, mobility.Point{X: -10})
			for round := range 10 {
				if s.RunFor(30 * time.Second); round == 5 {
					s.Play(0, scenario.Kill, scenario.Start)
					s.Within(30*time.Second, "its neighbour is level after a start", func() bool { return s.Status(0).Level })
				}
				s.Save(3, busy)
				for device := range island {
					s.Get(device, far)
					s.Get(device, absent)
				}
			}
		})
	}
}

func TestALinkThatWorksOneWayIsNamedUntilItIsMended(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	oneWay := func(device int) (names []string) {
		for _, n := range s.Status(device).Neighbours {
			if n.OneWay && n.Quality == 0 {
				names = append(names, n.Name)
			}
		}
		return names
	}
	s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: backup, Arg: owner})
	name := s.Status(backup).Device
	s.Within(time.Minute, "the owner knows that it is not heard", func() bool { return slices.Equal(oneWay(owner), []string{name}) })
	if risks := strings.Join(s.Status(owner).Risks, " "); !strings.Contains(risks, "one way only: this device hears "+name+",") {
		t.Errorf("the risks are %q", risks)
	}
	if names := oneWay(colleague); len(names) > 0 {
		t.Errorf("the colleague, whom all hear, names %v", names)
	}
	s.Play(backup, scenario.AirOK)
	s.Within(20*time.Second, "the link is good again", func() bool {
		return !slices.ContainsFunc(s.Status(owner).Neighbours, func(n core.Neighbour) bool { return n.Quality < 0.7 })
	})
	s.EndTogether()
}

func TestDoubtSparesWhatIsNotInDoubt(t *testing.T) {
	t.Parallel()
	const own, neighbours, distant = 1, 2, 3
	sc := crew(5, 3000)
	for n, device := range []int{colleague, newcomer, 4} {
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: "notes/" + string(rune('a'+n)), Bytes: 3000, Exists: true})
	}
	earlier := addItems(sc, newcomer, "earlier/", 1, 3000)[0]
	s := begin(t, sc)
	for _, n := range []int{own, neighbours, distant} {
		s.Save(sc.Items[n].Owner, n)
	}
	s.RunFor(2 * time.Minute)
	for n := range sc.Items {
		s.Get(colleague, n)
	}
	s.walk(hill, 4)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (to == colleague || to == newcomer) && (s.bringsNews(frame) || frame.From <= backup && s.mayNarrowDoubt(frame))
	}
	s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.CatchingUp)
	s.Expect(s.Read(colleague, colleague, distant), record.CatchingUp)
	s.Get(colleague, own)
	s.Get(colleague, neighbours)                                       // its owner shows that it has nothing more
	s.Expect(s.Read(colleague, colleague, earlier), record.CatchingUp) // which it cannot know of an earlier run's write
	older := s.Read(colleague, colleague, note)
	older.ReadRequest.OlderOK, older.Unrecorded = true, true
	s.Expect(older, record.OK)
}

func (s story) bringsNews(frame medium.Delivery) bool {
	_, messages := s.open(frame.Bytes)
	for kind := range wire.Messages(messages) {
		if kind == wire.Notices || kind == wire.Custody {
			return true
		}
	}
	return false
}

func TestAHolderThatHearsOnlyOthersLeavesNoOldCopyServed(t *testing.T) { // bug 1322
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(hill, colleague)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(backup, note), record.OK)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return frame.From == colleague || frame.From == newcomer && to == colleague
	}
	s.walk(hill, backup, newcomer)
	s.RunFor(59 * time.Second)
	for range 60 {
		if s.RunFor(time.Second); s.servesOlderThan(edit, colleague) {
			t.Fatalf("at %v the old version is still served", s.Now())
		}
	}
	s.Drop = nil
	s.Within(30*time.Second, "it serves the edit", func() bool { return s.Await(s.Read(colleague, colleague, note)).Version == edit.Version })
}
