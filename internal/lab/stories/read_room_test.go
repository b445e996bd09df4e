package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/noise"
)

// Two devices back each other up, until the reader's budget has less left than the map takes.
func TestADeviceThatIsFullOfBackupsStillReads(t *testing.T) { // bug 1048
	t.Parallel()
	const bigMap, fillers = 0, 60
	sc := crew(2, append([]int{250_000}, notes(fillers, 10_000)...)...)
	sc.CopyBudgetBytes = 400_000
	for n := range fillers {
		sc.Items[1+n].Exists = false
	}
	far := addCrew(sc, 2, hill)
	sc.Items[bigMap].Owner = far[0]
	s := begin(t, sc)
	for n := 1; s.Await(s.Edit(owner, n)).Outcome == record.Saved; n++ {
	}
	s.Place(far[0], beside(camp, 3))
	s.RunFor(20 * time.Second)
	for range 3 {
		s.Get(backup, bigMap)
		if status := s.Status(backup); status.UsedBytes > status.BudgetBytes || len(s.Holds(backup, bigMap)) > 0 {
			t.Errorf("it uses %d bytes, and holds %v", status.UsedBytes, s.Holds(backup, bigMap))
		}
		s.RunFor(20 * time.Second)
	}
	s.Close()
}

func TestALargeReadThatLacksRoomIsToldSo(t *testing.T) { // bug 1369
	for _, short := range []string{"card", "budget"} {
		t.Run(short, func(t *testing.T) {
			t.Parallel()
			sc := crew(4, 1000) // so that the reader is not needed as a holder
			reader := addCrew(sc, 1, hill)[0]
			if short == "budget" {
				sc.Specials = []scenario.Special{{Device: reader, CopyBudgetBytes: 300_000}}
			}
			s := beginUnder(t, "lru", sc)
			s.saveLarge(noise.Bytes(400_000))
			s.awaitFourHolders(largeItem)
			s.Place(reader, camp)
			if s.RunFor(20 * time.Second); short == "card" {
				s.FillCard(reader)
			}
			s.RunFor(20 * time.Second)
			s.Expect(s.readLarge(reader, 5*time.Second), record.NoRoom)
			s.Close()
		})
	}
}

// fullOfCopies gives a reader whose card is full, with 2 MB of copies.
// Some of those become thirds, unless two other devices have read the notes first.
func fullOfCopies(t *testing.T, body []byte, readFirst ...int) (s story, reader int) {
	t.Parallel()
	sc := crew(4, append([]int{1000}, notes(20, 100_000)...)...)
	reader = addCrew(sc, 1, hill)[0]
	s = beginUnder(t, "lru", sc)
	s.saveLarge(body)
	for _, device := range readFirst {
		for n := range 20 {
			s.Expect(s.ReadPatiently(device, 1+n), record.OK)
		}
	}
	s.RunFor(2 * time.Minute)
	s.walk(camp, reader)
	for n := range 20 {
		s.Expect(s.ReadPatiently(reader, 1+n), record.OK)
	}
	s.RunFor(20 * time.Second)
	s.FillCard(reader)
	s.RunFor(20 * time.Second)
	return s, reader
}

func TestCopiesOnAFullCardGiveWayToALargeRead(t *testing.T) { // bug 1369
	body := noise.Bytes(400_000)
	s, reader := fullOfCopies(t, body)
	s.expectLarge(body, reader)
}

func TestCopiesGiveWayToAReadThatOnlyJustFits(t *testing.T) { // bug 1396
	body := noise.Bytes(850_000)
	s, reader := fullOfCopies(t, body)
	s.expectLarge(body, reader)
}

func TestNoCopyGivesWayToAReadThatCannotFit(t *testing.T) { // bug 1396
	s, reader := fullOfCopies(t, noise.Bytes(3_000_000), colleague, newcomer) // a third that gives way takes room in the log
	if read := s.Expect(s.readLarge(reader, time.Minute), record.NoRoom); read.End-read.Start > 10_000 {
		t.Errorf("it was refused after %d ms", read.End-read.Start)
	}
	for n := range 20 {
		if len(s.Holds(reader, 1+n)) == 0 {
			t.Fatalf("note %d has been evicted in vain", n)
		}
	}
}

func TestCopiesGiveWayToALargeReadOnACardWithNoInodes(t *testing.T) { // bug 3029
	t.Parallel()
	const copies = 28
	body, sc := noise.Bytes(600_000), crew(4, append([]int{1000}, notes(copies, 12_000)...)...)
	reader := addCrew(sc, 1, hill)[0]
	s := beginUnder(t, "lru", sc)
	s.saveLarge(body)
	for n := range copies { // so that they need no further holder
		s.Expect(s.ReadPatiently(colleague, 1+n), record.OK)
		s.Expect(s.ReadPatiently(newcomer, 1+n), record.OK)
	}
	s.RunFor(2 * time.Minute)
	s.walk(camp, reader)
	for n := range copies {
		s.Expect(s.ReadPatiently(reader, 1+n), record.OK)
	}
	s.RunFor(20 * time.Second)
	s.Disk(reader).UseUpInodes()
	s.RunFor(20 * time.Second)
	s.expectLarge(body, reader)
}

func TestALargeBodyWhoseStartDoesNotPackIsReadIfAllOfItFits(t *testing.T) { // bug 3029
	t.Parallel()
	body, sc := append(noise.Bytes(900_000), make([]byte, 9_000_000)...), crew(4, 1000)
	reader := addCrew(sc, 1, hill)[0]
	sc.Specials = []scenario.Special{{Device: reader, CopyBudgetBytes: 3_000_000}}
	s := beginUnder(t, "lru", sc)
	s.saveLarge(body)
	s.awaitFourHolders(largeItem)
	s.walk(camp, reader)
	s.expectLarge(body, reader)
	s.End()
}
