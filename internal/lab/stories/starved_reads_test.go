package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

func (s story) sentBytes(devices ...int) (bytes uint64) {
	for _, device := range devices {
		counters := s.Status(device).Counters
		bytes += counters["sent_whole_bytes"] + counters["sent_delta_bytes"]
	}
	return bytes
}

func TestAHugeKeepThatWaitsDeafensNoHolder(t *testing.T) {
	t.Parallel()
	const base, baseMate, visitor = 2, 3, 4
	sc := crew(5, 5000)
	for n := range 6100 {
		sc.Items = append(sc.Items, scenario.Item{Owner: base, Name: fmt.Sprint("records/", n), Bytes: 2000, Exists: true})
	}
	for device, at := range map[int]mobility.Point{base: harbour, baseMate: beside(harbour, 1), visitor: hill} {
		sc.Movement[device] = mobility.Still(at)[0]
	}
	s := begin(t, sc)
	s.keep(owner, "records/")
	s.keep(backup, "records/")
	s.RunFor(2 * time.Minute)
	s.walk(camp, visitor)
	s.Expect(s.ReadPatiently(visitor, note), record.OK)
}

func TestAnExportEndsAtAGroupWithNoRoom(t *testing.T) {
	t.Parallel()
	sc := crew(0, 200_000)
	sc.CopyBudgetBytes = 2_500_000
	writers, others := addCrew(sc, 2, camp), addCrew(sc, 2, hill)
	for _, device := range others {
		addItems(sc, device, "plans/", 19, 105_000) // whose backups fill the other
	}
	s := begin(t, sc)
	s.settle(writers, others)
	s.Expect(s.Write(owner, owner, note, 200_000), record.Saved)
	var before uint64
	for meeting := range 14 {
		if meeting == 4 { // by which any try has been seen to fail
			before = s.sentBytes(writers...)
		}
		s.drive(others, mobility.Point{X: 90, Y: -hill.Y})
		s.RunFor(30 * time.Second)
		s.drive(others, mobility.Point{})
		s.RunFor(2 * time.Minute)
	}
	if sent := s.sentBytes(writers...) - before; sent > 0 {
		t.Errorf("over ten meetings, %d bytes were sent to a crew that cannot keep them", sent)
	}
}

func TestARelayWithNoRoomForDeltasPassesOnTheWhole(t *testing.T) {
	t.Parallel()
	const relay, reader = colleague, newcomer
	s := beginUnder(t, "lru", crew(4, 200_000))
	s.Play(relay, scenario.Kill, scenario.Wipe)
	s.Expect(s.ReadPatiently(reader, note), record.OK)
	s.walk(hill, reader)
	s.Expect(s.Write(owner, owner, note, 80_000), record.Saved)
	edit := s.Expect(s.Write(owner, owner, note, 80_000), record.Saved)

	usual := s.CopyBudgetBytes
	s.CopyBudgetBytes = 900_000
	s.Play(relay, scenario.Start)
	s.RunFor(time.Second)
	s.CopyBudgetBytes = usual
	s.chain(owner, backup, relay, reader)
	s.RunFor(15 * time.Second)
	if got := s.Expect(s.ReadPatiently(reader, note), record.OK); got.Digest != edit.Digest {
		t.Errorf("it read version %d, and not %d", got.Version, edit.Version)
	}
}

func TestHalfADeltaDoesNotSlowTheReadOfTheWhole(t *testing.T) {
	t.Parallel()
	const reader = colleague
	sc := crew(3, 200_000)
	sc.Radio.Loss = 0
	s := beginUnder(t, "lru", sc)
	heard := 0
	s.Drop = func(frame medium.Delivery, to int) bool {
		if to != reader || frame.Purpose != "data" {
			return false
		}
		heard++
		return heard > 1
	}
	s.Expect(s.Write(owner, owner, note, 2000), record.Saved)
	s.RunFor(5 * time.Second)
	s.Drop = nil
	began := s.Now()
	if s.Get(reader, note); s.Now()-began > 2*time.Second {
		t.Errorf("200 KB took %v over one idle hop", s.Now()-began)
	}
}
