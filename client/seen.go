package client

// Seen is what a person has been shown of an item, or has written. A write that carries it gets ErrConditionFailed
// if it would go over anything later. A floor is no such thing: it also rises for a read that nobody is shown.
type Seen struct {
	Versions []uint64 // one that was seen, and the one that it only repeats, if any
	Keys     []string // of the person's own writes whose versions are not known, such as queued ones
	OnlyNow  bool     // with Queue, it is judged only as the outbox takes the write, which is then never refused for it
}
