package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// BenchmarkTwoWeeksOfShifts has three devices work for some minutes of each shift, and be off for the rest. One of them makes
// twice a usual device's writes: it edits its maps, and writes notes that it deletes again. Then a new device joins.
func BenchmarkTwoWeeksOfShifts(b *testing.B) {
	const shifts, notesAShift = 28, 40
	for b.Loop() {
		sc := crew(newcomer + 1)
		maps, notes := addItems(sc, owner, "maps/", 18, 500), addItems(sc, owner, "notes/", shifts*notesAShift, 500)
		for _, i := range notes {
			sc.Items[i].Exists = false
		}
		s := story{simtest.Begin(b, sc)}
		s.Play(newcomer, scenario.Kill, scenario.Wipe)
		for shift := range shifts {
			for _, i := range notes[shift*notesAShift:][:notesAShift] {
				for _, edited := range append([]int{i}, maps...) {
					s.Save(owner, edited)
				}
				s.Expect(s.Delete(owner, owner, i), record.Saved)
			}
			s.RunFor(time.Minute)
			var cardKB [newcomer]int
			began := time.Now()
			for device := range newcomer {
				s.Play(device, scenario.Kill)
				s.setClock(device, time.Duration(shift+1)*12*time.Hour)
				s.Play(device, scenario.Start)
				cardKB[device] = s.cardBytes(device) / 1000
			}
			b.Logf("shift %2d: the cards have %v KB, and the three starts took %v", shift+1, cardKB, time.Since(began).Round(time.Millisecond))
			s.RunFor(10 * time.Second)
		}
		s.Play(newcomer, scenario.Start)
		s.timed(10*time.Second, "the new device is level", func() bool { return s.Status(newcomer).Level })
		for _, i := range notes {
			s.Expect(s.Read(newcomer, newcomer, i), record.Deleted)
		}
	}
}

func (s story) cardBytes(device int) (bytes int) {
	files, _ := s.Disk(device).List()
	for _, file := range files {
		bytes += file.Size
	}
	return bytes
}
