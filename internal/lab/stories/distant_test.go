package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// The seeded search found these. In most, two holders share an island but never meet again.

// chain puts devices in a row, each in reach of the next only.
func (s story) chain(devices ...int) {
	for place, device := range devices {
		s.Place(device, mobility.Point{X: 95 * float64(place)})
	}
}

func (s story) expectNewBackup() {
	s.T.Helper()
	s.Within(45*time.Second, "the owner has made a new backup", func() bool { return s.Status(colleague).Backups == 1 })
	s.EndTogether()
}

// Nobody hears the backup until its count of starts has passed the one that it had.
func TestRestartsHideARollback(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Play(backup, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(20 * time.Second)
	s.Save(owner, note)
	s.walk(hill, backup)
	s.Play(backup, scenario.Kill, scenario.Rollback, scenario.Start)
	for range 3 {
		s.RunFor(time.Second)
		s.Play(backup, scenario.Kill, scenario.Start)
	}
	s.chain(owner, colleague, newcomer, backup)
	s.expectNewBackup()
}

// The owner has had no time to note the backup's count, and the others have never heard it.
func TestAnOwnerLosesPowerJustAfterAWriteToABackupThatIsThenRolledBack(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.walk(hill, colleague, newcomer)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.Play(owner, scenario.Start)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Rollback)
	s.chain(owner, colleague, newcomer, backup)
	s.Play(owner, scenario.Start)
	s.Play(backup, scenario.Start)
	s.expectNewBackup()
}

func TestADistantPartnerThatHasOnlyRestartedKeepsItsBackup(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.chain(owner, colleague, newcomer, backup)
	s.RunFor(time.Minute)
	s.Play(backup, scenario.Kill, scenario.Start)
	s.RunFor(35 * time.Minute)
	if made := s.Counters()["backups_made"]; made > 0 {
		t.Errorf("%d backups were made for a partner that had lost nothing", made)
	}
	s.EndTogether()
}

// The twins answer each other's challenges, so the neighbour never hears one of them twice in a row.
func TestTheSecondOfTwoTwinsGetsNewsToo(t *testing.T) {
	t.Parallel()
	const spare = colleague
	s := begin(t, crew(3, 3000))
	s.Play(owner, scenario.Kill)
	s.become(spare, owner)
	s.RunFor(10 * time.Second)
	saved := s.Save(spare, note)
	s.RunFor(15 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool { return frame.From == backup && to == owner }
	s.Play(owner, scenario.Start)
	s.RunFor(2 * time.Second)
	s.Drop = nil
	s.Within(15*time.Second, "the original has the spare's save", func() bool { return len(s.Holders(note, saved.Version)) == 3 })
	s.End()
}

// The log is damaged too, which may leave the backup no trace of what it had.
func TestADamagedBackupIsForgottenOutOfReach(t *testing.T) {
	t.Parallel()
	for spoiled := range 12 {
		s := begin(t, crew(4, 3000))
		s.walk(hill, backup)
		s.Play(backup, scenario.Kill)
		s.Inject(scenario.Fault{Kind: scenario.Damage, Device: backup, Arg: note})
		for range spoiled {
			s.Spoil(backup, "log", false)
		}
		s.Play(backup, scenario.Start)
		s.RunFor(5 * time.Second)
		s.chain(owner, colleague, newcomer, backup)
		s.Within(45*time.Second, "there is a backup again", func() bool { return s.Status(backup).Backups+s.Status(colleague).Backups > 0 })
		s.EndTogether()
	}
}

// Nobody on the way knew the old disk, so to them the word is nothing special.
func TestTheFirstWordOfAWipedBackupIsLost(t *testing.T) {
	t.Parallel()
	onBothRadios(t, 4, 25*time.Second, func(s story, limit time.Duration) {
		s.Play(colleague, scenario.Kill)
		s.Play(newcomer, scenario.Kill)
		s.Play(backup, scenario.Kill, scenario.Wipe)
		s.chain(owner, colleague, newcomer, backup)
		s.Drop = func(_ medium.Delivery, to int) bool { return to == owner }
		for _, device := range []int{colleague, newcomer, backup} {
			s.Play(device, scenario.Start)
		}
		s.RunFor(15 * time.Second)
		s.Drop = nil
		s.Within(limit, "the owner has made a new backup", func() bool { return s.Status(colleague).Backups == 1 })
		s.EndTogether()
	})
}

// The only holder of the forgotten version has lost the time that it was off, so that version seems the younger.
func TestTwoSlowClocksMakeAForgottenSaveLookTheLater(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.Save(owner, note)
	s.Play(backup, scenario.Kill)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.setClock(owner, -time.Hour)
	s.setClock(backup, -time.Hour)
	s.walk(hill, owner)
	s.Play(owner, scenario.Start)
	latest := s.Save(owner, note)
	s.RunFor(20 * time.Second)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.Play(backup, scenario.Start)
	s.walk(hill, backup)
	s.expectToRead(latest, owner, backup, colleague)
	s.EndTogether()
}

func TestTwoTwinsMeetWithNobodyElseAbout(t *testing.T) {
	t.Parallel()
	const spare = colleague
	s := begin(t, crew(3, 3000))
	s.walk(hill, owner)
	s.become(spare, owner)
	s.RunFor(10 * time.Second)
	s.Save(spare, note)
	s.walk(hill, spare)
	s.RunFor(time.Minute)
	s.End()
}

// The twins cannot hear each other, and the backup's word of them is lost. The spare's write is stored and read, but its acknowledgement is lost.
func TestATwinsWriteIsOvertakenBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	const spare, opStored = colleague, 6
	s := begin(t, crew(3, 3000))
	s.chain(owner, backup, spare)
	s.become(spare, owner)
	s.Drop = s.tellsOfTwins
	s.RunFor(20 * time.Second)
	stored := false
	s.Drop = func(frame medium.Delivery, to int) bool {
		stored = stored || frame.From == backup && s.carries(frame.Bytes, opStored)
		return to == spare && stored || s.tellsOfTwins(frame, to)
	}
	write := s.Edit(spare, note)
	s.Within(5*time.Second, "the backup has stored it", func() bool { return stored })
	s.RunFor(time.Second / 2)
	s.Get(backup, note)
	s.Save(owner, note)
	s.Drop = nil
	s.Expect(write, record.Unconfirmed)
	s.End()
}
