package holding

import (
	"maps"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// mending fetches damaged backups again. A copy nearby restores one sooner than its partner
// could make another, and also while that is out of reach. The partner is told all the same.
type mending struct {
	*Device
	shelf    *Shelf
	partners *Partners
	damaged  map[store.Index]store.Body // each Since the damage was found

	onRestLost func(store.Index)
}

func (m *mending) seek(b store.Body) {
	if m.shelf.AtBases(b) && m.onRestLost != nil {
		m.onRestLost(b.Index)
	}
	here, back := m.Store.Body(b.Index, b.Version)
	if m.Owns(b.Index) || !m.shelf.current(b) || b.Partner == 0 || back && here.Role != store.Copy {
		return
	}
	b.Since = m.Now
	m.damaged[b.Index] = b
	if s := m.shelf.Read(b); s == nil {
		m.Emit(Recover{b.Index})
	} else {
		_ = m.pin(b.Index, s) // it has come already; if the disk refuses, the partner makes another backup
	}
}

func (m *mending) seeks(i store.Index, version item.Version) bool {
	return m.damaged[i].Version == version
}

// pin makes a sought version a backup again. Its owner releases it, if another has been made meanwhile.
func (m *mending) pin(i store.Index, s *item.Sealed) error {
	b := m.damaged[i]
	b.Since = m.Now
	if err := m.shelf.Install(b, life.Place, s); err != nil {
		return err
	}
	delete(m.damaged, i)
	m.partners.AskToCompare(b.Partner) // it may have lost its own since
	m.Counters["backups_mended"]++
	return nil
}

// review gives up those whose partners have been told, and have had the time to repair them.
func (m *mending) review() {
	maps.DeleteFunc(m.damaged, func(_ store.Index, b store.Body) bool {
		return m.Now > b.Since+RepairWithin && !m.partners.asked(m.partners.get(b.Partner))
	})
}
