package node

import (
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
)

// Export returns an item's current version or deletion, if it is here.
func (d *Device) Export(owner, name string) (s *item.Sealed, age time.Duration, ok bool) {
	d.withBody(func(clock core.Clock) { s, age, ok = d.core.Export(clock, owner, name) })
	return s, age, ok
}

// UnconfirmedItems counts the own items with a prefix of which another device may have saved a later write.
func (d *Device) UnconfirmedItems(prefix string) int {
	return look(d, func(core.Clock) int { return d.core.UnconfirmedItems(prefix) })
}

// Import checks a signed version and takes it in. It waits for the write, so that a long import keeps pace with the disk.
func (d *Device) Import(sealed []byte, age time.Duration, flags ...core.ImportFlag) (fresh bool, err error) {
	s, err := item.Parse(sealed)
	if err != nil {
		return false, err
	}
	err = d.awaitDisk(func(clock core.Clock) (err error) {
		d.imported = true
		fresh, err = d.core.Import(clock, sealed, age, flags...)
		return err
	}, func() func() (bool, error) {
		if fresh && s.Deleted { // it is only in the log
			return d.core.Flush()
		}
		return func() (bool, error) { return d.core.Written(s.Key(), s.Version) }
	}, diskPatience)
	return fresh, err
}

// Acceptance returns this device's word that it has taken a version under a revoked key, or nil for any other.
func (d *Device) Acceptance(s *item.Sealed) []byte {
	return look(d, func(core.Clock) []byte { return d.core.Acceptance(s) })
}

// Witnesses returns the proof that a version has replaced those of much earlier runs, or nil.
func (d *Device) Witnesses(s *item.Sealed) []byte {
	return look(d, func(core.Clock) []byte { return d.core.Witnesses(s) })
}

// TakeWitnesses follows the import of that version.
func (d *Device) TakeWitnesses(witnesses []byte) {
	d.do(func(core.Clock) { d.core.TakeWitnesses(witnesses) })
}

// TakeDisplaced follows the import of an item that has a displaced version.
func (d *Device) TakeDisplaced(key item.Key, version item.Version, conflict bool) {
	d.do(func(core.Clock) { d.core.TakeDisplaced(key, version, conflict) })
}

// TakeDiscard follows that of an item whose displaced version has been discarded.
func (d *Device) TakeDiscard(key item.Key, version item.Version) {
	d.do(func(core.Clock) { d.core.TakeDiscard(key, version) })
}

// IsAccepted reports whether that is a sound device's word on this version.
func (d *Device) IsAccepted(sealed, acceptance []byte) bool {
	return look(d, func(core.Clock) bool { return d.core.IsAccepted(sealed, acceptance) })
}

// Damage describes what has been found wrong with the folder since it was opened.
func (d *Device) Damage() []string {
	return look(d, func(core.Clock) []string { return d.core.Damage() })
}

// Has reports whether a version is held here, or superseded.
func (d *Device) Has(key item.Key, version item.Version) bool {
	return look(d, func(core.Clock) bool { return d.core.Has(key, version) })
}

// Misses reports whether a version should be here, and is lost or cannot be read.
func (d *Device) Misses(key item.Key, version item.Version) bool {
	return look(d, func(core.Clock) bool { return d.core.Misses(key, version) })
}

// WithoutBackup counts this device's own current versions that have no second holder.
func (d *Device) WithoutBackup() int {
	return look(d, func(core.Clock) int { return d.core.WithoutBackup() })
}

// Holdup says what keeps a handover from its end.
func (d *Device) Holdup() core.Holdup {
	return look(d, func(core.Clock) core.Holdup { return d.core.Holdup() })
}
