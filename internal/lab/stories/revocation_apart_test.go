package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

func TestARevocationMakesNoLossOfASplit(t *testing.T) { // bug 1343
	t.Parallel()
	const lost, items = 4, 43
	sc := simtest.Row(5, simtest.Together, notes(items, 100_000)...)
	sc.Seed = seed
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.CopyBudgetBytes = 6_000_000
	b := onDemand(t, sc).withBase()
	b.Play(lost, scenario.Kill)
	b.Play(newcomer, scenario.Kill)
	b.walk(harbour, colleague)
	for n := range items {
		b.Save(owner, n)
	}
	b.walk(harbour, owner)
	b.RunFor(5 * time.Minute)
	before := b.Status(colleague).Backups
	b.revoke(lost, owner)
	b.RunFor(2 * time.Minute)
	if after := b.Status(colleague).Backups; after > before || before == items {
		t.Errorf("the colleague's backups went from %d to %d of %d", before, after, items)
	}
}

// saveOver has the owner edit an item with a client's floor as its base.
func (s story) saveOver(floor *sim.Call) {
	edit := s.Edit(owner, int(floor.Item))
	edit.WriteRequest.SentOver = item.Version(floor.Version)
	s.Expect(edit, record.Saved)
}

func TestARevocationMakesNoConflictOfWhatAnAbsentOwnerSettled(t *testing.T) { // bug 1344
	t.Parallel()
	sc := crew(4, 500)
	sc.Items[note].Exists = false
	b := onDemand(t, sc).withBase()
	b.Play(newcomer, scenario.Kill)
	b.walk(harbour, colleague)
	first := b.Save(owner, note)
	b.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	b.saveOver(first)
	b.walk(harbour, backup)
	staysSettled := func(when string) {
		for range 60 {
			b.RunFor(time.Second)
			for _, device := range []int{backup, colleague} {
				if l := b.listing(device, note); l.Displaced == 0 || l.Conflict {
					t.Fatalf("%s, device %d tells of version %d, as a conflict: %v", when, device, l.Displaced, l.Conflict)
				}
			}
		}
	}
	b.RunFor(time.Minute)
	b.walk(camp, owner)
	staysSettled("at first")
	b.revoke(newcomer, colleague)
	staysSettled("after the revocation")
	b.Play(colleague, scenario.Kill, scenario.Start)
	staysSettled("after a restart")
	b.Play(colleague, scenario.Kill, scenario.Wipe, scenario.Start)
	b.RunFor(20 * time.Second)
	staysSettled("where it is first heard of after the revocation")
	b.Place(owner, beside(harbour, owner))
	staysSettled("when the owner is back")
}

func TestManySettledVersionsStaySoAtALinkedSiteAndOnALatecomer(t *testing.T) { // bug 1395
	t.Parallel()
	const items = 40
	sc := twoSites(simtest.Together, notes(items, 300)...)
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	b := onDemand(t, sc).withBase()
	b.walk(harbour, colleague)
	var first []*sim.Call
	for n := range items {
		first = append(first, b.Save(owner, n))
	}
	b.wakeAtTheHarbour(forgetting{disk: scenario.Wipe})
	for _, saved := range first {
		b.saveOver(saved)
	}
	b.walk(camp, owner, colleague, westVan)
	b.RunFor(2 * time.Minute)
	b.Play(eastReader, scenario.Kill, scenario.Wipe, scenario.Start)
	b.RunFor(30 * time.Second)
	for _, device := range []int{owner, backup, colleague, westVan} {
		b.Play(device, scenario.Kill)
	}
	b.walk(hill, eastReader)
	for n, device := range []int{eastReader, eastMate} {
		b.revoke(backup+n, device)
		b.RunFor(10 * time.Second)
		for n := range items {
			if l := b.listing(device, n); l.Displaced == 0 || l.Conflict {
				t.Fatalf("device %d tells of item %d's version %d, as a conflict: %v", device, n, l.Displaced, l.Conflict)
			}
		}
	}
}
