package medium

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAGridFindsAllThatIsWithinReachOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		reach, points := 300*random.Float64(), make([]point, 1+random.IntN(100))
		g := newGrid[int](reach, 1+random.IntN(len(points)))
		for range 2 {
			g.clear()
			for n := range points {
				points[n] = point{1000 * (random.Float64() - 0.5), 1000 * (random.Float64() - 0.5)}
				g.add(points[n], n)
			}
			for _, at := range points {
				isFar := func(n int) bool { return at.squaredDistance(points[n]) > reach*reach }
				var want []int
				for n := range points {
					if !isFar(n) {
						want = append(want, n)
					}
				}
				if got := slices.DeleteFunc(slices.Clone(g.near(at)), isFar); !slices.Equal(got, want) {
					t.Fatalf("within %v of %v it finds %v, want %v", reach, at, got, want)
				}
			}
		}
	}
}
