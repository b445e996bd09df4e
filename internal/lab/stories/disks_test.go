package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestAnOwnerWithAnEmptyOrOldDiskWritesWhereNobodyKnowsBetter(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		disk  scenario.FaultKind
		clock time.Duration
	}{
		{"wiped", scenario.Wipe, 0},
		{"rolled back", scenario.Rollback, 0},
		{"wiped, with its clock hours behind", scenario.Wipe, -5 * time.Hour},
		{"rolled back, with its clock hours behind", scenario.Rollback, -5 * time.Hour},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := begin(t, crew(4, 5000))
			s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
			s.walk(harbour, colleague, newcomer)
			s.Save(owner, note)
			forgotten := s.Save(owner, note)

			// The harbour has seen neither write, and now the owner has not either.
			s.Play(owner, scenario.Kill, c.disk)
			s.setClock(owner, c.clock)
			s.walk(harbour, owner)
			s.Play(owner, scenario.Start)
			s.RunFor(10 * time.Second)
			latest := s.Save(owner, note)

			// After the merge the latest save is on top, whatever number it first had.
			s.walk(camp, owner, colleague, newcomer)
			s.RunFor(45 * time.Second)
			s.expectToRead(latest, owner, backup, colleague, newcomer)

			// What the owner wrote over unseen is kept and reported.
			s.Within(time.Minute, "the backup reports the displaced version", func() bool {
				return slices.ContainsFunc(s.Status(backup).Displaced, func(l core.Listed) bool { return l.Version == item.Version(forgotten.Version) })
			})
			s.EndTogether()
		})
	}
}

func TestAnOwnerStartsWithNothingLeftButOneDamagedBody(t *testing.T) {
	t.Parallel()
	// Counted back from the end of a commit, which its signature takes.
	const certificate, key = item.SignatureBytes + 1, item.SignatureBytes + 64 + 1
	for name, places := range map[string][]int{"in its certificate": {certificate}, "in its key": {key}, "in both": {certificate, key}} {
		t.Run(name, func(t *testing.T) {
			const size = 300
			s := begin(t, crew(3, size))
			saved := s.Save(owner, note)
			s.RunFor(15 * time.Second)
			s.leaveOnlyADamagedBody(owner, size, places...)
			s.RunFor(30 * time.Second)
			s.expectToRead(saved, owner)
			s.EndTogether()
		})
	}
}

func TestTheOwnerNeverReturnsAndASpareTakesOver(t *testing.T) {
	t.Parallel()
	const spare = newcomer
	s := begin(t, crew(4, 5000, 60_000))
	s.Play(spare, scenario.Kill)
	last := s.Save(owner, note)
	s.walk(hill, owner)

	// Its items stay readable, and after half an hour without word they get a second holder.
	s.expectToRead(last, backup, colleague)
	s.RunFor(29 * time.Minute)
	backups := func() int { return s.Status(backup).Backups + s.Status(colleague).Backups }
	if made := s.Counters()["backups_made"]; made > 0 {
		t.Fatalf("%d backups are made before the owner is presumed lost", made)
	}
	s.Within(2*time.Minute, "both items have two backups", func() bool { return backups() == 4 && s.Counters()["backups_made"] >= 2 })

	// A spare, started with the owner's identity file, gets them back and writes on.
	s.become(spare, owner)
	s.Within(time.Minute, "the spare holds both items", func() bool { return s.Status(spare).Copies == 2 })
	last = s.Save(spare, note)

	// The original turns up alive. Both report it, and neither saves.
	s.walk(camp, owner)
	for _, twin := range []int{owner, spare} {
		if risks := s.Status(twin).Risks; !slices.ContainsFunc(risks, func(risk string) bool { return strings.Contains(risk, "name") }) {
			t.Errorf("device %d does not report its twin: %q", twin, risks)
		}
		s.Expect(s.Edit(twin, note), record.NotSaved)
	}
	s.expectToRead(last, owner, backup, colleague, spare)

	// Once one of them is switched off, the other is the owner again.
	s.Play(spare, scenario.Kill)
	s.RunFor(time.Minute)
	s.Save(owner, note)
	s.EndTogether()
}

func TestABackupsDiskIsWiped(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 5000, 60_000, 200_000))
	s.walk(harbour, backup)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(5 * time.Minute)

	s.Place(backup, beside(camp, backup))
	s.Within(time.Minute, "every item has a backup again", func() bool { return s.Status(backup).Backups == 3 })
	for n := range s.Items {
		if holders := s.Holders(n, s.Holds(owner, n)[0]); len(holders) != 2 {
			t.Errorf("item %d lies on devices %v", n, holders)
		}
	}
	s.EndTogether()
}

func TestABackupIsMerelyOutOfReach(t *testing.T) {
	t.Parallel()
	// Under lru nothing is fetched ahead of a read, so any copy would be a needless backup.
	s := beginUnder(t, "lru", unwritten(crew(6, 5000, 60_000, 200_000)))
	s.walk(hill, 4, 5)
	s.RunFor(time.Minute)
	for n, bytes := range []int{5000, 60_000, 200_000} {
		s.Expect(s.Write(owner, owner, n, bytes), record.Saved)
		s.awaitFourHolders(n)
	}
	s.RunFor(6 * time.Minute) // until an audit, since a holder may not have overheard a pin
	s.walk(harbour, backup, newcomer, 4)
	s.walk(camp, 5)
	s.RunFor(10 * time.Minute)
	for _, device := range []int{4, 5} {
		if status := s.Status(device); status.Backups+status.Copies > 0 {
			t.Errorf("device %d was given %d backups and %d copies", device, status.Backups, status.Copies)
		}
	}
	s.walk(camp, backup, newcomer, 4)
	s.EndTogether()
}

func TestABackupIsDamagedTwoHopsFromItsOwner(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.Place(colleague, mobility.Point{X: 95})
	s.Place(backup, mobility.Point{X: 190})
	s.RunFor(time.Minute)
	s.Inject(scenario.Fault{Kind: scenario.Damage, Device: backup, Arg: note})
	s.Within(5*time.Second, "the damage is found", func() bool { return s.Status(backup).Backups == 0 })
	s.Within(time.Minute, "the backup is whole again", func() bool { return s.Status(backup).Backups == 1 })
	s.EndTogether()
}

func TestADamagedBackupIsMendedFromACopyWhileItsOwnerIsAway(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.Get(colleague, note)
	s.walk(hill, owner)
	s.Inject(scenario.Fault{Kind: scenario.Damage, Device: backup, Arg: note})
	s.Within(5*time.Second, "the damage is found", func() bool { return s.Counters()["bodies_lost"] > 0 })
	s.timed(time.Minute, "the backup is whole again", func() bool { return s.Status(backup).Backups == 1 })
	s.walk(camp, owner)
	s.EndTogether()
}

func TestADeviceStartsWithNothingLeftButOneDamagedBackup(t *testing.T) {
	t.Parallel()
	const size, certificate = 300, item.SignatureBytes + 1
	s := begin(t, crew(2, size))
	s.leaveOnlyADamagedBody(backup, size, certificate)
	s.Within(time.Minute, "the backup is made again", func() bool { return s.Status(backup).Backups == 1 })
	s.EndTogether()
}

// leaveOnlyADamagedBody restarts a device whose folder has lost all but one body of this size.
// That is damaged at so many bytes before the end of its commit.
func (s story) leaveOnlyADamagedBody(device, size int, places ...int) {
	s.T.Helper()
	s.Play(device, scenario.Kill)
	folder := s.Disk(device)
	bodies, _ := store.BodyFiles(folder)
	data, _ := folder.ReadFile(bodies[0].Name)
	data = slices.Clone(data)
	for _, back := range places {
		data[len(data)-size-back] ^= 0xff
	}
	for _, file := range []string{"format", "log", bodies[0].Name} {
		s.Spoil(device, file, true)
	}
	if err := folder.WriteFile(bodies[0].Name, data); err != nil {
		s.T.Fatal(err)
	}
	if s.Play(device, scenario.Start); s.Refusal(device) != nil {
		s.T.Fatal(s.Refusal(device))
	}
}
