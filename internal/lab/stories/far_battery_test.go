package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Bug 1209.
func TestAVanFindsAHolderInPlaceOfAFarEndThatGoes(t *testing.T) {
	t.Parallel()
	const laptop, van, handheld = 0, 1, 2
	for name, end := range map[string]func(story){
		"a low battery": func(s story) { s.warn(10*time.Minute, laptop) },
		"a stop": func(s story) {
			s.Node(laptop).SwitchOffIn(s.Clock(laptop), 5*time.Second)
			s.Within(5*time.Second, "it has done what it can", s.Node(laptop).HandedOver)
			s.Play(laptop, scenario.Kill)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(crew(1, 3000))
			sc.Specials = []scenario.Special{{Device: laptop, CopyBudgetBytes: core.DefaultBudgetBytes, NoRadio: true}}
			addSite(sc, 1, 2, 10)
			sc.Links = []scenario.Link{satellite(van, laptop)}
			s := onDemand(t, sc)
			s.RunFor(30 * time.Second)
			s.Expect(s.Write(laptop, laptop, note, 3000), record.Saved)
			if s.RunFor(time.Minute); s.backupsOn(handheld) > 0 {
				t.Fatal("the story needs an item with two holders")
			}
			end(s)
			s.Within(30*time.Second, "the handheld has it", func() bool { return s.backupsOn(handheld) == 1 })
			s.End()
		})
	}
}

// Bug 1209.
func TestABaseSavesOnALowFarEndOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	const base, vans = 0, 2
	for low := 1; low <= vans; low++ {
		sc := unwritten(crew(1, notes(4, 3000)...))
		sc.Specials = []scenario.Special{{Device: base, CopyBudgetBytes: core.DefaultBudgetBytes, NoRadio: true}}
		for van := 1; van <= vans; van++ {
			addSite(sc, van, 1, 0)
			sc.Links = append(sc.Links, satellite(van, base))
		}
		s := onDemand(t, sc)
		s.warn(10*time.Minute, low)
		s.RunFor(30 * time.Second)
		for n := range sc.Items {
			s.Expect(s.Write(base, base, n, 3000), record.Saved)
		}
		if s.backupsOn(low) > 0 {
			t.Errorf("the low far end has %d backups", s.backupsOn(low))
		}
		s.warn(10*time.Minute, vans+1-low)
		s.Within(10*time.Second, "status shows the risk", func() bool { return s.Status(base).OnlyHere.Items == len(sc.Items) })
		s.End()
	}
}
