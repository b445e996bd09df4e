package uplink

import "container/heap"

// queue is one lane's notices. The news that has been in the island longest goes first, since its minute does not begin anew on this link.
// It is a heap.Interface, for use by its own methods.
type queue []pending

func (q *queue) add(p pending) { heap.Push(q, p) }
func (q *queue) dropFirst()    { heap.Pop(q) }

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q queue) Less(a, b int) bool {
	return q[a].since < q[b].since || q[a].since == q[b].since && q[a].number < q[b].number
}
func (q *queue) Push(p any) { *q = append(*q, p.(pending)) }
func (q *queue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
