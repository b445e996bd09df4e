package core

import "example.com/cairn/internal/model/item"

// FollowsItsNotice lends followsItsNotice to the tests that use the simulator.
func (n *Node) FollowsItsNotice(owner, name string) bool {
	i, _ := n.store.Find(item.KeyOf(owner, name))
	return n.followsItsNotice(i)
}
