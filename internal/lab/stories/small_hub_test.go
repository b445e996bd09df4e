package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1457.
func TestASmallHubFetchesChunksNoFasterThanItPassesThemOn(t *testing.T) {
	longtest.Slow(t)
	t.Run("new items", func(t *testing.T) { relayPhotos(t, false) })
	t.Run("edits of what it has", func(t *testing.T) {
		relayPhotos(t, true)
	})
}

func relayPhotos(t *testing.T, edits bool) {
	t.Parallel()
	judge := knownbug.Expect(t, 1457, `^(that took [3-5]m|the hub was sent 1?\d{7} bytes)`)
	const photos, size = 7, 1_000_000
	sc := twoSites(simtest.Together, notes(photos, 1000)...)
	for n := range photos {
		sc.Items[n].Exists = edits
	}
	sc.Links = nil
	hub := addBase(sc, owner, eastVan)
	sc.Specials[len(sc.Specials)-1].CopyBudgetBytes = 3_000_000
	sc.Links[0].BitsPerS, sc.Links[1].BitsPerS = 2_000_000, 500_000
	s := begin(t, sc)
	s.awaitLinks()
	s.Play(hub, scenario.Unlink)
	for n := range photos {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(body) // it never fails
		write, err := s.WriteLarge(owner, owner, n, body, time.Minute, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		s.Expect(write, record.Saved)
	}
	s.Play(hub, scenario.Relink)
	began := s.Now()
	s.RunFor(20 * time.Second)
	lacks := s.keep(eastVan, "")
	s.Within(15*time.Minute, "the van has them", func() bool { return lacks() == 0 })
	if took := s.Now() - began; took > 3*time.Minute { // the slower link needs two minutes
		judge.Errorf("that took %v", took)
	}
	if carried := s.Paths[0].Carried[0]; carried > photos*size*5/4 {
		judge.Errorf("the hub was sent %d bytes", carried)
	}
}
