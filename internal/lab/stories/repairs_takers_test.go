package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// loseBackup wipes the backup, and returns once the owner has sent a piece of a repair.
func (s story) loseBackup() {
	before := s.sentBytes(owner)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "a repair has begun", func() bool { return s.sentBytes(owner) > before })
}

func TestARepairLeavesATakerThatWalksOff(t *testing.T) {
	t.Parallel()
	const draws = 8
	var sum time.Duration
	for draw := range uint64(draws) {
		sum += walkOffWithARepair(t, draw)
	}
	if sum/draws > 9*time.Second { // it takes a beacon or two to tell
		t.Errorf("a repair stayed on a poor link for %v on average", sum/draws)
	}
}

// walkOffWithARepair returns how soon another device takes it.
func walkOffWithARepair(t *testing.T, draw uint64) time.Duration {
	sc := crew(3, mapBytes)
	sc.Seed += draw << 32
	sc.Radio.Fade = 0
	s := beginUnder(t, "lru", sc)
	taker := backup
	s.OnSend = func(from int, frame core.Frame) {
		if s.hasMessage(medium.Delivery{Bytes: frame.Bytes}, wire.Pull, func([]byte) bool { return true }) {
			taker = from
		}
	}
	s.loseBackup()
	first, left := taker, s.Now()
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.Purpose == "data" } // so that the transfer lasts
	s.Place(first, mobility.Point{X: 134})                                              // where it hears a third
	s.Within(30*time.Second, "another takes it", func() bool { return taker != first })
	took := s.Now() - left
	s.Drop = nil
	s.EndTogether()
	return took
}

func TestAFullCacheKeepsAnOverheardRepairInCaseItsTakerFails(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const bytes = 60_000
	for draw := range uint64(3) { // in about one of 40, the others fail to overhear it
		if repairTwice(t, bytes, draw) < bytes*3/2 {
			return
		}
	}
	t.Error("the whole item was sent again each time")
}

// repairTwice returns the bytes that a repair takes, if its first taker is no longer heard once it has stored the item.
func repairTwice(t *testing.T, bytes int, draw uint64) uint64 {
	sc := crew(2, bytes)
	sc.Seed += draw << 32
	sc.CopyBudgetBytes, sc.Radio.Loss = 3_000_000, 0
	readers := addCrew(sc, 4, hill)
	var popular []int
	for _, device := range readers {
		popular = append(popular, addItems(sc, device, "maps/", 22, 50_000)...)
	}
	s := begin(t, sc)
	for n := range 4 * len(popular) {
		for _, device := range readers {
			s.Read(device, device, popular[n%len(popular)])
		}
		s.RunFor(300 * time.Millisecond)
	}
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == owner && s.carries(frame.Bytes, byte(holding.OpAsk))
	}
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(30*time.Second, "the owner knows of the loss", func() bool { return s.singles(owner) > 0 })
	s.walk(hill, owner)
	taker := -1
	s.OnSend = func(from int, frame core.Frame) {
		if taker < 0 && s.carries(frame.Bytes, byte(holding.OpStored)) {
			taker = from
		}
	}
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == taker }
	s.Within(time.Minute, "the item has a backup again", func() bool { return s.Status(owner).Counters["backups_made"] > 0 })
	sent := s.sentBytes(owner)
	s.Drop = nil
	s.EndTogether()
	return sent
}

// Carrier sense gives the writer as many turns as the one survivor, and no frame can tell it of the repair's need.
func TestAHeavyDiskIsRepairedInTimeBesideAWriterOutOfEarshot(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const maps = 40
	sc := crew(2)
	addMaps(sc, owner, maps)
	writer := addCrew(sc, 2, mobility.Point{Y: 200})[0]
	photos := addItems(sc, writer, "photos/", 4, 120_000)
	s := beginUnder(t, "lru", sc)
	s.loseBackup()
	for second := range 60 {
		s.Write(writer, writer, photos[second%len(photos)], 120_000)
		s.RunFor(time.Second)
	}
	if !s.onTwoDevices(maps) {
		t.Errorf("after a minute, %d maps have one holder, though all needed only 40 s of the channel", s.singles(owner))
	}
	s.EndTogether()
}

// Bug 1451.
func TestARepairLeavesAStalledCardForATakerThatHasComeBack(t *testing.T) {
	t.Parallel()
	const bytes = 3_000_000
	sc := crew(2, 1000)
	addCrew(sc, 1, hill)
	s := beginUnder(t, "lru", sc)
	s.saveLarge(noise.Bytes(bytes))
	takes := func(device int) func() bool { return func() bool { return s.chunkBytes(device, store.Pinned) > 0 } }
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "the repair has begun", takes(backup))
	s.Place(colleague, beside(camp, colleague))
	s.RunFor(3 * time.Second)
	s.Place(backup, harbour)
	s.Within(time.Minute, "it has turned to the colleague", takes(colleague))
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: colleague, Arg: 600_000})
	s.RunFor(15 * time.Second)
	s.Place(backup, beside(camp, backup))
	s.Within(time.Minute, "two have the photo", func() bool { return len(s.pinners(bytes)) >= 2 })
	s.Close()
}
