package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// importMaps gives the devices, at the same moment, one file with so many maps of 50 KB that another has signed.
func (s story) importMaps(signer, first, count int, devices ...int) {
	for _, device := range devices {
		done := s.Node(device).UseFile()
		for n := range count {
			sealed := s.Identities[signer].Seal(item.Commit{Name: fmt.Sprint("maps/", first+n), Version: 5}, noise.Bytes(50_000))
			_, _ = s.Node(device).Import(s.Clock(device), sealed.Bytes, 0) // some may not fit
		}
		done()
	}
}

// Bug 1485.
func TestNoImportEvictsALastCopy(t *testing.T) {
	t.Parallel()
	t.Run("a file that does not fit", func(t *testing.T) {
		s, _, check := beginWithLastCopies(t, 3, false, 0)
		s.RunFor(2 * time.Minute)
		s.importMaps(newcomer, 0, 50, colleague)
		check(t)
	})
	t.Run("before the first step", func(t *testing.T) {
		s, _, check := beginWithLastCopies(t, 3, false, 0)
		s.RunFor(3 * time.Minute)
		s.Play(colleague, scenario.Kill, scenario.Start)
		for file := range 10 {
			s.importMaps(newcomer, 10*file, 10, colleague)
		}
		check(t)
	})
}

// Bug 1486. The survivors import and read the same, and so rank their copies alike.
func TestSurvivorsThatReadTogetherKeepALastCopy(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for name, c := range map[string]struct{ survivors, bytes, budget int }{
		"each of six has it": {6, 45_000, 2_000_000},
		"it is large":        {2, 350_000, 6_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := crew(2+c.survivors, 45_000)
			sc.CopyBudgetBytes, sc.Radio.BitsPerS = int64(c.budget), 24_000_000
			survivors := upTo(colleague, 2+c.survivors)
			var maps []int
			for _, device := range addCrew(sc, 2, harbour) {
				maps = append(maps, addItems(sc, device, "maps/", 32, c.budget/50)...)
			}
			s := begin(t, sc)
			s.Drop = func(frame medium.Delivery, to int) bool { // so they are no thirds
				return slices.Contains(survivors, to) && s.carriesKind(frame, wire.Custody)
			}
			if s.RunFor(time.Minute); c.bytes > item.MaxBodyBytes {
				s.saveLarge(noise.Bytes(c.bytes))
			}
			for _, device := range survivors {
				if read := s.Expect(s.readLarge(device, 20*time.Second), record.OK); read.ReadResult.Taken != nil {
					read.ReadResult.Taken()
				}
			}
			for _, lost := range []int{owner, backup} {
				s.Play(lost, scenario.Kill, scenario.Wipe)
			}
			if s.Drop = nil; s.backupsOn(survivors...) > 0 {
				t.Fatal("the story needs mere copies")
			}
			s.RunFor(3 * time.Minute)
			for file := range 10 { // between two reviews of what the others hold
				s.importMaps(colleague+c.survivors, 10*file, 10, survivors...)
			}
			s.walk(harbour, survivors...)
			for n := range 10 * len(maps) {
				for _, device := range survivors {
					s.Await(s.Read(device, device, maps[n%len(maps)]))
				}
			}
			if s.holding(survivors, note) == 0 {
				t.Error("the last copies are gone")
			}
		})
	}
}

// Bug 1486. The photo would fill nearly a tenth of the budget, and ranks lowest.
func TestALargeLastCopyLeavesSmallOnesTheirRoom(t *testing.T) {
	t.Parallel()
	const report = 1
	sc := crew(3, 1000, 100_000)
	sc.CopyBudgetBytes = 6_000_000
	signer := addCrew(sc, 1, harbour)[0]
	s := begin(t, sc)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == colleague && s.carriesKind(frame, wire.Custody) } // so it is no third
	s.RunFor(time.Minute)
	s.saveLarge(noise.Bytes(535_000))
	s.Expect(s.readLarge(colleague, 20*time.Second), record.OK).ReadResult.Taken()
	s.Get(colleague, report)
	for _, lost := range []int{owner, backup} {
		s.Play(lost, scenario.Kill, scenario.Wipe)
	}
	s.RunFor(3 * time.Minute)
	s.importMaps(signer, 0, 150, colleague)
	if held := s.holding([]int{colleague}, largeItem, report); held != 2 {
		t.Errorf("it has %d of the two", held)
	}
}

// Bug 1349. They take far more of the budget than is guarded, and their holders may as well be alive.
// They fill 42% of the budget. A device that kept them all could read little in any long split.
func TestLastCopiesBeyondTheirPartOfTheBudgetAreKept(t *testing.T) {
	t.Parallel()
	s, readOthers, check := beginWithLastCopies(t, 28, false, 0)
	s.RunFor(3 * time.Minute)
	readOthers()
	check(knownbug.Always(t, 1349, "^a last copy is gone$"))
}

func TestStatusTellsOfLastCopiesThatHadNoRoom(t *testing.T) {
	t.Parallel()
	for count, evicts := range map[int]bool{3: false, 28: true} {
		s, readOthers, _ := beginWithLastCopies(t, count, false, 0)
		s.RunFor(3 * time.Minute)
		if readOthers(); s.risks(colleague, "may have been the last") != evicts {
			t.Errorf("with %d last copies, status says %q", count, s.Status(colleague).Risks)
		}
	}
}
