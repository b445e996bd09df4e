package search

import (
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// knownWithin is how old the word may be on which a handover says "safe": a stocktake, and the time for which that counts.
const knownWithin = 15 * time.Second

// watch holds what nodes say of their pins against what a power cut would leave on the disks.
type watch struct {
	*game
	heard     map[[2]int]bool       // the first has heard the second in its present run
	lowSince  map[int]time.Duration // in the device's present run
	lostAt    map[int]time.Duration // when its disk was last wiped or put back
	damagedAt map[int]time.Duration
	pins      map[int]map[item.Key]item.Version // that a device has reported in its present run
	deletions map[item.Key][]item.Version       // that have been pinned
}

func watchHolders(g *game) *watch {
	w := &watch{
		game: g, heard: map[[2]int]bool{}, lowSince: map[int]time.Duration{}, lostAt: map[int]time.Duration{}, damagedAt: map[int]time.Duration{},
		pins: map[int]map[item.Key]item.Version{}, deletions: map[item.Key][]item.Version{},
	}
	for device := range g.Devices() {
		w.pins[device] = map[item.Key]item.Version{}
	}
	g.OnFault, g.OnHoldings = w.noteFault, func(device int, holdings []core.Holding) {
		w.checkClaims(device, holdings)
		w.checkReleases(device, holdings)
	}
	g.Drop = func(frame medium.Delivery, to int) bool {
		w.heard[[2]int{to, frame.From}] = true
		return false
	}
	return w
}

func (w *watch) noteFault(device int, kind string) {
	switch kind {
	case record.Kill:
		delete(w.lowSince, device)
		clear(w.pins[device])
		for other := range w.Devices() {
			delete(w.heard, [2]int{device, other})
		}
	case string(scenario.LowBattery):
		w.lowSince[device] = w.Now()
	case string(scenario.Wipe), string(scenario.Rollback), string(scenario.Become):
		w.lostAt[device] = w.Now()
	case record.Damage:
		w.damagedAt[device] = w.Now()
	}
}

// card is what a device has synced.
type card struct {
	folder      disk.FS
	files       map[item.Key][]store.BodyFile
	copiesCount bool
}

func (g *game) cardOf(device int) card {
	folder, _ := store.Unbundled(g.Disk(device).Synced()) // a fake disk always lists
	files, _ := store.BodyFiles(folder)
	c := card{folder: folder, files: map[item.Key][]store.BodyFile{}}
	for _, f := range files {
		c.files[f.Key] = append(c.files[f.Key], f)
	}
	return c
}

// whole returns a version, or nil unless all its bytes are there and sound.
func (c card) whole(key item.Key, version item.Version) *item.Sealed {
	lacks := func(p chunks.Part) bool { return c.whole(p.Key, item.ChunkVersion) == nil }
	for _, f := range c.files[key] {
		if f.Role == store.Copy && !c.copiesCount {
			continue
		}
		content, _ := c.folder.ReadFile(f.Name)
		if s, err := item.Parse(content); err == nil && s.Version == version && s.MatchesDigest() && !slices.ContainsFunc(chunks.Parts(s), lacks) {
			return s
		}
	}
	return nil
}

// covers reports whether a version is whole there, or a higher one has come.
func (c card) covers(key item.Key, version item.Version) bool {
	return c.whole(key, version) != nil || slices.ContainsFunc(c.files[key], func(f store.BodyFile) bool { return f.Version > version && f.Role != store.Copy })
}

// checkClaims makes sure that what a node reports as pinned is synced, with every chunk.
func (w *watch) checkClaims(device int, holdings []core.Holding) {
	if !slices.ContainsFunc(holdings, func(h core.Holding) bool { return h.Pinned }) {
		return
	}
	c := w.cardOf(device)
	for at, h := range holdings {
		// A node may step several times in one instant, and the card is as the last step has left it.
		if !h.Pinned || slices.ContainsFunc(holdings[at+1:], func(later core.Holding) bool { return later.Key == h.Key && later.Version == h.Version }) {
			continue
		}
		c.copiesCount = h.State == core.Retired // a full disk that refuses a successor brings back the pin that it had ended
		if s := c.whole(h.Key, h.Version); s != nil && s.Deleted {
			w.deletions[h.Key] = append(w.deletions[h.Key], h.Version)
		} else if n, _ := w.ItemOf(h.Key); s == nil && !c.covers(h.Key, h.Version) && w.damagedAt[device] == 0 {
			w.flag(check.Saved, "pin-not-synced", device, n, "reports version %d as pinned, but a power cut would not leave it whole", h.Version)
		}
	}
}

func (w *watch) isLow(device int) bool {
	since, low := w.lowSince[device]
	return low && w.Now() > since+knownWithin
}

// checkReleases makes sure that a pin becomes a mere copy only beside two others, which are not both low. Nobody can know at once of a lost disk or of damage.
func (w *watch) checkReleases(device int, holdings []core.Holding) {
	for _, h := range holdings {
		was := w.pins[device][h.Key]
		if delete(w.pins[device], h.Key); h.Pinned && h.State != core.Retired { // which goes on sight of its successor, and may be evicted in the same step
			w.pins[device][h.Key] = h.Version
		}
		if h.Pinned || was != h.Version || h.State != core.Serving && h.State != core.Evicted || len(w.lostAt)+len(w.damagedAt) > 0 {
			continue
		}
		var keepers []int
		for other := range w.Devices() {
			if other != device && w.cardOf(other).covers(h.Key, h.Version) {
				keepers = append(keepers, other)
			}
		}
		if n, _ := w.ItemOf(h.Key); len(keepers) < 2 || !slices.ContainsFunc(keepers, func(other int) bool { return !w.isLow(other) }) {
			w.flag(check.Survives, "unsafe-release", device, n, "gives up version %d, which only %v keep, and they are too few or low", h.Version, keepers)
		}
	}
}

// checkSafe makes sure that each pin of a device that may be switched off is whole on another, which it has heard in this run, and which is not low.
func (w *watch) checkSafe(device int) {
	var staying []card
	for other := range w.Devices() {
		linked := slices.ContainsFunc(w.Links, func(l scenario.Link) bool { return l.A == device && l.B == other || l.A == other && l.B == device })
		switch {
		case other == device, !w.heard[[2]int{device, other}] && !linked && !slices.Contains(w.plan.bases, other), w.isLow(other):
		case w.lostAt[other] > max(w.Now()-knownWithin, 0), w.damagedAt[other] > max(w.Now()-handoverFor, 0):
			return // it may have been true when it was said
		default:
			staying = append(staying, w.cardOf(other))
		}
	}
	leaving := w.cardOf(device)
	for n, it := range w.Items {
		key := item.KeyOf(w.Owner(n), it.Name)
		for _, f := range leaving.files[key] {
			if f.Role == store.Pinned && leaving.whole(key, f.Version) != nil && !w.isDeleted(key, f.Version, item.MaxVersion) &&
				!slices.ContainsFunc(staying, func(c card) bool { return c.covers(key, f.Version) }) {
				w.flag(check.Survives, "unsafe-handover", device, n, "is called safe, but no device that stays has version %d pinned and whole", f.Version)
			}
		}
	}
}

// isDeleted reports whether a deletion lies above one version, and at or below another.
func (w *watch) isDeleted(key item.Key, version, by item.Version) bool {
	return slices.ContainsFunc(w.deletions[key], func(d item.Version) bool { return version < d && d <= by })
}

// checkNotDeleted makes sure that an older version is not served from under a deletion. An owner that has lost its disk may never have known of that.
func (w *watch) checkNotDeleted(call *sim.Call) {
	if r := call.ReadResult; r.Sealed != nil && !r.Sealed.Deleted && len(w.lostAt) == 0 && w.isDeleted(r.Sealed.Key(), r.Sealed.Version, r.SupersededBy) {
		w.flag(check.Converged, "deleted-served", int(call.Device), int(call.Item), "serves version %d as older than %d, though it was deleted", r.Sealed.Version, r.SupersededBy)
	}
}
