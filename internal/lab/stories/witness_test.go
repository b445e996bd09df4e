package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
)

// The colleague has the backup of the owner's blind write.
const witness = colleague

// misdateABlindWrite has a wiped owner write at the harbour under a slow clock, which is put forward while it is off.
// Its save then seems both lower and older than the one that it has forgotten.
func (s story) misdateABlindWrite() (forgotten, latest *sim.Call) {
	s.walk(harbour, witness)
	s.walk(hill, newcomer)
	forgotten = s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.setClock(owner, -24*time.Hour)
	s.walk(harbour, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	latest = s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.setClock(owner, 48*time.Hour)
	s.Play(owner, scenario.Start)
	return forgotten, latest
}

// Seed 156230 of the search.
func TestAnOwnersClockIsPutForwardWhileItIsOffAfterABlindWrite(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(story){
		"all meet": func(s story) { s.walk(camp, owner, witness, newcomer) },
		"the backup of that write has restarted": func(s story) {
			s.Play(witness, scenario.Kill, scenario.Start)
			s.walk(camp, owner, witness, newcomer)
		},
		"it comes later, and stays two hops away": func(s story) {
			s.walk(camp, owner)
			s.RunFor(time.Minute)
			s.Place(newcomer, mobility.Point{X: 95})
			s.Place(witness, mobility.Point{X: 190})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(4, 5000))
			forgotten, latest := s.misdateABlindWrite()
			meet(s)
			s.RunFor(time.Minute)
			s.expectToRead(latest, owner, backup, witness, newcomer)
			if !slices.ContainsFunc(s.Status(backup).Displaced, func(l core.Listed) bool { return l.Version == item.Version(forgotten.Version) }) {
				t.Error("the forgotten version is not reported as displaced")
			}
			s.EndTogether()
		})
	}
}

func TestAClientWritesAgainBeforeAMisdatedWritesBackupIsHeard(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 5000))
	s.misdateABlindWrite()
	s.walk(camp, owner)
	last := s.Save(owner, note)

	// The owner's news makes that write seem days older than the misdated one.
	s.Play(owner, scenario.Kill)
	s.setClock(owner, 96*time.Hour)
	s.walk(harbour, owner)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	s.walk(camp, owner, witness, newcomer)
	s.expectToRead(last, owner, backup, witness)
	s.EndTogether()
}

// To that backup no time has passed since the original's save, so the spare's seems the earlier.
func TestABackupWhoseClockWasSetBackDoesNotVouchForAnOutdatedSave(t *testing.T) {
	t.Parallel()
	const spare = newcomer
	s := begin(t, crew(4, 5000))
	s.walk(harbour, colleague, spare)
	s.Save(owner, note)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill)
	s.become(spare, owner)
	s.RunFor(time.Minute)
	latest := s.Save(spare, note)
	s.Play(spare, scenario.Kill)
	s.walk(camp, colleague)
	s.RunFor(time.Minute)

	s.setClock(backup, -time.Hour)
	s.Play(backup, scenario.Start)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	s.expectToRead(latest, owner, backup, colleague)
	s.End()
}
