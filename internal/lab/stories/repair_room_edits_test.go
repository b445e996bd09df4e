package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// put writes these very bytes at an item's owner, and waits for the answer.
func (s story) put(item int, body []byte) *sim.Call {
	write := s.Write(s.Items[item].Owner, s.Items[item].Owner, item, 0)
	write.WriteRequest.Body, write.Digest = body, record.DigestOf(body)
	return s.Await(write)
}

// Bug 3022. Each line is shorter than a commit.
func TestLogsThatGrowByShortLinesLeaveTheRoomForRepairs(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const line, mostLines = 200, 150
	sc := crew(3)
	sc.CopyBudgetBytes = 4_000_000
	photos, logs, reports := inTurn(sc, 3, "photos/", 100, 100_000), inTurn(sc, 3, "logs/", 24, 200), inTurn(sc, 3, "reports/", 300, 9000)
	s := beginUnder(t, "lru", unwritten(sc))
	t.Cleanup(s.Close)
	s.saveUntilRefused(logs)
	s.saveUntilRefused(photos)
	text, added := noise.Bytes(line*(mostLines+len(logs))), 0
	for lines := 2; lines <= mostLines && added == (lines-2)*len(logs); lines++ {
		for n, log := range logs {
			if s.put(log, text[n*line:][:lines*line]).Outcome == record.Saved {
				added++
			}
		}
	}
	notes := s.saveUntilRefused(reports)
	if single := s.loseForGood(owner, 0); single > 0 || added < 10*len(logs) {
		t.Errorf("%d lines and then %d notes were saved, and %d items have one holder", added, notes, single)
	}
}

// layerOf returns a text that packs much better in the text form than by zstd.
func layerOf(features int) (text []byte) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := range features {
		text = fmt.Appendf(text, `{"id": %d, "ring": [`, n)
		for x, y, corner := 9.9+random.Float64()/50, 53.5+random.Float64()/50, 0; corner < 6; corner++ {
			text = fmt.Appendf(text, "[%.6f, %.6f], ", x+random.Float64()/5000, y+random.Float64()/5000)
		}
		text = append(text, "]},\n"...)
	}
	return text
}

// Bug 3029.
func TestAFullCrewSavesALayerThatHasBeenShortened(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	for _, devices := range []int{2, 3} {
		sc := crew(devices, 1000)
		sc.CopyBudgetBytes = 2_000_000
		photos, reports := addItems(sc, owner, "photos/", 60, 100_000), addItems(sc, owner, "reports/", 100, 9000)
		s := beginUnder(t, "lru", unwritten(sc))
		s.Expect(s.put(theMap, layerOf(1200)), record.Saved)
		if s.saveUntilRefused(photos) == len(photos) || s.saveUntilRefused(reports) == len(reports) {
			t.Fatal("the crew is not full")
		}
		s.Expect(s.put(theMap, layerOf(1190)), record.Saved)
		s.Close()
	}
}
