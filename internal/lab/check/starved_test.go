package check

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestStarving(t *testing.T) {
	misses := func(until, every record.Ms, more ...func(*script)) func(*script) {
		return func(s *script) {
			s.run.Policy, s.run.BudgetBytes = "cairn", 1_000_000
			for at := record.Ms(10_000); at <= until; at += every {
				s.op(record.Op{Sent: at, End: at + 20, Device: reader, Outcome: record.NoHolder})
			}
			for _, play := range more {
				play(s)
			}
		}
	}
	long := func(more func(*script)) func(*script) { return misses(190_000, 1000, more) }
	aMap := func(s *script) { s.run.BudgetBytes, s.run.Items[0].Bytes = 50_000_000, 120_000 }
	tell(t, []story{
		{name: "for three minutes", broken: breaks(starved), play: misses(190_000, 1000)},
		{name: "for under two", play: misses(125_000, 1000)},
		{name: "seldom read", play: misses(190_000, 10_000)},
		{name: "one read gets it", play: long(func(s *script) { s.read(100_500, reader, 10, 0) })},
		{name: "out of reach for a while", play: long(func(s *script) { s.away[reader] = [2]record.Ms{90_000, 100_000} })},
		{name: "out of reach only at first", broken: breaks(starved), play: long(func(s *script) { s.away[reader] = [2]record.Ms{0, 50_000} })},
		{name: "it restarts", play: long(func(s *script) { s.restart(100_100, reader) })},
		{name: "a large item", play: long(func(s *script) { s.run.BudgetBytes, s.run.Items[0].Bytes = 50_000_000, 200_000 })},
		{name: "a photo", broken: breaks(starved), play: long(func(s *script) { s.run.Items[0].Bytes = 50_000 })},
		{name: "a photo beside repairs among few", broken: breaks(starved), play: long(func(s *script) {
			s.run.Items[0].Bytes = 50_000
			s.wipe(5000, spare)
		})},
		{name: "a map", broken: breaks(starved), play: long(aMap)},
		{name: "a map beside repairs", play: long(func(s *script) { aMap(s); s.wipe(5000, spare) })},
		{name: "a note on a wiped device", broken: breaks(starved), play: long(func(s *script) {
			s.run.Items[0].Bytes = 5000
			s.wipe(5000, reader)
		})},
		{name: "a small budget", play: long(func(s *script) { s.run.BudgetBytes = 5000 })},
		{name: "a rival policy", play: long(func(s *script) { s.run.Policy = "lru" })},
	})
}
