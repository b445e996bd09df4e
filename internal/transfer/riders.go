package transfer

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// maxRiders is how many versions can be added to the one that was asked for.
	maxRiders = 2
	// A rider gets enough pieces for a link of this quality.
	riderQuality = 0.9
	// maxRides bounds the riders whose progress is remembered.
	maxRides = 8
	// chooseEvery is how long a choice of riders stands.
	chooseEvery = time.Second
	// rideLife is how long the progress of a rider counts. Listeners keep its pieces longer.
	rideLife = 10 * time.Second
	// A version that has just been on the air does not ride for restFor, while its new holders make themselves known.
	restFor, maxAired = 1500 * time.Millisecond, 32
	// begunBoost is the most that having been begun multiplies a rider's worth by.
	begunBoost = 3
)

// Inventory knows what the neighbours hold.
type Inventory interface {
	// Riders appends to chosen, up to its capacity, the items that are best added to a transfer of main.
	// appeal scales what each is worth.
	Riders(chosen []store.Index, main store.Index, askers []item.DeviceID, appeal func(store.Index) float32) []store.Index
	// Disown tells the neighbours not to rely on this device's copy of an item.
	Disown(store.Index)
}

// ride is the sending of a version that nobody has asked for, added to others' pieces.
type ride struct {
	index      store.Index
	next, left int
	at         time.Duration
}

type aired struct {
	key item.Key
	at  time.Duration
}

// riding is a sender's choice of riders.
type riding struct {
	job      *job // that they were chosen for; nil to choose again
	askers   []item.DeviceID
	airedAt  time.Duration
	chosenAt time.Duration
	chosen   []store.Index
	rides    []ride // the latest last
	aired    []aired
}

func (r *riding) ride(i store.Index) *ride {
	if at := slices.IndexFunc(r.rides, func(r ride) bool { return r.index == i }); at >= 0 {
		return &r.rides[at]
	}
	return nil
}

func (r *riding) heard(now time.Duration, key item.Key) {
	r.airedAt = now
	for at := len(r.aired) - 1; at >= 0; at-- {
		if r.aired[at].key == key {
			r.aired[at].at = now
			return
		}
	}
	r.aired = slices.DeleteFunc(r.aired, func(a aired) bool { return now > a.at+restFor })
	if len(r.aired) < maxAired {
		r.aired = append(r.aired, aired{key, now})
	}
}

// riders returns the items to add to a job's next piece. Writes, repairs and deltas go alone.
func (t *Transfers) riders(now time.Duration, c choice) []store.Index {
	r, j := &t.riding, c.job
	main, version := t.known(j.Key)
	pressing := func(a asker) bool { return a.Purpose != ForReads && (a.Purpose != ForBackup || j.single) }
	if j.blob.encoding == deltaChain || slices.ContainsFunc(j.askers, pressing) || version != j.Version || !t.nameable(j.Key) {
		return nil
	}
	joined := slices.ContainsFunc(j.askers, func(a asker) bool { return !slices.Contains(r.askers, a.From) })
	if r.job == j && !joined && now < r.chosenAt+chooseEvery {
		return r.chosen
	}
	r.job, r.chosenAt, r.askers = j, now, r.askers[:0]
	for _, a := range j.askers {
		r.askers = append(r.askers, a.From)
	}
	r.rides = slices.DeleteFunc(r.rides, func(r ride) bool { return now > r.at+rideLife })
	if r.chosen == nil {
		r.chosen = make([]store.Index, 0, maxRiders)
	}
	r.chosen = t.Inventory.Riders(r.chosen[:0], main, r.askers, func(i store.Index) float32 { return t.appeal(now, i, c.pieces) })
	return r.chosen
}

// nameable reports whether the short key in a sum can only mean this item.
func (t *Transfers) nameable(key item.Key) bool {
	_, unique := t.Store.FindPrefix(shortKey(key), 32)
	return unique
}

// appeal favours riders that have been begun, and those that fit in so many pieces.
func (t *Transfers) appeal(now time.Duration, i store.Index, pieces int) float32 {
	e := t.Store.Entry(i)
	if !t.nameable(e.Key) {
		return 0
	}
	count := float32(WholeBytes(e.Size)/PieceBytes + 1)
	left := count
	if r := t.riding.ride(i); r != nil {
		if r.left == 0 {
			return 0
		}
		left = max(min(float32(r.left), count), count/begunBoost)
	} else if slices.ContainsFunc(t.riding.aired, func(a aired) bool { return a.key == e.Key && now < a.at+restFor }) {
		return 0
	}
	return count / left * min(float32(pieces)/left, 1)
}

// advanceRide returns the header of a rider's next piece.
func (t *Transfers) advanceRide(now time.Duration, i store.Index, b blob) pieceHeader {
	rs := &t.riding
	r := rs.ride(i)
	if r == nil {
		// Listeners may have the first pieces from an earlier transfer, so it starts anywhere beyond those.
		first := b.count() + t.Rand.IntN(maxPieces-b.count())
		rs.rides = append(rs.rides[max(len(rs.rides)+1-maxRides, 0):], ride{index: i, next: first, left: int(float64(b.count())/riderQuality + 0.5)})
		r = &rs.rides[len(rs.rides)-1]
	}
	h := pieceHeader{shape: b.shape, index: r.next, last: r.left <= 2}
	if r.next, r.left, r.at = (r.next+1)%maxPieces, max(r.left-1, 0), now; r.left == 0 {
		rs.job = nil
	}
	return h
}

// AiredAt returns when a piece was last sent or heard.
func (t *Transfers) AiredAt() time.Duration { return t.riding.airedAt }
