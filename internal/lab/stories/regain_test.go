package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// filesOf returns, for each item, the devices that have a file of it. Unlike Holders it checks no bytes, so it is quick enough to poll.
func (s story) filesOf() []map[int]bool {
	s.T.Helper()
	holders := make([]map[int]bool, len(s.Items))
	for item := range holders {
		holders[item] = map[int]bool{}
	}
	for device := range s.Devices() {
		folder, err := store.Unbundled(s.Disk(device))
		if err != nil {
			s.T.Fatal(err)
		}
		files, err := store.BodyFiles(folder)
		if err != nil {
			s.T.Fatal(err)
		}
		for _, file := range files {
			if item, known := s.ItemOf(file.Key); known {
				holders[item][device] = true
			}
		}
	}
	return holders
}

// crewWithMaps has sixteen devices with 2.8 MB each, and one note.
func crewWithMaps() (sc *scenario.Scenario, hazard int) {
	const devices, row, maps, bytes = 16, 8, 28, 100_000
	sc = crew(0)
	sc.CopyBudgetBytes = 10_000_000
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % row * 15), Y: float64(device / row * 15)})...)
		addItems(sc, device, "maps/", maps, bytes)
	}
	return sc, addItems(sc, 7, "hazards/", 1, 4000)[0]
}

func TestANoteThatIsReadAgainGoesAheadOfThirdsForSilentDevices(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	sc, _ := crewWithMaps()
	var notes []int
	for owner := 4; owner < 10; owner++ {
		notes = append(notes, addItems(sc, owner, "notes/", 1, 4000)...)
	}
	s := beginUnder(t, "lru", sc) // or all would fetch the notes ahead
	s.Play(13, scenario.Kill)
	s.Play(10, scenario.Kill)
	s.RunFor(38 * time.Second)
	refused := 0
	readers := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 14, 15}
	for _, note := range notes {
		holders := s.filesOf()[note] // many have overheard it if it has got a third
		next := slices.IndexFunc(readers, func(device int) bool { return !holders[device] })
		if next < 0 {
			continue
		}
		reader := readers[next]
		readers = slices.Delete(readers, next, next+1)
		if s.Await(s.Read(reader, reader, note)).Outcome != record.OK { // one may meet the copies' floor
			refused++
			s.RunFor(2 * time.Second)
			s.Get(reader, note)
		}
	}
	if refused == 0 {
		t.Fatal("every first read was answered, so the thirds do not fill the air")
	}
	before := s.Counters()["thirds_made"]
	if s.RunFor(5 * time.Second); s.Counters()["thirds_made"] == before {
		t.Error("no thirds are being made")
	}
	s.End()
}

// Two owners come back empty just as a third loses its disk. The limits are those of the black box's audit.
func TestThreeWipedOwnersGetTheirItemsBackAndCanReadMeanwhile(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const calm, tries, wait = 70 * time.Second, 4, 5 * time.Second
	const first, second, third = 13, 10, 5
	sc, hazard := crewWithMaps()
	s := begin(t, sc)
	s.Play(first, scenario.Kill, scenario.Wipe)
	s.Play(second, scenario.Kill, scenario.Wipe)
	s.RunFor(time.Minute)
	s.Play(third, scenario.Kill, scenario.Wipe, scenario.Start)
	left := s.filesOf() // the wipes may have taken an item's last holder, and the checker judges whether that is excused
	s.Play(first, scenario.Start)
	s.Play(second, scenario.Start)
	audit := s.Now() + calm
	s.RunFor(wait)
	s.Within(time.Minute, "every item is on two devices", func() bool {
		for item, holders := range s.filesOf() {
			if len(left[item]) > 0 && len(holders) < 2 {
				return false
			}
		}
		return true
	})

	refused := 0
	for range tries {
		read := s.Read(second, second, hazard)
		if s.RunFor(wait); s.Await(read).Outcome != record.OK {
			refused++
		}
	}
	if refused == tries {
		t.Errorf("a note is refused %d times in a row", tries)
	}
	lacking := func() (n int) {
		for item, holders := range s.filesOf() {
			if len(left[item]) > 0 && !holders[sc.Items[item].Owner] {
				n++
			}
		}
		return n
	}
	if s.RunFor(max(audit-s.Now(), 0)); lacking() > 0 {
		// The repairs and the owners fill the channel for 65 s on average, and for over 70 s in about one draw of fifty.
		knownbug.Expect(t, 160, `^owners lack [1-3] items`).Errorf("owners lack %d items after %v", lacking(), calm)
	}
	s.Within(wait, "every owner has its items", func() bool { return lacking() == 0 })
	s.EndTogether()
}
