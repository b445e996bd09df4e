package cot

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"mime"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// Prefix starts the names of the items that hold events.
const Prefix = "tak/"

// Kind is what a word does to its subject.
type Kind byte

// Of two words that know nothing of each other, the one of the later kind is the safer.
const (
	Ending    Kind = 'x' // a deletion, or an emergency's cancellation
	Message   Kind = 'c'
	Track     Kind = 't'
	Marker    Kind = 'm'
	Emergency Kind = 'e'

	bySafety = "xctme"
)

const (
	codeBytes   = 5
	latestMark  = "+"
	holderMark  = "~"
	revokedMark = ";r=1"

	// maxTypeBytes is what the API allows an urgent item.
	maxTypeBytes = 124
	// closeAges is how far two ages can be off between them.
	closeAges = 4 * time.Second
)

// Word is what one item says of its subject. The item's type has all of it, so the catalog shows what stands even while bodies are out of reach:
//
//	application/cot+xml;t=TIME;w=KIND.SAYS.HOME.CLIENT.SEEN;o=DATED.MADE.CAME;i=ID;l=HOLDS.WAITED
//
// Numbers are milliseconds in base 36. SAYS, HOME and CLIENT are codes, and SEEN is a run of them. A "+" after CLIENT marks that client's latest,
// and a "~" before it one that is known only by its certificate. DATED, MADE and CAME count from TIME, and only a client that has reported itself has them.
// Only a word that has been set aside, or a program's in a further item or a deletion, has ID.
// One that has been rescued from a revoked key's item ends in ";r=1".
// An item of an earlier release has only its time there. One that another program has written has what Stamp adds.
type Word struct {
	Owner, Name string
	At          time.Time // by its writer's clock
	Kind        Kind
	Holds       time.Duration // a track's life
	Waited      time.Duration // before it became an item
	Says        string        // the code of its content
	Revoked     bool          // it was first signed by a key that is revoked, which its present item does not show

	id      string
	version uint64
	home    string    // the code of the item that it was first written as, which a restored copy keeps
	said    string    // its Says, before it was removed
	client  string    // the code of the one who has sent it, if known
	mark    string    // not empty if it is what that client meant then, and no mere repeat of another's word
	dated   time.Time // by that client, since At may have been moved past the words that it replaces
	made    time.Time // by its device's clock
	came    time.Time // to its device, likewise
	born    time.Time // when it came there by its age, on the clock of the device that judges it
	seen    []string  // the ids of the words that it replaces
	traces  string    // in an item of an earlier release
	aware   bool      // it has such a list
	whole   bool      // its type says all of this
	keepsID bool      // from the item that it was in before
	isRead  bool      // its body is at hand
	isTimed bool      // its age was measured, and rests on no wall clock
	fate    fate
}

type fate int

const (
	stored fate = iota
	removed
	withdrawn
)

func code(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return base64.RawURLEncoding.EncodeToString(sum[:])[:codeBytes]
}

// WordOf returns an event as a word that replaces none. The client is its writer's uid, or "".
func WordOf(e Event, owner, client string) Word {
	w := Word{Owner: owner, Name: Prefix + schema.EventName(e.Subject(), e.Addressees()), aware: true, whole: true}
	if client != "" {
		w.client = code(client)
	}
	w.describe(e)
	return w.Named(w.Name)
}

// FromHolderOf returns a new word as that of a client of which only the name in its certificate is known.
func (w Word) FromHolderOf(certificate string) Word {
	w.client = holderMark + code(certificate)
	return w
}

// IsOfReported reports whether its client had reported itself.
func (w Word) IsOfReported() bool { return w.client != "" && !strings.HasPrefix(w.client, holderMark) }

// CameTheWayOf reports whether nothing tells apart the clients of two words, which have not reported themselves.
// One without a certificate runs on its device.
func (w Word) CameTheWayOf(old Word) bool {
	return w.whole && old.whole && !w.IsOfReported() && old.client == w.client && (old.client != "" || old.Owner == w.Owner)
}

// Aged returns a listed word with the age of its item.
func (w Word) Aged(age time.Duration, isMeasured bool) Word {
	w.born, w.isTimed = time.Now().Add(-age-w.Waited), isMeasured
	return w
}

// Named returns a new word as that of another of its owner's items.
func (w Word) Named(name string) Word {
	w.Name, w.home = name, code(w.Owner, name)
	return w
}

// MadeAt returns a new word with the times that its device's clock showed as its client made it, and as it came.
func (w Word) MadeAt(made, came time.Time) Word {
	w.dated, w.made, w.came = w.At, time.UnixMilli(made.UnixMilli()), time.UnixMilli(came.UnixMilli())
	w.born, w.isTimed = came, true
	return w
}

// FollowsOwn reports whether its client has made it after the other, at whichever devices.
// All clocks may be wrong alike, so the ages have to show that too.
func (w Word) FollowsOwn(old Word) bool {
	apart := w.born.Sub(old.born)
	if w.mark == earlierLatestMark && old.mark != latestMark {
		return w.FollowsByClocks(old) && apart > -closeAges
	}
	return w.FollowsByClocks(old) && w.isTimed && old.isTimed && apart > closeAges
}

// FollowsByClocks reports whether both are of one client, and all their times give that order. A clock may have been put back, and a word held up.
func (w Word) FollowsByClocks(old Word) bool {
	return w.client == old.client && !old.made.IsZero() && !w.dated.Before(old.dated) && !w.made.Before(old.made) && !w.came.Before(old.came)
}

// RestsOnAges reports whether the ages decide if it replaces the other.
func (w Word) RestsOnAges(old Word) bool {
	follows := func(w Word) bool { return w.IsLatest() && w.FollowsByClocks(old) }
	return w.Says != old.Says && !slices.Contains(w.seen, old.id) && (follows(w) || slices.ContainsFunc(w.traced(), follows))
}

// AsLatest returns a new word as its client's own, which follows that client's earlier ones at whichever device those were said.
func (w Word) AsLatest() Word {
	w.mark = latestMark
	return w
}

func (w Word) IsLatest() bool { return w.mark != "" }

// SharesClientWith holds too if neither client is known.
func (w Word) SharesClientWith(other Word) bool { return w.client == other.client }

// Content is the same for a word and its repeats.
func (w Word) Content() string { return cmp.Or(w.Says, w.id) }

// Key tells a word from its repeats, and from the same said anew. It is the same before and after the word is stored.
func (w Word) Key() string { return fmt.Sprint(w.Content(), w.At.UnixMilli(), w.Owner) }

func (w *Word) describe(e Event) {
	w.At, w.Says, w.Holds = e.Moment("time"), code(string(e.Bare())), 0
	switch {
	case e.IsDeletion() || e.IsCancellation():
		w.Kind = Ending
	case e.IsEmergency():
		w.Kind = Emergency
	case e.IsMessage():
		w.Kind = Message
	case e.IsTrack():
		w.Kind, w.Holds = Track, e.Moment("stale").Sub(w.At)
	default:
		w.Kind = Marker
	}
}

// Replacing returns the word as one that has seen those of all that its writer knew of.
// If the type has no room for them all, it leaves out those that most others have replaced.
func (w Word) Replacing(all []Word, knew func(Word) bool) Word {
	longest := w
	longest.seen, longest.Waited = nil, w.Holds
	w.seen = w.idsOf(all, knew, maxTypeBytes-len(longest.Type()))
	return w
}

func (w Word) idsOf(all []Word, knew func(Word) bool, roomBytes int) (ids []string) {
	all = slices.DeleteFunc(slices.Clone(all), func(old Word) bool { return old.Owner == w.Owner && old.Name == w.Name })
	replaced := map[string]int{}
	for _, old := range all {
		for _, id := range old.seen {
			replaced[id]++
		}
		if old.Says == w.Says { // it disputes nothing
			replaced[old.id] += len(all)
		}
	}
	slices.SortStableFunc(all, func(a, b Word) int { return replaced[a.id] - replaced[b.id] })
	for _, old := range all {
		if old.id != "" && old.fate == stored && len(ids) < roomBytes/codeBytes && knew(old) {
			ids = append(ids, old.id)
		}
	}
	return ids
}

func splitIDs(run string) (ids []string) {
	for id := range slices.Chunk([]byte(run), codeBytes) {
		ids = append(ids, string(id))
	}
	return ids
}

// Type is the content type of its item.
func (w Word) Type() string {
	text := fmt.Sprintf("%s;w=%c.%s.%s.%s.%s", schema.EventTypeAt(w.At), w.Kind, w.Says, w.home, w.client+w.mark, strings.Join(w.seen, ""))
	if !w.made.IsZero() && w.Kind != Track {
		offset := func(t time.Time) string { return strconv.FormatInt(t.UnixMilli()-w.At.UnixMilli(), 36) }
		text += ";o=" + offset(w.dated) + "." + offset(w.made) + "." + offset(w.came)
	}
	if w.traces != "" {
		text += ";p=" + w.traces
	}
	if w.keepsID {
		text += ";i=" + w.id
	}
	life := func(holds, waited time.Duration) string {
		return ";l=" + strconv.FormatInt(holds.Milliseconds(), 36) + "." + strconv.FormatInt(waited.Milliseconds(), 36)
	}
	if holds := max(w.Holds, 0); w.Kind == Track {
		text += life(holds, min(w.Waited, holds))
	} else if late := life(0, w.Waited); w.Waited > time.Second && len(text+late) <= maxTypeBytes {
		text += late
	} else if w.Waited > time.Second && w.mark == latestMark { // its item's age would make it look later than it is
		w.mark = ""
		return w.Type()
	}
	return text
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 36, 64)
	return n
}

// Listed returns what the catalog or the outbox says of an item. A queued write has the version 0.
func Listed(owner, name, contentType string, bytes int, version uint64) Word {
	// A version that is signed again or restored, even as another device's, keeps its id.
	w := Word{Owner: owner, Name: name, Kind: Marker, id: code(name, contentType, bytes), version: version, Revoked: strings.HasSuffix(contentType, revokedMark)}
	media, params, _ := mime.ParseMediaType(contentType)
	if media != schema.EventType || params["t"] == "" {
		w.id = code(w.id, owner, version)
		return w.withStamp(contentType)
	}
	w.At = time.UnixMilli(number(params["t"]))
	if parts := strings.Split(params["w"], "."); len(parts) == 5 && len(parts[0]) == 1 {
		w.Kind, w.Says, w.home, w.seen, w.aware, w.whole = Kind(parts[0][0]), parts[1], parts[2], splitIDs(parts[4]), true, true
		w.client = strings.TrimRight(parts[3], latestMark+earlierLatestMark)
		w.mark, w.traces = parts[3][len(w.client):], params["p"]
		w.id, w.keepsID = cmp.Or(params["i"], w.id), params["i"] != ""
		if offsets := strings.Split(params["o"], "."); len(offsets) == 3 {
			moment := func(i int) time.Time { return time.UnixMilli(w.At.UnixMilli() + number(offsets[i])) }
			w.dated, w.made, w.came = moment(0), moment(1), moment(2)
		}
		holds, waited, _ := strings.Cut(params["l"], ".")
		w.Holds, w.Waited = time.Duration(number(holds))*time.Millisecond, time.Duration(number(waited))*time.Millisecond
		return w
	}
	return w.withStamp(contentType)
}

// IsDescribed reports whether the type says all that the body does, unless somebody has put another body under it.
func (w Word) IsDescribed() bool { return w.whole }

// Describes reports whether its type was made for this event.
func (w Word) Describes(e Event) bool { return w.whole && w.With(e).id == w.id }

// GoesByTime reports whether it names nothing, and so replaces all words with an earlier time.
func (w Word) GoesByTime() bool { return !w.aware }

// MayReplace reports whether it has names or a time to do that by.
func (w Word) MayReplace() bool { return w.aware || !w.At.IsZero() }

// With returns a listed word as its body has it. "cairn put" keeps a type, and what it writes is a word that nobody has seen.
func (w Word) With(e Event) Word {
	listed := w
	w.isRead = true
	if w.describe(e); listed.whole && (w.Says != listed.Says || !w.At.Equal(listed.At)) {
		w.id, w.home, w.client, w.mark, w.Waited = code(w.id, w.Owner, w.version), "", "", "", 0
		w.dated, w.made = time.Time{}, time.Time{}
	}
	return w
}

// Is reports whether both are the same word of the same item. A queued one has no version yet.
func (w Word) Is(other Word) bool {
	return w.id == other.id && w.sharesItemWith(other) && w.Says == other.Says && (w.version == other.version || w.version == 0 || other.version == 0)
}

// Removed returns what is left of a word whose item is deleted. The deletion keeps its type, so what it has replaced stays replaced.
func (w Word) Removed() Word {
	w.Kind, w.Says, w.said, w.fate = Ending, "", w.Says, removed
	return w
}

// Withdrawn is Removed for a word that leaves no type behind, as when it was never saved. It replaces nothing.
func (w Word) Withdrawn() Word {
	w = w.Removed()
	w.fate = withdrawn
	return w
}

// IsRemoved reports whether it is such a rest.
func (w Word) IsRemoved() bool { return w.fate != stored }

// HasLapsed takes the age of its item. A track whose age is only a lower bound may be of any age.
func (w Word) HasLapsed(age time.Duration, atLeast bool) bool {
	return w.Kind == Track && (atLeast || age+w.Waited >= w.Holds)
}
