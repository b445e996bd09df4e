package custody

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// A notice is unsigned, so one of a discard only stops readers being told. A holder erases the
// body at the word of a person on that device, or once the owner has signed that it was discarded there.

// The holder of a hidden body asks its owner, at doubling intervals.
const soonestDiscardAsk, latestDiscardAsk = time.Second, 15 * time.Second

// isGuarded reports whether a body is displaced, and nobody has discarded it.
func (s *shelf) isGuarded(b store.Body) bool {
	return s.isDisplaced(b) && s.notices.states[s.idOf(b)] < hidden
}

// keepsHidden reports whether a body is here that somebody elsewhere has discarded.
func (n *notices) keepsHidden(id versionID) bool {
	i, known := n.store.Find(id.key)
	if !known || n.states[id] != hidden || n.owns(i) {
		return false
	}
	b, _ := n.store.Body(i, id.version)
	return b.Role.SetAside()
}

func (n *notices) askSoon() { n.askEvery, n.askAt = soonestDiscardAsk, n.now }

func (n *notices) askOwners() {
	byOwner := map[item.DeviceID][]versionID{}
	for _, s := range n.shares {
		for _, id := range s.ids {
			if i, _ := n.store.Find(id.key); n.keepsHidden(id) {
				byOwner[n.store.Entry(i).OwnerID] = append(byOwner[n.store.Entry(i).OwnerID], id)
			}
		}
	}
	if n.askAt = wire.Never; len(byOwner) > 0 {
		n.askAt, n.askEvery = n.after(n.askEvery), min(2*n.askEvery, latestDiscardAsk)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		if last, _, _, heard := n.host.Word(owner); !heard || n.now-last > nearlyInReach {
			continue
		}
		for ids := range slices.Chunk(byOwner[owner], claimsPerMessage) {
			w := message(opAskDiscards, owner, 0)
			for _, id := range ids {
				id.write(&w)
			}
			n.send(owner, w, n.peer(owner).Quality < goodLink)
		}
	}
}

// signDiscards sends, in as many messages as it takes, which of some versions this device has discarded as their owner.
func (n *notices) signDiscards(ids []versionID, to item.DeviceID, send func([]byte)) {
	ids = slices.DeleteFunc(ids, func(id versionID) bool {
		i, known := n.store.Find(id.key)
		return !known || !n.owns(i) || n.states[id] != discarded
	})
	for chunk := range slices.Chunk(ids, claimsPerMessage) {
		var list wire.Writer
		for _, id := range chunk {
			id.write(&list)
		}
		w := message(opDiscards, to, 0)
		w.Bytes(list)
		n.identity.Attest(&w, append([]byte{byte(opDiscards)}, list...))
		send(w)
	}
}

func (n *notices) hearAskDiscards(m *heard) {
	var ids []versionID
	for m.More() && len(ids) < claimsPerMessage {
		ids = append(ids, readVersionID(&m.Reader))
	}
	if m.OK() {
		n.signDiscards(ids, m.from, m.reply)
	}
}

func (n *notices) hearDiscards(m *heard) {
	ids := m.Bytes(wire.MaxMessageBytes)
	signer, ok := n.identity.ReadAttested(&m.Reader, append([]byte{byte(opDiscards)}, ids...))
	for r := wire.NewReader(ids); ok && r.More(); {
		id := readVersionID(&r)
		if i, known := n.store.Find(id.key); r.OK() && known && n.store.Owner(i) == signer {
			n.set(id, discarded)
		}
	}
}
