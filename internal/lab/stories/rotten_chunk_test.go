package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1613. On a slow card the list comes back first, and joins chunks of which one has yet to be found damaged.
func TestAnOwnerThatHasLostAListAndAChunkGetsBothBack(t *testing.T) {
	t.Parallel()
	body := noise.Bytes(16_000_000) // whose chunks take long to read back
	const rounds = 10
	for round := range uint64(rounds) {
		if loseListAndChunk(t, seed*rounds+round, body) {
			return
		}
	}
	t.Error("the story needs the list to be pinned before the damage is found")
}

// loseListAndChunk reports whether the owner pinned its version, and then had to give it up once more.
func loseListAndChunk(t *testing.T, seed uint64, body []byte) (dropped bool) {
	sc := crew(2, 1000)
	sc.Seed, sc.Radio.BitsPerS = seed, 24_000_000
	s := begin(t, unwritten(sc))
	s.saveLarge(body)
	s.RunFor(3 * time.Second)
	s.Play(owner, scenario.Kill)
	s.rot(owner, body)
	folder, _ := store.Unbundled(s.Disk(owner))
	files, _ := store.BodyFiles(folder)
	list := files[slices.IndexFunc(files, func(f store.BodyFile) bool { _, isItem := s.ItemOf(f.Key); return isItem })]
	s.Spoil(owner, list.Name, true)
	s.RunFor(time.Second)

	pinned := false
	s.OnHoldings = func(device int, holdings []core.Holding) {
		for _, h := range holdings {
			if device == owner && h.Key == list.Key {
				pinned, dropped = pinned || h.Pinned, dropped || pinned && h.State == core.Dropped
			}
		}
	}
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: owner, Arg: 500})
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	s.expectLargeAlone(body, owner)
	return dropped
}
