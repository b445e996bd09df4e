package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

const testFindsWithin = 12 * time.Second

func (a *air) startSearching(items int) *device {
	d := a.start(catalogOf(items))
	d.FindsWithin = testFindsWithin
	return d
}

// Bug 1760. A mesh has lost its chooser, so two old or empty disks find each other long before they find the rest.
func TestStartsThatFindOnlyEachOtherWaitForTheRestOfAMesh(t *testing.T) {
	edit := listing(3, 300)
	for _, items := range []int{20, 0} {
		for seed := range uint64(30) {
			a := newAir(t, seed, catalogOf(20), catalogOf(20))
			a.runFor(5 * time.Second)
			a.announce(0, edit)
			a.runFor(30 * time.Second)
			began := a.now
			a.loss = 0.1
			a.blocked = func(from, to int, _ wire.Kind) bool {
				return from/2 != to/2 && a.now < began+10*time.Second || from == 0 && to == 3 || from == 3 && to == 0
			}
			pair := []*device{a.startSearching(20), a.startSearching(items)}
			a.within(25*time.Second, "both are level", func() bool {
				for _, d := range pair {
					if d.Level() && newest(d.listings())[edit.Name].version != edit.Version {
						t.Fatalf("seed %d, %d items: level without the edit after %v", seed, items, a.now-began)
					}
				}
				return pair[0].Level() && pair[1].Level()
			})
		}
	}
}

func TestASearchEndsByItselfOrWithTheWordOfALevelDevice(t *testing.T) {
	for seed := range uint64(30) {
		a := newAir(t, seed)
		first, second := a.startSearching(20), a.startSearching(20)
		a.within(testFindsWithin+2*time.Second, "a whole island has started", func() bool { return first.Level() && second.Level() })
		a.within(3*time.Second, "a later start is level", a.startSearching(20).Level)
	}
}
