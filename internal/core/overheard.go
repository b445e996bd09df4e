package core

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Every neighbour hears a repair, but one whose cache is full would drop it. If its taker then fails, all of it must be sent again.
// So about overhearers of them keep it for overheardFor, and any of those can take over with a handshake.
const overhearers, overheardFor = 5, 15 * time.Second

// overhear gives a version that duty, if it is being repaired and this device is drawn.
func (n *Node) overhear(i store.Index, grade air.Grade) {
	if !n.provident || !grade.Presses() || n.store.IsChunk(i) {
		return
	}
	if item.Scramble(uint64(n.store.Entry(i).Key)^uint64(n.self))%uint64(len(n.links.Neighbours())+1) < overhearers {
		*n.overheardUntil.At(int(i)) = n.now + overheardFor
		n.takeDuty(i)
	}
}

func (n *Node) keepsOverheard(i store.Index) bool {
	if until := n.overheardUntil.Get(int(i)); until != 0 && n.now < until {
		return true
	}
	n.overheardUntil.Delete(int(i))
	return false
}
