package mobility

import (
	"cmp"
	"slices"
)

type link struct{ peer, since int }

// network follows the links from one sample to the next.
type network struct {
	steps         int
	links, before [][]link // at the lower-numbered end
	byX           []int
	scratch       []int
	lasted        []int // how many links ended after each number of steps
}

func newNetwork(devices int) *network {
	n := &network{links: make([][]link, devices), before: make([][]link, devices), scratch: make([]int, devices), lasted: []int{0}}
	for i := range devices {
		n.byX = append(n.byX, i)
	}
	return n
}

func (n *network) step(positions []Point, off []bool, linkM float64) {
	n.steps, n.lasted, n.links, n.before = n.steps+1, append(n.lasted, 0), n.before, n.links
	for i := range n.links {
		n.links[i] = n.links[i][:0]
	}
	slices.SortFunc(n.byX, func(a, b int) int { return cmp.Compare(positions[a].X, positions[b].X) })
	for k, a := range n.byX {
		for _, b := range n.byX[k+1:] {
			gap := positions[b].Sub(positions[a])
			if gap.X >= linkM {
				break
			}
			if gap.X*gap.X+gap.Y*gap.Y < linkM*linkM && !off[a] && !off[b] {
				n.links[min(a, b)] = append(n.links[min(a, b)], link{max(a, b), n.steps})
			}
		}
	}
	since := n.scratch
	clear(since)
	for i, links := range n.links {
		for _, old := range n.before[i] {
			since[old.peer] = old.since
		}
		for k, l := range links {
			links[k].since, since[l.peer] = cmp.Or(since[l.peer], l.since), 0
		}
		for _, old := range n.before[i] {
			if since[old.peer] != 0 {
				n.lasted[n.steps-old.since]++
				since[old.peer] = 0
			}
		}
	}
}

// islands counts the connected sets of devices whose radios are on.
func (n *network) islands(off []bool) (count int) {
	parent := n.scratch
	for i := range parent {
		if parent[i] = i; !off[i] {
			count++
		}
	}
	root := func(i int) int {
		for parent[i] != i {
			parent[i] = parent[parent[i]]
			i = parent[i]
		}
		return i
	}
	for i, links := range n.links {
		for _, l := range links {
			if a, b := root(i), root(l.peer); a != b {
				parent[b] = a
				count--
			}
		}
	}
	return count
}

// durations ends the links that are still up, and sums up all of them.
func (n *network) durations(stepS int) (d Durations) {
	for _, links := range n.links {
		for _, l := range links {
			n.lasted[n.steps+1-l.since]++
		}
	}
	var seconds mean
	for steps, count := range n.lasted {
		seconds.sum, seconds.count = seconds.sum+float64(count*steps*stepS), seconds.count+float64(count)
	}
	quantile := func(share float64) int {
		steps := 0
		for seen := 0; float64(seen) < share*seconds.count; seen += n.lasted[steps] {
			steps++
		}
		return steps * stepS
	}
	return Durations{int(seconds.count), seconds.value(), quantile(0.1), quantile(0.5), quantile(0.9)}
}
