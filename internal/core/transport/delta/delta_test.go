package delta

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"example.com/cairn/internal/model/item"
)

func random(seed byte, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

// overwritten returns old with 3,000 new bytes, spread over the given number of places.
func overwritten(old []byte, places int) []byte {
	edited := slices.Clone(old)
	for n := range places {
		copy(edited[1000+n*(len(old)-4000)/places:], random(byte(100+n), 3000/places))
	}
	return edited
}

func TestPatchesCostAboutWhatChanged(t *testing.T) {
	old := random(1, item.MaxBodyBytes)
	for name, c := range map[string]struct {
		new  []byte
		most int
	}{
		"no change":     {old, 8},
		"one overwrite": {overwritten(old, 1), 3008},
		"30 overwrites": {overwritten(old, 30), 3500},
		"insertion":     {slices.Concat(random(2, 300), old), 308},
		"cut":           {slices.Concat(old[:5000], old[90_000:]), 8},
		"halves swap":   {slices.Concat(old[100_000:], old[:100_000]), 200},
	} {
		patch := Make(old, c.new)
		if got, err := Apply(old, patch); err != nil || !bytes.Equal(got, c.new) || len(patch) > c.most {
			t.Errorf("%s: patch of %d bytes (at most %d), error %v, right %v", name, len(patch), c.most, err, bytes.Equal(got, c.new))
		}
	}
	if Make(old, random(3, 50_000)) != nil {
		t.Error("a whole rewrite gave a patch")
	}
}

func TestRandomEditsComeBack(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for trial := range 200 {
		old := bytes.Repeat(random(byte(trial), rng.IntN(2000>>rng.IntN(10))), 1+rng.IntN(3))
		edited := slices.Clone(old)
		for range rng.IntN(4) {
			at := rng.IntN(len(edited) + 1)
			edited = slices.Replace(edited, at, min(len(edited), at+rng.IntN(50)), random(byte(at), rng.IntN(50))...)
		}
		if patch := Make(old, edited); patch != nil {
			if got, err := Apply(old, patch); err != nil || !bytes.Equal(got, edited) {
				t.Fatalf("trial %d: wrong bytes, error %v", trial, err)
			}
		}
	}
}

// Bug 1621. A new encoder takes 2.7 MB. The race detector has a pool drop a quarter of what it is given.
func TestEditsShareEncodersAndGetTheSamePatches(t *testing.T) {
	const edits = 200
	old, other := random(1, 20_000), random(2, 500)
	first := Make(old, overwritten(old, 5))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range edits / 2 {
		Make(other, slices.Concat(other[250:], other[:250]))
		if again := Make(old, overwritten(old, 5)); !bytes.Equal(again, first) {
			t.Fatal("the patch depends on the edit before")
		}
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / edits; each > 2_400_000 {
		t.Errorf("an edit leaves %d bytes of garbage", each)
	}
}

func FuzzApply(f *testing.F) {
	old := random(1, 10_000)
	f.Add(Make(old, overwritten(old, 1)))
	f.Add(Make(old, overwritten(old, 30)))
	f.Fuzz(func(t *testing.T, patch []byte) {
		if got, err := Apply(old, patch); len(got) > item.MaxSealedBytes || err != nil && got != nil {
			t.Fatalf("%d bytes, error %v", len(got), err)
		}
	})
}

func BenchmarkApplyOneOverwrite(b *testing.B) { benchmarkApply(b, 1) }
func BenchmarkApply30Overwrites(b *testing.B) { benchmarkApply(b, 30) }

func benchmarkApply(b *testing.B, places int) {
	old := random(1, 100_000)
	patch := Make(old, overwritten(old, places))
	for b.Loop() {
		if _, err := Apply(old, patch); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkMake(b *testing.B) {
	old := random(1, 100_000)
	edited := overwritten(old, 1)
	b.ReportAllocs()
	for b.Loop() {
		Make(old, edited)
	}
}
