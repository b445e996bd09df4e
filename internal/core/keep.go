package core

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
)

const (
	// MaxKeeps bounds the kept prefixes.
	MaxKeeps = 64
	keepNote = "keep/"
)

// ErrNoRoom means that what is to be kept does not fit beside the backups.
var ErrNoRoom = errors.New("not enough room in the copy budget")

func (n *Node) loadKeeps() {
	for key := range n.store.Notes(keepNote) {
		n.keeps = append(n.keeps, strings.TrimPrefix(key, keepNote))
	}
}

func (n *Node) isKept(name string) bool {
	return slices.ContainsFunc(n.keeps, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Keep has the device fetch and hold the items whose names start with prefix, across restarts.
func (n *Node) Keep(clock Clock, prefix string) (Kept, error) {
	n.at(clock)
	if slices.Contains(n.keeps, prefix) {
		return n.kept(prefix), nil
	}
	if len(n.keeps) >= MaxKeeps {
		return Kept{}, fmt.Errorf("%w: %d prefixes are kept already", ErrNoRoom, MaxKeeps)
	}
	var bytes int64
	for i := range store.Index(n.store.Len()) {
		held, _ := n.store.Held(i)
		name, e := n.store.Name(i), n.store.Entry(i)
		if e.OwnerID != n.self && !e.Deleted && (held.Role == store.Pinned || strings.HasPrefix(name, prefix) || n.isKept(name)) {
			bytes += int64(transfer.WholeBytes(e.Size))
		}
	}
	if bytes > n.view.BudgetBytes {
		return Kept{}, fmt.Errorf("%w: kept items and backups would take %d of %d bytes", ErrNoRoom, bytes, n.view.BudgetBytes)
	}
	if err := n.setKeeps(prefix, []byte{1}, append(slices.Clone(n.keeps), prefix)); err != nil {
		return Kept{}, err
	}
	return n.kept(prefix), nil
}

// Unkeep ends Keep. The copies stay until the cache needs their room.
func (n *Node) Unkeep(prefix string) error {
	return n.setKeeps(prefix, nil, slices.DeleteFunc(slices.Clone(n.keeps), func(kept string) bool { return kept == prefix }))
}

// setKeeps changes nothing unless the disk has taken it.
func (n *Node) setKeeps(prefix string, note []byte, keeps []string) error {
	before := n.store.Note(keepNote + prefix)
	if err := n.store.SetNote(keepNote+prefix, note); err != nil {
		return err
	}
	if err := n.store.Sync(); err != nil {
		return errors.Join(err, n.store.SetNote(keepNote+prefix, before))
	}
	slices.Sort(keeps)
	n.keeps = keeps
	for i := range store.Index(n.store.Len()) {
		if name := n.store.Name(i); strings.HasPrefix(name, prefix) {
			n.cache.SetKept(i, n.isKept(name))
			n.pursue(i, false)
		}
	}
	return nil
}

// regainKept goes after the kept items whose bodies have just gone, by damage or with a released backup.
func (n *Node) regainKept() {
	for _, i := range n.holdings.touched {
		if n.cache.Kept(i) {
			n.pursue(i, false)
		}
	}
}

// Keeps returns the progress of every kept prefix.
func (n *Node) Keeps() (all []Kept) {
	for _, prefix := range n.keeps {
		all = append(all, n.kept(prefix))
	}
	return all
}

func (n *Node) kept(prefix string) Kept {
	k := Kept{Prefix: prefix}
	for i := range store.Index(n.store.Len()) {
		if e := n.store.Entry(i); n.cache.Kept(i) && e.Version > 0 && !e.Deleted && strings.HasPrefix(n.store.Name(i), prefix) {
			k.Items, k.Bytes = k.Items+1, k.Bytes+int64(e.Size)
			if n.holdsCurrent(i) {
				k.HeldItems, k.HeldBytes = k.HeldItems+1, k.HeldBytes+int64(e.Size)
			}
		}
	}
	return k
}
