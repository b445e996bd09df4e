package medium

import (
	"math"
	"math/bits"
)

// grid finds the things near a point, so that a place's air costs nothing to devices that are far from it.
// Its square cells share a table of lists, so a list may also have things from far away.
type grid[T comparable] struct {
	perMetre float64
	lists    [][]T
	used     []int
}

// newGrid returns an empty one whose things are found from as far as reach.
func newGrid[T comparable](reach float64, devices int) grid[T] {
	return grid[T]{perMetre: 1 / (reach + 1), lists: make([][]T, 1<<bits.Len(uint(devices)))}
}

func (g *grid[T]) cell(at point) (x, y int) {
	return int(math.Floor(at.x * g.perMetre)), int(math.Floor(at.y * g.perMetre))
}

func (g *grid[T]) list(x, y int) int { return (x*37 + y) & (len(g.lists) - 1) }

func (g *grid[T]) clear() {
	for _, n := range g.used {
		g.lists[n] = g.lists[n][:0]
	}
	g.used = g.used[:0]
}

func (g *grid[T]) add(at point, thing T) {
	x, y := g.cell(at)
	for around := range 9 {
		n := g.list(x-1+around/3, y-1+around%3)
		if list := g.lists[n]; len(list) == 0 {
			g.used = append(g.used, n)
		} else if list[len(list)-1] == thing {
			continue
		}
		g.lists[n] = append(g.lists[n], thing)
	}
}

// near returns all that is within reach of a point, and perhaps more, in the order in which it was added.
func (g *grid[T]) near(at point) []T { return g.lists[g.list(g.cell(at))] }
