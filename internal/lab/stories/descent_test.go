package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

// In these a holder has an old version, and cannot see from a commit whether its owner had seen it.

// lastWrites are the two ways in which a story's owner ends.
var lastWrites = map[string]func(story) *sim.Call{
	"edited":  func(s story) *sim.Call { return s.Save(owner, note) },
	"deleted": func(s story) *sim.Call { return s.Expect(s.Delete(owner, owner, note), record.Saved) },
}

// expectForgotten checks for a minute that no reader is told of a displaced version, and that a deletion has then erased it.
func (s story) expectForgotten(version uint64, readers ...int) {
	s.T.Helper()
	for range 20 {
		s.RunFor(3 * time.Second)
		for _, device := range readers {
			if told := s.Await(s.Read(device, device, note)).ReadResult.Displaced; told != 0 {
				s.T.Fatalf("at %v, device %d says that version %d was written over unseen", s.Now(), device, told)
			}
		}
	}
	if holders := s.Holders(note, version); len(holders) > 0 && s.Await(s.Read(colleague, colleague, note)).Outcome == record.Deleted {
		s.T.Errorf("the old version is still on %v", holders)
	}
}

func (s story) editInManyRuns() {
	for range item.MaxAncestors + 1 {
		s.Play(owner, scenario.Kill, scenario.Start)
		s.RunFor(5 * time.Second)
		s.Save(owner, note)
	}
}

func TestAVersionFromManyRunsAgoIsNotTakenForDisplaced(t *testing.T) {
	t.Parallel()
	for name, last := range lastWrites {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 3000))
			old := s.Save(owner, note)
			s.walk(hill, backup)
			s.editInManyRuns()
			last(s)
			s.walk(harbour, owner)
			s.Place(backup, beside(camp, backup))
			s.expectForgotten(old.Version, backup, colleague, newcomer)
			s.End()
		})
	}
}

func TestAVersionThatWasForgottenManyRunsAgoIsStillDisplaced(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.walk(harbour, colleague, newcomer)
	forgotten := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.walk(harbour, owner)
	s.editInManyRuns()
	s.walk(hill, owner)
	s.walk(camp, colleague, newcomer)
	s.Within(time.Minute, "readers are told, and two devices keep it", func() bool {
		return uint64(s.Await(s.Read(backup, backup, note)).ReadResult.Displaced) == forgotten.Version && len(s.Holders(note, forgotten.Version)) == 2
	})
}

func TestAWriteThatNewsOvertookOnAStalledCardIsNotTakenForDisplaced(t *testing.T) {
	t.Parallel()
	for name, last := range lastWrites {
		t.Run(name, func(t *testing.T) {
			s := beginUnder(t, "lru", crew(3, 3000))
			s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: backup, Arg: 60_000})
			edit := s.Edit(owner, note)
			edit.WriteRequest.Wait = 20 * time.Second
			s.Expect(edit, record.Saved)
			s.Play(backup, scenario.Pause)
			last(s)
			s.RunFor(2 * time.Second)
			s.Place(owner, hill)
			s.Play(backup, scenario.Resume)
			s.RunFor(5 * time.Second)
			s.Play(backup, scenario.DiskOK)
			s.expectForgotten(edit.Version, colleague)
		})
	}
}

func TestAnExportShowsThatAVersionFromManyRunsAgoWasReplaced(t *testing.T) {
	t.Parallel()
	const base = newcomer + 1
	for name, last := range lastWrites {
		for _, exporter := range []int{owner, base} {
			t.Run(fmt.Sprint(name, ", from device ", exporter), func(t *testing.T) {
				s := story{simtest.Start(t, crew(5, 3000), sim.Options{InMemory: []int{base}})} // so it has only copies
				s.RunFor(10 * time.Second)
				old := s.Get(backup, note)
				s.walk(hill, backup, colleague)
				s.editInManyRuns()
				s.editInManyRuns()
				last(s)
				s.Await(s.ReadPatiently(exporter, note))
				s.RunFor(2 * time.Second)
				sealed, age, _ := s.Node(exporter).Export(s.Clock(exporter), s.Owner(note), s.Items[note].Name)
				if _, err := s.Node(colleague).Import(s.Clock(colleague), sealed.Bytes, age); err != nil {
					t.Fatal(err)
				}
				s.Node(colleague).TakeWitnesses(s.Node(exporter).Witnesses(sealed))
				s.expectForgotten(old.Version, backup, colleague)
				s.End()
			})
		}
	}
}

// Its owner has been given the write again, and so has not written over it unseen.
func TestADeletionErasesAForgottenWriteWhoseRepeatWaits(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	write := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: colleague, Arg: 60_000})
	s.Expect(s.Repeat(write), record.Unconfirmed)
	s.Play(colleague, scenario.Kill, scenario.Wipe, scenario.DiskOK)
	deletion := s.Delete(owner, owner, note)
	deletion.Queue = true
	s.Expect(deletion, record.Unconfirmed)
	s.Play(colleague, scenario.Start)
	s.RunFor(30 * time.Second)
	s.walk(camp, owner, colleague)
	s.MayBreak("survives/displaced-lost", "no report shows that the owner had signed the repeat").Exactly(1)
	s.Within(time.Minute, "the write is erased", func() bool { return len(s.Holders(note, write.Version)) == 0 })
	s.EndTogether()
}
