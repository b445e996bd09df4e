package stories

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// In these, something stands between a version that has lost a holder and its repair.

func (s story) risks(device int, words string) bool {
	return slices.ContainsFunc(s.Status(device).Risks, func(risk string) bool { return strings.Contains(risk, words) })
}

func addNotes(sc *scenario.Scenario, notes, size int) *scenario.Scenario {
	for n := range notes {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n), Bytes: size, Exists: true})
	}
	return sc
}

func TestALostBackupIsFoundWhileItsOwnerGoesOnWriting(t *testing.T) {
	t.Parallel()
	const mapBytes, position = 100_000, 1
	s := begin(t, addNotes(crew(2, mapBytes), 3000, 100))
	s.Disk(backup).Snapshot()
	saved := s.Save(owner, theMap)
	s.Play(backup, scenario.Kill, scenario.Rollback, scenario.Start)
	s.Within(time.Minute, "the map has its backup again", func() bool {
		s.Await(s.Edit(owner, position))
		files, _ := store.BodyFiles(s.Disk(backup))
		return slices.ContainsFunc(files, func(f store.BodyFile) bool {
			return f.Bytes > mapBytes && uint64(f.Version) == saved.Version && f.Role == store.Pinned
		})
	})
	s.EndTogether()
}

func TestASurvivorWhoseDiskTakesNoWritesRepairs(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s story){
		"full":    func(s story) { s.Disk(owner).SetFull(true) },
		"failing": func(s story) { s.Disk(owner).FailSyncs(true) },
	} {
		t.Run(name, func(t *testing.T) {
			const notes = 40
			s := beginUnder(t, "lru", addNotes(crew(3), notes, 5000))
			s.walk(hill, colleague)
			fail(s)
			s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
			s.Disk(backup).SetFull(true)
			s.Within(20*time.Second, "the owner lists what it alone has", func() bool { return s.risks(owner, fmt.Sprint("no second holder known: ", notes)) })
			s.Place(colleague, beside(camp, colleague))
			s.Within(time.Minute, "every note has a backup, and the owner knows it", func() bool {
				return s.Status(colleague).Backups == notes && !s.risks(owner, "no second holder")
			})
		})
	}
}

// The copy of the backup's folder is taken while it runs, so its count of starts does not go back.
func TestARollbackTooFarAwayForAnAuditIsRepaired(t *testing.T) {
	t.Parallel()
	const hops = 20
	s := begin(t, crew(hops+1, 3000))
	between := upTo(2, hops+1)
	s.walk(hill, between...)
	s.Disk(backup).Snapshot()
	s.Save(owner, note)
	s.chain(slices.Concat([]int{owner}, between, []int{backup})...)
	s.RunFor(2 * time.Minute)
	s.Play(backup, scenario.Kill, scenario.Rollback, scenario.Start)
	s.Within(time.Minute, "word has come all the way, and the owner has made a new backup", func() bool {
		return slices.ContainsFunc(between, func(device int) bool { return s.Status(device).Backups > 0 })
	})
	s.End()
}

func TestASignedWriteThatFitsNowhereLetsTheVersionBeneathItBeRepaired(t *testing.T) {
	t.Parallel()
	sc := crew(4, 3000)
	sc.CopyBudgetBytes = 1_000_000
	sc.Movement[colleague], sc.Movement[newcomer] = mobility.Still(beside(hill, 2))[0], mobility.Still(beside(hill, 3))[0]
	for n := range 5 { // their backups leave the colleague room for the note, and not for the write
		sc.Items = append(sc.Items, scenario.Item{Owner: newcomer, Name: fmt.Sprint("map", n), Bytes: 175_000, Exists: true})
	}
	s := begin(t, sc)
	saved := s.Save(owner, note)
	write := s.Edit(owner, note)
	write.WriteRequest.Body = noise.Bytes(200_000)
	rand.NewChaCha8([32]byte{1}).Read(write.WriteRequest.Body)
	write.Digest = record.DigestOf(write.WriteRequest.Body)
	s.RunUntil(5*time.Second, func() bool { return s.risks(owner, "no other device has confirmed") })
	s.Play(backup, scenario.Kill, scenario.Wipe)
	s.Expect(write, record.Unconfirmed)
	s.Play(backup, scenario.Start)
	s.Disk(backup).SetFull(true)
	s.Within(20*time.Second, "the owner knows of the loss", func() bool { return s.risks(owner, "no second holder") })
	s.Play(newcomer, scenario.Kill)
	s.Place(colleague, beside(camp, colleague))
	s.Within(time.Minute, "the saved version has a backup", func() bool {
		return slices.Contains(s.Holds(colleague, note), saved.Version) && !s.risks(owner, "no second holder")
	})
}

func TestWhatLiesOnACardThatHangsGetsAnotherHolder(t *testing.T) {
	t.Parallel()
	for name, hung := range map[string]int{"owner": owner, "backup": backup} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 3000))
			s.RunFor(time.Minute)
			s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: hung, Arg: time.Hour.Milliseconds()})
			s.RunFor(2 * time.Minute)
			if s.Status(colleague).Backups == 0 {
				t.Error("the note has one sound holder")
			}
		})
	}
}

// Bug 1943. Only word of a loss goes on by radio from a link, and after a change of shift nobody knows that the disk is another.
func TestADiskThatIsLostAtAnotherSiteWhileAllAreOffIsRepaired(t *testing.T) {
	t.Parallel()
	sc := twoSites(10, 30_000)
	s := beginUnder(t, "lru", sc)
	for device := range sc.Devices() {
		s.Play(device, scenario.Kill)
	}
	s.walk(siteAt(1), backup)
	s.Play(backup, scenario.Wipe)
	for device := range sc.Devices() {
		s.Play(device, scenario.Start)
	}
	s.Within(time.Minute, "it has a second holder", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.End()
}

// Bug 2220. The same, for a survivor that passes a crew and has no member of its own to top up on.
func TestALoneSurvivorOfADiskLostAtAnotherSiteTurnsToStrangers(t *testing.T) {
	t.Parallel()
	const nearVan, farVan = 2, 5
	sc := simtest.Row(2, 10, 30_000)
	sc.Seed = seed
	addSite(sc, 1, 3, 10)
	addSite(sc, 2, 3, 10)
	sc.Links = []scenario.Link{satellite(nearVan, farVan)}
	s := beginUnder(t, "cairn", sc)
	for device := range sc.Devices() {
		s.Play(device, scenario.Kill)
	}
	s.walk(siteAt(2), backup)
	s.Play(backup, scenario.Wipe)
	at := siteAt(1)
	s.walk(at, owner)
	for device := range sc.Devices() {
		s.Play(device, scenario.Start)
	}
	for second := 0; len(s.pinnedOn(note)) < 2; second++ {
		if second == 60 {
			t.Fatal("after a minute it has no second holder")
		}
		angle := float64(second) / 5
		s.Place(owner, mobility.Point{X: at.X + 70*math.Cos(angle), Y: at.Y + 70*math.Sin(angle)})
		s.RunFor(time.Second)
	}
	s.End()
}
