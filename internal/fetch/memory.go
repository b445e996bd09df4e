package fetch

import (
	"time"

	"example.com/cairn/internal/store"
)

const (
	// An item that other groups have missed this often, and that nobody near holds, is worth more with each
	// further miss, up to maxRescue times: its first copy here serves them all, and its holders may leave.
	starvedReads = 12
	maxRescue    = 16
	// originBoost multiplies the worth of a pull from another group at the item's owner or backup.
	originBoost = 3
	// exitBoost takes its place anywhere in the owner's group, if the pull is insistent and outsiders have
	// missed the item exitMisses times. That ends once one of them has it, so each item goes out once.
	exitBoost, exitMisses = 6, 4
	// An item sought in vain regains its full prospect over this time.
	regainOver = 150 * time.Second
	maxSpread  = 15
)

// memory is the little that a device remembers of every item, after its trail has gone.
type memory struct {
	soughtAt  uint16 // in seconds, wrapping; 0 if it has not been sought in vain
	trail     uint16 // the slot of the trail to its whole version, or 0
	starved   uint8  // reads that other groups have missed since any neighbour showed that it holds it
	spread    uint8  // roughly how many members hold it
	postponed bool   // in Fetcher.postponed
}

func (f *Fetcher) memory(i store.Index) *memory {
	if missing := int(i) + 1 - len(f.memories); missing > 0 {
		f.memories = append(f.memories, make([]memory, max(missing, f.Store.Len()-len(f.memories)))...)
	}
	return &f.memories[i]
}

func seconds(now time.Duration) uint16 { return max(uint16(now/time.Second), 1) }

// Prospect returns the chance, relative to an item never sought, that a seek would find a holder now.
func (f *Fetcher) Prospect(now time.Duration, i store.Index) float32 {
	m := f.memory(i)
	if m.soughtAt == 0 || f.Inventory.Near(i) {
		return 1
	}
	return min(float32(time.Duration(seconds(now)-m.soughtAt)*time.Second)/float32(regainOver), 1)
}

// Read notes that a neighbour has read an item, which it holds or lacks.
func (f *Fetcher) Read(i store.Index, member, holds bool) {
	switch m := f.memory(i); {
	case holds:
		if m.starved = 0; member {
			m.spread = min(m.spread+2, maxSpread)
		}
	case !member:
		m.starved = uint8(min(int(m.starved)+1, starvedReads*maxRescue))
	case m.spread > 1:
		m.spread = m.spread * 2 / 3
	}
}

// Overheard notes that an item is being sent by a member, and so to the whole group, or to a member.
func (f *Fetcher) Overheard(i store.Index, byMember, toMember bool) {
	if m := f.memory(i); byMember {
		m.spread = max(m.spread, 6)
	} else if toMember {
		m.spread = max(m.spread, 1)
	}
}

// Changed forgets what was known of an item's earlier version.
func (f *Fetcher) Changed(i store.Index) {
	f.release(f.memory(i))
	*f.memory(i) = memory{postponed: f.memory(i).postponed}
}

// gain returns the future reads that fetching an item would save, given how many members have it already.
func (f *Fetcher) gain(now time.Duration, i store.Index, tr *trail) float32 {
	if f.Store.Entry(i).OwnerID == f.Self || f.Valuer.Kept(i) {
		return f.Valuer.Gain(i, false) // it is wanted here, whoever else has it
	}
	m := f.memory(i)
	gain := f.Valuer.Gain(i, tr.near(now) || m.spread > 1) / float32(min(max(int(m.spread), 1), f.Members()))
	return gain * f.rescue(i)
}

func (f *Fetcher) rescue(i store.Index) float32 {
	return max(float32(f.memory(i).starved)/float32(starvedReads), 1)
}

// leaving returns the worth of another group's pull, which is more if it may take the first copy out of this group.
func (f *Fetcher) leaving(i store.Index, reads float32) float32 {
	boost := float32(1)
	if reads >= insistentReads && f.memory(i).starved >= exitMisses && f.Member(f.Store.Entry(i).OwnerID) {
		boost = exitBoost
	} else if held, _ := f.Store.Held(i); held.Role == store.Pinned {
		boost = originBoost * f.rescue(i)
	}
	return reads * boost
}
