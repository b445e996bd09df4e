package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

// Nothing that is signed after an order falls under it, and an owner never forgets a name of its own.

// resent is a write as a client sends it that repeats one request unchanged: with a key and a condition, and no date.
func (s story) resent(device, number int, over uint64) *sim.Call {
	c := s.Edit(device, number)
	r := &c.WriteRequest
	r.First, r.SentOver, r.NoBase, r.IfMatch, r.IfAbsent = false, item.Version(over), over == 0, item.Version(over), over == 0
	return c
}

// Bugs 3004 and 3250.
func TestAnUndatedWriteAfterAnOrderIsNotRetired(t *testing.T) {
	t.Parallel()
	const edited, last, fresh, restored = 0, 1, 2, 3
	sc := crewAndBases(simtest.Together, notes(4, 500)...)
	sc.Items[fresh].Exists, sc.Items[restored].Exists = false, false
	s := beginWithBases(t, sc)
	old := s.Save(owner, edited)
	s.RunFor(10 * time.Second)
	s.Save(owner, last)
	s.RunFor(time.Minute)
	s.retire(core.Retiring{}, 2)
	s.awaitDropped(0, upTo(0, crewVan+1)...)
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	writes := []*sim.Call{s.resent(owner, fresh, 0), s.resent(owner, edited, old.Version), s.Edit(owner, restored)}
	r := &writes[2].WriteRequest
	r.Type, r.IfAbsent, r.SentOver = item.MarkSame(r.Type, item.SameAs{Version: 5, Restored: true}), true, 0
	for _, write := range writes {
		s.awaitNews(10*time.Second, 2, s.Expect(write, record.Saved))
		s.expectLatest(write, owner, 2)
	}
	s.Play(crewVan, scenario.Relink)
	s.EndTogether()
}

// Bug 3006.
func TestAnOwnerThatHasOnlyTheNamesOfItsRetiredItemsKeepsThem(t *testing.T) {
	t.Parallel()
	const created, edited, unlinked, namesOnly = 0, 1, 2, 3
	sc := crewAndBases(simtest.Together, notes(3, 30_000)...)
	sc.Specials = append(sc.Specials, scenario.Special{Device: namesOnly, CopyBudgetBytes: 20_000})
	s := beginWithBases(t, sc)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(simtest.Away, owner, namesOnly)
	s.Play(owner, scenario.Start)
	s.Within(time.Minute, "the owner has the names", func() bool { return s.Status(owner).Items == 3 })
	s.retire(core.Retiring{}, 3)
	s.awaitDropped(0, 1, 2, crewVan)
	s.walk(mobility.Point{}, owner, namesOnly)
	s.RunFor(time.Minute)
	s.Expect(s.resent(owner, created, 0), record.NotSaved)
	edit := s.Edit(owner, edited)
	edit.WriteRequest.SentOver, edit.WriteRequest.Keyless = 0, true
	s.Expect(edit, record.Saved)
	if s.RunFor(20 * time.Second); s.Get(firstBase, edited).ReadResult.Displaced != 0 {
		t.Error("an edit has displaced its retired parent")
	}
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	create := s.Edit(owner, unlinked)
	create.WriteRequest.IfAbsent, create.WriteRequest.SentOver = true, 0
	s.Expect(create, record.NotSaved)
	s.Play(crewVan, scenario.Relink)
	s.EndTogether()
}

// Bug 3006.
func TestABaseThatIsRefillingAsksItsMateBeforeItWritesARetiredName(t *testing.T) {
	t.Parallel()
	const count = 3000
	sc := crewAndBases(simtest.Together, notes(count, 100)...)
	sc.Items[count-1].Owner = secondBase
	sc.Items[count-1].Exists = false
	s := beginWithBases(t, sc)
	s.Save(secondBase, count-1)
	s.RunFor(30 * time.Second)
	s.retire(core.Retiring{}, count)
	s.RunFor(20 * time.Second)
	s.Play(secondBase, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "it has the order", func() bool { got := s.Status(secondBase); return got.Level && got.Retirement.Order == 1 })
	create := s.resent(secondBase, count-1, 0)
	create.WriteRequest.Wait = 30 * time.Second
	if s.Await(create); create.WriteResult.Outcome != writing.ConditionFailed {
		t.Errorf("it ends as %+v", create.WriteResult)
	}
	s.Close()
}

// Bug 3010.
func TestAnOwnerOnANewCardWritesBesideHiddenBackups(t *testing.T) {
	t.Parallel()
	s := beginWithBases(t, crewAndBases(simtest.Together, 500))
	s.Play(crewVan, scenario.Unlink)
	s.RunFor(time.Minute)
	if err := s.GiveOrder(crewVan, s.retire(core.Retiring{}, 1)); err != nil {
		t.Fatal(err)
	}
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	write := s.Expect(s.resent(owner, 0, 0), record.Saved)
	s.awaitNews(10*time.Second, 2, write)
	s.expectLatest(write, 2)
	s.Play(crewVan, scenario.Relink)
	if s.RunFor(time.Minute); s.Get(firstBase, 0).ReadResult.Displaced == 0 {
		t.Error("the retired version is not kept beside it")
	}
	s.EndTogether()
}

// Bug 3011.
func TestABurstOfReadsBesideABaseIsNeverArchived(t *testing.T) {
	t.Parallel()
	const count, atOnce = 2400, 800
	s := beginWithBases(t, crewAndBases(simtest.Together, notes(count, 10)...))
	s.retire(core.Retiring{}, count)
	s.Within(5*time.Minute, "the van has dropped them", func() bool { got := s.Status(crewVan); return got.Items+got.Retirement.Kept == 0 })
	var reads []*sim.Call
	for number := range count {
		reads = append(reads, s.Read(crewVan, crewVan, number))
		if len(reads)%atOnce == 0 {
			s.RunFor(500 * time.Millisecond)
		}
	}
	for _, read := range reads {
		if s.Await(read).Outcome == record.Archived {
			t.Fatalf("the read of item %d is told that no base is in reach", read.Item)
		}
	}
	s.Close()
}
