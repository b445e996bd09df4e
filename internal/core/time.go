package core

import "time"

// Time returns the device's time, which goes on across restarts and does not jump with the wall clock.
func (n *Node) Time(clock Clock) time.Duration { return n.at(clock) }

// TimeAt returns the device's time at a Clock.Running. It alone is safe for concurrent use.
func (n *Node) TimeAt(running time.Duration) time.Duration { return running + n.offset }
