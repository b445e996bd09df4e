package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/knownbug"
)

func TestACopyIsPinnedOnceBothItsHoldersAreGoneForGood(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 3000)).withBase()
	t.Cleanup(b.Close)
	b.Get(colleague, note)
	for _, lost := range []int{owner, backup} {
		b.Play(lost, scenario.Kill, scenario.Wipe)
	}
	b.revoke(owner, colleague)
	b.Within(10*time.Minute, "the note is pinned on two devices", func() bool { return b.Status(colleague).Backups+b.Status(newcomer).Backups == 2 })
}

func TestAHandedOverCopyGetsASecondHolderOnceItsOwnerIsRevoked(t *testing.T) {
	t.Parallel()
	const leaves, stays, other = 2, 3, 4
	b := begin(t, crew(5, 3000)).withBase()
	t.Cleanup(b.Close)
	b.Get(leaves, note)
	for _, lost := range []int{owner, backup} {
		b.Play(lost, scenario.Kill, scenario.Wipe)
	}
	b.Within(time.Minute, "the copy is handed over", func() bool {
		return b.Node(leaves).Handover(b.Clock(leaves), []item.DeviceID{b.Identities[stays].DeviceID}).Left == 0
	})
	b.Play(leaves, scenario.Kill)
	b.revoke(owner, stays)
	b.Within(6*time.Minute, "the note is pinned on two devices", func() bool { return b.Status(stays).Backups+b.Status(other).Backups == 2 })
}

func TestARevokedOwnersCopiesAreNotPinnedBesideItsBackups(t *testing.T) {
	t.Parallel()
	const devices = 8
	b := begin(t, crew(devices, 3000)).withBase()
	t.Cleanup(b.Close)
	for device := colleague; device < devices; device++ {
		b.Get(device, note)
	}
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.revoke(owner, colleague)
	b.RunFor(15 * time.Minute)
	pinned := 0
	for device := backup; device < devices; device++ {
		pinned += b.Status(device).Backups
	}
	if pinned != 4 { // of the seven that have it
		t.Errorf("the note is pinned on %d devices", pinned)
	}
}

func TestTheLastCopyOfASilentOwnersItemOutlastsThoseThatAreRead(t *testing.T) {
	t.Parallel()
	sc := crew(3, 30_000)
	sc.CopyBudgetBytes = 1_000_000
	var notes []int
	for _, device := range addCrew(sc, 2, mobility.Point{X: 80}) {
		notes = append(notes, addItems(sc, device, "notes/", 20, 30_000)...)
	}
	s := begin(t, sc)
	s.RunFor(time.Minute)
	s.Get(colleague, note)
	for _, lost := range []int{owner, backup} {
		s.Play(lost, scenario.Kill, scenario.Wipe)
	}
	s.walk(hill, colleague)
	s.RunFor(31 * time.Minute)
	s.walk(camp, colleague)
	for n := range 10 * len(notes) {
		s.Await(s.Read(colleague, colleague, notes[n%len(notes)]))
	}
	if s.holding([]int{colleague, newcomer, newcomer + 1}, note) == 0 {
		t.Error("the last copy is gone")
	}
}

// beginWithLastCopies leaves the colleague with the only copies of so many items, and returns a way to read through its budget ten times.
// The newcomer and one more device own what is then read. Unless the two holders walk off first, with so many more, they die beside the others.
func beginWithLastCopies(t *testing.T, count int, walkOff bool, company int) (s story, readOthers func(), check func(testing.TB)) {
	sc := crew(3, slices.Repeat([]int{30_000}, count)...)
	sc.CopyBudgetBytes = 2_000_000
	var notes []int
	for _, device := range addCrew(sc, 2, harbour) {
		notes = append(notes, addItems(sc, device, "notes/", 40, 30_000)...)
	}
	party := append(addCrew(sc, company, camp), owner, backup)
	s = begin(t, sc)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == colleague && s.carriesKind(frame, wire.Custody) } // so it is no third
	s.RunFor(time.Minute)
	for n := range count {
		s.Get(colleague, n)
	}
	if walkOff {
		s.walk(mobility.Point{X: -110}, party...)
		s.RunFor(time.Minute)
	}
	for _, lost := range party {
		s.Play(lost, scenario.Kill, scenario.Wipe)
	}
	if s.Drop = nil; s.backupsOn(colleague) > 0 {
		t.Fatal("the story needs mere copies")
	}
	readOthers = func() {
		s.walk(harbour, colleague)
		for n := range 10 * len(notes) {
			s.Await(s.Read(colleague, colleague, notes[n%len(notes)]))
		}
	}
	check = func(t testing.TB) {
		t.Helper()
		for n := range count {
			if s.holding([]int{colleague}, n) == 0 {
				t.Fatal("a last copy is gone")
			}
		}
	}
	return s, readOthers, check
}

// Bug 1349.
func TestLastCopiesOutlastThoseThatAreRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		count   int
		walkOff bool
		runs    []time.Duration // with a restart between each two
	}{
		"after a restart":                   {3, true, []time.Duration{31 * time.Minute, time.Minute}},
		"after two runs of half the wait":   {3, true, []time.Duration{17 * time.Minute, 17 * time.Minute}},
		"soon after two members have died":  {3, false, []time.Duration{2 * time.Minute}},
		"of members, beyond a tenth":        {20, false, []time.Duration{40 * time.Minute}},
		"the same with a restart meanwhile": {20, false, []time.Duration{10 * time.Minute, 30 * time.Minute}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, readOthers, check := beginWithLastCopies(t, c.count, c.walkOff, 0)
			for n, run := range c.runs {
				if n > 0 {
					s.Play(colleague, scenario.Kill, scenario.Start)
				}
				s.RunFor(run)
			}
			readOthers()
			check(t)
		})
	}
}

func TestLastCopiesOfHoldersThatDieOutOfSightAreKept(t *testing.T) {
	t.Parallel()
	s, readOthers, check := beginWithLastCopies(t, 20, true, 0)
	s.RunFor(40 * time.Minute)
	readOthers()
	check(t)
}

// To the colleague this is any split, in which all are alive.
func TestLastCopiesOfAWholePartyThatDiesOutOfSightAreKept(t *testing.T) {
	t.Parallel()
	s, readOthers, check := beginWithLastCopies(t, 20, true, 3)
	s.RunFor(40 * time.Minute)
	readOthers()
	check(t)
}

func TestAMemberThatComesBackFreesItsPins(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(6, 30_000))
	s.RunFor(time.Minute) // in which they become a group
	stay := upTo(colleague, 6)
	for _, device := range stay {
		s.Get(device, note)
	}
	s.walk(hill, append(slices.DeleteFunc(slices.Clone(stay), func(device int) bool { return s.backupsOn(device) == 0 }), owner, backup)...)
	before := s.backupsOn(stay...)
	if sent := s.airOver(40 * time.Minute)["data"]; sent > 0 || s.backupsOn(stay...) != before+4 {
		t.Fatalf("%d bytes were sent, and %d pins have become %d", sent, before, s.backupsOn(stay...))
	}
	s.walk(camp, upTo(0, 6)...)
	s.Within(6*time.Minute, "it has four holders at most", func() bool { return s.backupsOn(upTo(0, 6)...) <= 3 })
}

func TestACrewThatDrivesOffAtOnceHasNoCopyPinned(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(10, 30_000))
	s.Drop = func(frame medium.Delivery, to int) bool { return to == 9 && s.carriesKind(frame, wire.Custody) } // so it is no third
	s.RunFor(time.Minute)
	s.Get(9, note)
	s.walk(hill, upTo(0, 5)...)
	s.Drop = nil
	if s.RunFor(29 * time.Minute); s.backupsOn(9) > 0 {
		t.Fatal("its copy is pinned within half an hour")
	}
	judge := knownbug.Expect(t, 1900, "^its copy is pinned$")
	if s.RunFor(11 * time.Minute); s.backupsOn(9) > 0 {
		judge.Error("its copy is pinned")
	}
}

// Bug 1466.
func TestLastCopiesAreKeptUntilTheirWipedOwnerCanFetchThem(t *testing.T) {
	t.Parallel()
	s, readOthers, check := beginWithLastCopies(t, 3, false, 0)
	s.Drop = func(frame medium.Delivery, to int) bool { return to == owner && frame.Purpose == "data" } // as if repairs had the air
	s.Play(owner, scenario.Start)
	s.RunFor(15 * time.Second)
	readOthers()
	check(t)
}
