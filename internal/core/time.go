package core

import "time"

// Time returns the device's time, which goes on across restarts and does not jump with the wall clock.
func (n *Node) Time(clock Clock) time.Duration { return n.at(clock) }
