package tak

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync"
	"time"

	"example.com/cairn/client"
)

// recentChat is how many messages are remembered at the least, to tell one that has been stored twice.
const recentChat = 16384

// lately is a map that forgets its oldest keys.
type lately[V any] struct {
	mu         sync.Mutex
	young, old map[uint64]V
}

func (l *lately[V]) get(key uint64) V {
	l.mu.Lock()
	defer l.mu.Unlock()
	if value, has := l.young[key]; has {
		return value
	}
	return l.old[key]
}

func (l *lately[V]) put(key uint64, value V) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || len(l.young) >= recentChat {
		l.young, l.old = map[uint64]V{}, l.young
	}
	l.young[key] = value
}

// shortHash is the same on every device.
func shortHash(text []byte) uint64 {
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])
}

// codeOf tells a message from all others, even from the same text at another time.
func codeOf(e event) uint64 {
	return shortHash(strconv.AppendInt(e.Bare(), e.Moment("time").UnixMilli(), 10))
}

// receiptCode is the same whenever and wherever its client repeats it.
func receiptCode(e event) uint64 {
	e = e.Clone()
	e.SetPoint(client.Place{})
	return shortHash(e.Bare())
}

// mention is where and when a message was said.
type mention struct {
	code    uint64
	at      time.Time // by its writer's clock
	log     itemID    // none if it is an item of its own
	by      time.Time // when it had come to its device at the latest, by this one's clock, if that is known
	isExact bool      // it came just then
}

// isSurelyAfter goes by ages, which no wrong clock changes.
func (m mention) isSurelyAfter(other mention) bool {
	return m.isExact && !other.by.IsZero() && m.by.Sub(other.by) > ageError
}

// recent has the messages that a client has lately sent or been sent.
type recent struct {
	mu   sync.Mutex   // held from the choice of a message to its sending, since chat comes from the logs and from the picture
	had  lately[bool] // by their codes
	last lately[mention]
}

// pass notes a message, and returns what the client is to be sent for it, if anything. follows says whether its log is or follows another.
//
// A client keeps only the last text that it is sent under a uid. So one that comes after a later text is quoted in a notice.
func (r *recent) pass(e *entry, m mention, follows func(itemID) bool) (_ *entry, needed bool) {
	subject := shortHash([]byte(e.subject))
	last, needed := r.last.get(subject), !r.had.get(m.code)
	r.had.put(m.code, true)
	isLate := last.code != 0 && last.code != m.code && !follows(last.log) && !m.isSurelyAfter(last) && (last.isSurelyAfter(m) || last.at.After(m.at))
	if !isLate || isReceipt(e.event) {
		r.last.put(subject, m)
		return e, needed
	}
	text := fmt.Sprintf("A message has come late, and another under its ID has replaced it since. At %s it said: %q", e.Get("time"), remarksOf(e.event))
	return devicesEntry(notice("replaced-"+strconv.FormatUint(m.code, 36), text), 0), needed
}

// passDeletion reports whether the client is to be sent it, which would take away the last text of its uid.
func (r *recent) passDeletion(deletion *entry) bool {
	subject := shortHash([]byte(deletion.subject))
	last := r.last.get(subject)
	if last.log != (itemID{}) && !deletion.ends(last) {
		return false
	}
	if last.code != 0 {
		r.last.put(subject, mention{})
	}
	return true
}
