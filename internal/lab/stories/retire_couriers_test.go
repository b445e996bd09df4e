package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// What is left of bug 3005. Couriers have brought all of an owner's notes but the first.
func TestAnOrderLeavesAloneTheOneNoteThatNoCourierHasBrought(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const farOwner = secondBase + 1
	for name, c := range map[string]struct {
		brought int
		suffix  string
	}{"whose name begins with another's": {1, "0"}, "beside more than an order can name": {501, ""}} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(crewAndBases(simtest.Together, notes(1+c.brought, 100)...))
			addSite(sc, 3, 2, simtest.Together)
			for n := range sc.Items {
				sc.Items[n].Owner = farOwner
			}
			if c.suffix != "" {
				sc.Items[0].Name = sc.Items[1].Name + c.suffix
			}
			s := story{simtest.Begin(t, sc)}
			s.Save(farOwner, 0)
			s.RunFor(10 * time.Second)
			for n := 1; n < len(sc.Items); n++ {
				s.Save(farOwner, n)
				sealed, age, _ := s.Node(farOwner).Export(s.Clock(farOwner), s.Owner(n), sc.Items[n].Name)
				if _, err := s.Node(firstBase).Import(s.Clock(firstBase), sealed.Bytes, age); err != nil {
					t.Fatal(err)
				}
			}
			s.RunFor(time.Minute)
			s.awaitBases()
			if err := s.GiveOrder(farOwner+1, s.retire(core.Retiring{}, c.brought)); err != nil {
				t.Fatal(err)
			}
			s.RunFor(20 * time.Second)
			judge := knownbug.Always(t, 3005, "^its owner is told archived$")
			if read := s.Await(s.Read(farOwner, farOwner, 0)); read.Outcome != record.OK {
				judge.Errorf("its owner is told %v", read.Outcome)
			}
			s.Close()
		})
	}
}
