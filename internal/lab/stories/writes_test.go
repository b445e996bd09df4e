package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/item"
)

var writers = []struct {
	name   string
	device int
}{{"owner", owner}, {"backup", backup}}

// The power fails before the first disk operation of a write, then before the second, and so on.
func TestTheOwnerOrTheBackupDiesAtEachDiskOperationOfAWrite(t *testing.T) {
	t.Parallel()
	for _, victim := range writers {
		for ops, died := 0, true; died; ops++ {
			died = false
			t.Run(fmt.Sprintf("%s after %d", victim.name, ops), func(t *testing.T) {
				s := begin(t, crew(3, 5000))
				s.Inject(scenario.Fault{Kind: scenario.Crash, Device: victim.device, Arg: int64(ops)})
				write := s.Await(s.Edit(owner, note))
				if died = s.Node(victim.device) == nil; ops == 0 && !died {
					t.Fatal("the write never touched the disk")
				}
				s.Play(victim.device, scenario.Start)
				s.repeatAndEnd(write)
			})
		}
	}
}

// The power fails one tick into a write, then two ticks, and so on until it comes too late to matter.
func TestTheOwnerOrTheBackupDiesAtEachMessageOfAWrite(t *testing.T) {
	t.Parallel()
	for _, victim := range writers {
		for after, early := medium.Tick, true; early; after += medium.Tick {
			early = false
			t.Run(fmt.Sprintf("%s after %v", victim.name, after), func(t *testing.T) {
				s := begin(t, crew(3, 5000))
				write := s.Write(owner, owner, note, 5000)
				s.RunFor(after)
				early = !write.Done
				s.Play(victim.device, scenario.Kill)
				s.Await(write)
				s.Play(victim.device, scenario.Start)
				s.repeatAndEnd(write)
			})
		}
	}
}

// repeatAndEnd has a client send its write again. However the first try ended, that makes one version and no more.
func (s story) repeatAndEnd(write *sim.Call) {
	s.T.Helper()
	s.RunFor(5 * time.Second)
	seen := s.Get(colleague, note)
	again := s.Expect(s.Repeat(write), record.Saved)
	if write.Outcome == record.Saved && again.Version != write.Version || seen.Digest == write.Digest && again.Version != seen.Version {
		s.T.Fatalf("one write made two versions: answered %d, read %d, repeated as %d", write.Version, seen.Version, again.Version)
	}
	s.RunFor(5 * time.Second)
	s.expectToRead(again, owner, backup, colleague)
	s.EndTogether()
}

func TestTheLastAcknowledgementIsLost(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 5000))
	first := s.Holds(backup, note)[0]
	write := s.Edit(owner, note)
	s.RunUntil(5*time.Second, func() bool { return slices.Max(s.Holds(backup, note)) > first })
	stored := slices.Max(s.Holds(backup, note))
	s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: owner, Arg: backup})

	// The owner cannot say "saved", and must not say "not saved": the version is on two devices.
	s.Expect(write, record.Unconfirmed)
	s.expectToRead(write, backup)

	s.Play(owner, scenario.AirOK)
	if again := s.Expect(s.Repeat(write), record.Saved); again.Version != stored {
		t.Errorf("the backup stored version %d, and the repeat made %d", stored, again.Version)
	}
	s.EndTogether()
}

func TestAClientRepeatsItsKeyAfterARestart(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	first := s.Save(owner, note)
	second := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Start)

	// The late repeat gets its old answer, and does not undo the second write.
	if again := s.Expect(s.Repeat(first), record.Saved); again.Version != first.Version {
		t.Errorf("saved as %d, and repeated as %d", first.Version, again.Version)
	}
	s.expectToRead(second, owner, backup, colleague)
	s.EndTogether()
}

func TestALoneOwnersWriteNeverAppears(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	saved := s.Save(owner, note)
	s.walk(hill, owner)
	s.Expect(s.Edit(owner, note), record.NotSaved)
	s.walk(camp, owner)
	s.expectToRead(saved, owner, backup, colleague)
	s.EndTogether()
}

func TestALoneOwnerRefusesAtOnceThoughItRemembersItsLinks(t *testing.T) {
	t.Parallel()
	s := begin(t, simtest.Row(48, 1, 5000)) // in a crowd beacons are slow, so links last longer
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Mute)
	s.RunFor(19 * time.Second)
	began := s.Now()
	if s.Expect(s.Edit(owner, note), record.NotSaved); s.Now() > began+time.Second {
		t.Errorf("the refusal took %v", s.Now()-began)
	}
	s.End()
}

func TestTwoClientsWriteOneItemAtOnce(t *testing.T) {
	t.Parallel()
	const anna, ben = 10, 11
	s := begin(t, crew(3, 5000))

	// Without a condition both are saved, one above the other.
	hers, his := s.Write(anna, owner, note, 100), s.Write(ben, owner, note, 100)
	if s.Expect(hers, record.Saved).Version >= s.Expect(his, record.Saved).Version {
		t.Fatalf("versions %d and then %d", hers.Version, his.Version)
	}
	s.RunFor(5 * time.Second)
	s.expectToRead(his, owner, backup, colleague)

	// If both name the version that they have edited, the second is refused.
	edited := item.Version(his.Version)
	hers, his = s.Write(anna, owner, note, 100), s.Write(ben, owner, note, 100)
	hers.WriteRequest.IfMatch, his.WriteRequest.IfMatch = edited, edited
	s.Expect(hers, record.Saved)
	if result := s.Expect(his, record.NotSaved).WriteResult; result.Outcome != writing.ConditionFailed {
		t.Errorf("the second write got %+v", result)
	}
	s.RunFor(5 * time.Second)
	s.expectToRead(hers, owner, backup, colleague)
	s.EndTogether()
}

func TestBackupsFillANeighboursBudget(t *testing.T) {
	t.Parallel()
	const photos = 12
	sc := crew(3, slices.Repeat([]int{200_000}, photos)...)
	sc.CopyBudgetBytes = 2_000_000
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	s := begin(t, sc)
	s.walk(hill, colleague)

	// The only neighbour takes photos until it is full. It gives up none of them for the next.
	var saved []*sim.Call
	refused := s.Await(s.Edit(owner, 0))
	for refused.Outcome == record.Saved && len(saved) < photos-1 {
		saved = append(saved, refused)
		refused = s.Await(s.Edit(owner, len(saved)))
	}
	if result := refused.WriteResult; len(saved) == 0 || result.Outcome != writing.NotSaved || result.Reason != writing.NoRoom {
		t.Fatalf("after %d photos, a write got %+v", len(saved), result)
	}
	if status := s.Status(backup); status.Backups != len(saved) || status.UsedBytes > status.BudgetBytes {
		t.Errorf("of %d photos the neighbour backs up %d, in %d bytes", len(saved), status.Backups, status.UsedBytes)
	}
	if risks := s.Status(backup).Risks; !slices.ContainsFunc(risks, func(risk string) bool { return strings.Contains(risk, "turns others away") }) {
		t.Errorf("the full neighbour lists the risks %q", risks)
	}

	// A second neighbour has room.
	s.walk(camp, colleague)
	s.Expect(s.Repeat(refused), record.Saved)
	for _, photo := range saved {
		s.expectToRead(photo, backup)
	}
	s.EndTogether()
}
