package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
)

// The simulator puts back an image of the whole disk. Nobody in reach has heard of the run that it has forgotten.
func TestAnImageThatWasPutBackVouchesForNoEditThatWasSavedAmongStrangers(t *testing.T) {
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot)
	s.Place(owner, beside(hill, owner))
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Save(owner, note)
	editedAt := s.Now()
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, camp)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	if checked := s.listing(backup, note).Checked; checked < s.Now()-editedAt {
		knownbug.Expect(t, 142, "knows nothing of an edit").Errorf("it checked %v ago, and knows nothing of an edit %v ago", checked, s.Now()-editedAt)
	}
}

// The backup cannot tell that its version is outdated, and it may be the last copy.
func TestADeviceInDoubtSendsNoOutdatedVersionToANewBackup(t *testing.T) {
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.RunFor(30 * time.Minute) // after which the backup takes the owner for lost
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(70 * time.Second)
	s.Play(newcomer, scenario.Start)
	s.RunFor(3 * time.Minute)
	if slices.Contains(s.Holders(note, old), newcomer) {
		knownbug.Expect(t, 49, "was sent the outdated version").Errorf("the newcomer was sent the outdated version")
	}
}

// Doubt needs a frame to cross.
func TestNoOutdatedCopyOutlastsAMinuteThoughNothingCrossesAtFirst(t *testing.T) {
	const rounds = 2
	for _, unlucky := range []time.Duration{25 * time.Second, 55 * time.Second} {
		t.Run(unlucky.String(), func(t *testing.T) {
			t.Parallel()
			j, open := jam{atReader: true, atHolders: true, strangers: true, unlucky: unlucky}, knownbug.Expect(t, 10, "was served until")
			for round := range uint64(rounds) {
				if lastOld, _ := j.play(t, seed*rounds+round); lastOld >= time.Minute {
					open.Errorf("the old version was served until %v after they met", lastOld)
				}
			}
		})
	}
}

// The new versions are 20 MB, which is more than a minute of the channel.
func TestEveryOutdatedCopyIsUpdatedWithinAMinuteOfAMerge(t *testing.T) {
	const maps = 100
	sc := crew(3)
	addItems(sc, owner, "maps/", maps, 200_000)
	s := begin(t, sc)
	lacks := s.keep(colleague, "maps/")
	s.Within(5*time.Minute, "all are held", func() bool { return lacks() == 0 })
	s.walk(hill, colleague)
	for n := range maps {
		s.Await(s.Write(owner, owner, n, 200_000))
	}
	s.Place(colleague, beside(camp, colleague))
	if s.RunFor(time.Minute); lacks() > 0 {
		knownbug.Expect(t, 61, "are not up to date").Errorf("after a minute, %d of %d copies are not up to date", lacks(), maps)
	}
}

// The reader has forgotten which disk the owner had.
func TestAWipedOwnerVouchesForNothingForgottenThoughItsReaderHasRestartedToo(t *testing.T) {
	const rounds = 20
	for round := range uint64(rounds) {
		if wrongFor := checkedAfterTwoWrongClocks(t, seed*rounds+round, 15*time.Second, true); wrongFor > 0 {
			knownbug.Expect(t, 328, "knew nothing of an edit").Errorf("for %v it had just checked, and knew nothing of an edit", wrongFor)
			return
		}
	}
}
