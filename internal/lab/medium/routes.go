package medium

import (
	"container/heap"
	"math"
	"time"
)

// routesLast is how stale a mesh's routes get.
const routesLast = 2 * time.Second

const noRoute = -1

// routes are the ways of fewest expected tries, among the devices as they stood at one time.
type routes struct {
	at      time.Duration
	edges   [][]edge  // by device
	nextHop [][]int32 // by destination, once it is needed, and then by device
}

type edge struct {
	to    int32
	tries float32
}

func (m *Mesh) findEdges() {
	r, radio := &m.routes, &m.air.radio
	r.at = m.air.now
	clear(r.nextHop)
	for a := range r.edges {
		r.edges[a] = r.edges[a][:0]
		for b := range r.edges {
			if squared := m.air.stations[a].at.squaredDistance(m.air.stations[b].at); a != b && squared < radio.RangeM*radio.RangeM && m.works(a) && m.works(b) {
				if tries := 1 / (1 - lossAt(radio, math.Sqrt(squared), radio.RangeM)); tries < maxTries {
					r.edges[a] = append(r.edges[a], edge{int32(b), float32(tries)})
				}
			}
		}
	}
}

// next returns the device to which another gives a packet for a destination, or noRoute.
func (r *routes) next(from, to int) int {
	if r.nextHop[to] == nil {
		r.nextHop[to] = r.treeTo(to)
	}
	return int(r.nextHop[to][from])
}

func (r *routes) treeTo(root int) []int32 {
	hops, tries := make([]int32, len(r.edges)), make([]float32, len(r.edges))
	for i := range hops {
		hops[i], tries[i] = noRoute, math.MaxFloat32
	}
	tries[root] = 0
	for open := (&queue[float32]{{device: root}}); open.Len() > 0; {
		near := heap.Pop(open).(turn[float32])
		if near.rank > tries[near.device] {
			continue
		}
		for _, e := range r.edges[near.device] {
			if through := near.rank + e.tries; through < tries[e.to] {
				hops[e.to], tries[e.to] = int32(near.device), through
				heap.Push(open, turn[float32]{through, int(e.to)})
			}
		}
	}
	return hops
}

type turn[R float32 | time.Duration] struct {
	rank   R
	device int
}

// queue is a heap with the lowest rank first.
type queue[R float32 | time.Duration] []turn[R]

func (q queue[R]) Len() int           { return len(q) }
func (q queue[R]) Less(i, j int) bool { return q[i].rank < q[j].rank }
func (q queue[R]) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue[R]) Push(t any)        { *q = append(*q, t.(turn[R])) }

func (q *queue[R]) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
