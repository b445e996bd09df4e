package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// MaxCrew is how many devices a crew can have.
	MaxCrew = 64
	// maxNamesBytes lets a naming fit one frame.
	maxNamesBytes = 1200
	// maxFormer bounds the crews that are remembered for members who missed their end.
	maxFormer = 64
	// sameMoment is how far apart two namings must be for their ages to tell which came last.
	sameMoment = time.Second
	maxAge     = 20 * 365 * 24 * time.Hour
)

// ErrBadCrew means that a list of names cannot be this device's crew.
var ErrBadCrew = errors.New("this cannot be the crew")

// naming is one saying of who is going. A device's crew is the latest naming that has its name.
type naming struct {
	id, replaces ID
	count        uint64 // higher than that of any naming that its author had heard
	at           time.Duration
	orEarlier    bool     // its age leaves out a time that no clock could tell
	names        []string // its author's first
}

// mate is what a device knows of another in its naming.
type mate struct {
	name    string
	id      item.DeviceID
	number  int  // in the naming
	joined  bool // it has spoken as a member
	left    bool // for another crew
	heardAt time.Duration
	room    int64 // for its portion of the forecasts; negative if it has not said
}

type former struct {
	id    ID
	ended bool // for all its members, not only for this one
}

// roster is who is going with a device.
type roster struct {
	crew    ID     // 0 if there is none
	latest  naming // outlasts its crew, so that an earlier one cannot come back
	mates   []*mate
	former  []former
	namings uint64 // the highest count that has been heard
	toldAt  time.Duration
}

func (n *naming) write(w *wire.Writer, now time.Duration) {
	w.Fixed(uint64(n.id), 4)
	w.Fixed(uint64(n.replaces), 4)
	w.Uint(n.count)
	age := 2 * uint64(min(max(now-n.at, 0), maxAge)/time.Millisecond)
	if n.orEarlier {
		age++
	}
	w.Uint(age)
	w.Uint(uint64(len(n.names)))
	for _, name := range n.names {
		w.String(name)
	}
}

func readNaming(r *wire.Reader, now time.Duration) (n naming) {
	n.id, n.replaces, n.count = ID(r.Fixed(4)), ID(r.Fixed(4)), r.Uint(1<<62)
	age := r.Uint(2*uint64(maxAge/time.Millisecond) + 1)
	n.at, n.orEarlier = now-time.Duration(age/2)*time.Millisecond, age%2 == 1
	for range r.Uint(MaxCrew) {
		n.names = append(n.names, r.String(item.MaxOwnerBytes))
	}
	if n.id == 0 || checkNames(n.names) != nil {
		r.Fail()
	}
	return n
}

func checkNames(names []string) error {
	bytes := 0
	for at, name := range names {
		if err := item.CheckOwner(name); err != nil {
			return err
		}
		if bytes += 1 + len(name); slices.Contains(names[:at], name) {
			return fmt.Errorf("%q is named twice", name)
		}
	}
	if len(names) == 0 || len(names) > MaxCrew || bytes > maxNamesBytes {
		return fmt.Errorf("a crew has from 1 to %d devices, whose names take at most %d bytes", MaxCrew, maxNamesBytes)
	}
	return nil
}

// after reports whether n was said later. Wall clocks may be wrong, so descent decides first, and then ages.
func (n *naming) after(other *naming) bool {
	switch {
	case other.id == 0 || n.replaces == other.id:
		return true
	case other.replaces == n.id:
		return false
	case n.orEarlier != other.orEarlier: // the other was most likely said while a device was off
		return other.orEarlier
	case (n.at - other.at).Abs() > sameMoment:
		return n.at > other.at
	}
	return cmp.Or(cmp.Compare(n.count, other.count), cmp.Compare(n.id, other.id)) > 0
}

// DoubtAge notes that the device has been off for a time that its clock could not tell.
func (b *Book) DoubtAge() { b.latest.orEarlier = true }

// NameCrew says that exactly these devices go together. Each leaves its former crew as it hears of it.
func (b *Book) NameCrew(now time.Duration, names []string) error {
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == b.Device })
	if len(others) == len(names) {
		// Taking it for granted would count base, if the lead said there who is going.
		return fmt.Errorf(`%w: it lacks %s, the device that was asked; add "me" if that goes too, or else ask one that does`, ErrBadCrew, b.Device)
	}
	slices.Sort(others)
	names = append([]string{b.Device}, slices.Compact(others)...)
	if err := checkNames(names); err != nil {
		return fmt.Errorf("%w: %w", ErrBadCrew, err)
	}
	b.namings++
	b.join(naming{id: ID(b.Rand.Uint32() | 1), replaces: b.latest.id, count: b.namings, at: now, names: names})
	b.tellCrew, b.speakAt = true, now
	return nil
}

// EndCrew ends the crew and its plans for all its members, and reports whether there was one.
func (b *Book) EndCrew(now time.Duration) (found bool) {
	if found = b.crew != 0; found {
		b.toDisown, b.speakAt = addID(b.toDisown, b.crew), now
		b.leave(true)
		b.dropShared()
	}
	return found
}

func (b *Book) join(n naming) {
	before, along := 1, 1
	for _, m := range b.mates {
		if !m.left {
			if before++; slices.Contains(n.names, m.name) {
				along++
			}
		}
	}
	// Plans go with a crew that grows, shrinks or splits, but one who changes crew does not bring them along.
	// Nor does one whose crew has dwindled to itself, unless it is the one who gathers the next.
	isLeftOver := b.crew != 0 && before == 1 && n.names[0] != b.Device
	if 2*along > before && !isLeftOver || 2*along >= len(n.names) {
		b.carryInto(n.id)
	} else {
		b.dropShared()
	}
	if b.crew != 0 {
		b.toDisown = addID(b.toDisown, b.crew)
		b.leave(false)
	}
	b.enter(n)
}

func (b *Book) enter(n naming) {
	b.crew, b.latest, b.mates, b.changed = n.id, n, nil, true
	for number, name := range n.names {
		if name != b.Device {
			b.mates = append(b.mates, &mate{name: name, id: item.IDOf(name), number: number, joined: number == 0, heardAt: wire.LongAgo, room: -1})
		}
	}
}

func (b *Book) leave(ended bool) {
	b.noteFormer(b.crew, ended)
	b.crew, b.mates, b.rollCall, b.tellCrew = 0, nil, newRollCall(), false
}

func (b *Book) noteFormer(id ID, ended bool) {
	b.former, b.changed = append(b.former[max(len(b.former)+1-maxFormer, 0):], former{id, ended}), true
}

func (b *Book) findFormer(id ID) (f former, found bool) {
	at := slices.IndexFunc(b.former, func(f former) bool { return f.id == id })
	if at < 0 {
		return f, false
	}
	return b.former[at], true
}

func (b *Book) mate(id item.DeviceID) *mate {
	if at := slices.IndexFunc(b.mates, func(m *mate) bool { return m.id == id }); at >= 0 {
		return b.mates[at]
	}
	return nil
}

// inReach reports whether a mate that has not left would hear this device.
func (b *Book) inReach(m *mate) bool { return !m.left && b.Hears(m.id) }

// someUntold reports whether a mate in reach has not spoken as a member for so long: it was off, or has lost its disk.
func (b *Book) someUntold(now, quiet time.Duration) bool {
	return slices.ContainsFunc(b.mates, func(m *mate) bool { return now > m.heardAt+quiet && b.inReach(m) })
}

func (b *Book) hearNaming(now time.Duration, n naming) {
	b.namings = max(b.namings, n.count)
	if !slices.Contains(n.names, b.Device) {
		return
	}
	switch _, known := b.findFormer(n.id); {
	case n.id == b.crew:
		if b.latest.orEarlier && !n.orEarlier {
			b.latest, b.changed = n, true
		}
		b.tellCrew, b.toldAt = false, now
		return
	case !known && n.after(&b.latest):
		b.join(n)
		b.toldAt, b.greet = now, true
	case !known:
		b.noteFormer(n.id, false)
		fallthrough
	default:
		b.toDisown = addID(b.toDisown, n.id)
	}
	b.replySoon(now)
}

func (b *Book) hearLeft(from item.DeviceID, id ID) {
	if m := b.mate(from); m != nil && id == b.crew && !m.left {
		m.left, b.changed = true, true
	}
}

func (b *Book) hearEnded(id ID) {
	if b.toDisown = withoutID(b.toDisown, id); id == b.crew && id != 0 {
		b.leave(true)
		b.dropShared()
	}
}

// saveRoster returns nil if the device has never had a crew.
func (b *Book) saveRoster(now time.Duration) []byte {
	if b.latest.id == 0 {
		return nil
	}
	var w wire.Writer
	w.Int(int64(now))
	b.latest.write(&w, now)
	var joined, left uint64
	for _, m := range b.mates {
		if m.joined {
			joined |= 1 << m.number
		}
		if m.left {
			left |= 1 << m.number
		}
	}
	w.Fixed(joined, 8)
	w.Fixed(left, 8)
	for _, f := range b.former {
		if w.Fixed(uint64(f.id), 4); f.ended {
			w.Byte(sayEnded)
		} else {
			w.Byte(sayLeft)
		}
	}
	w.Fixed(uint64(b.crew), 4)
	return w
}

func (b *Book) restoreRoster(now time.Duration, saved []byte) {
	r := wire.NewReader(saved)
	latest := readNaming(&r, min(time.Duration(r.Int()), now))
	joined, left := r.Fixed(8), r.Fixed(8)
	if b.roster = (roster{toldAt: wire.LongAgo}); !r.OK() {
		return
	}
	for r.Len() > 4 {
		b.noteFormer(ID(r.Fixed(4)), r.Byte() == sayEnded)
	}
	if b.latest, b.namings = latest, latest.count; ID(r.Fixed(4)) == latest.id {
		b.enter(latest)
	}
	for _, m := range b.mates {
		m.joined, m.left = joined>>m.number&1 != 0, left>>m.number&1 != 0
	}
}
