package tak

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

// Clients send tracks and some markers again and again by themselves. One feed would fill the air, so these take turns.
// A repeat changes nothing on its own device. It is stored all the same, since beyond a split somebody may have said otherwise.
const (
	pace             = 10 * time.Second // between two turns
	maxWaitingTracks = 256              // beyond it a new track is shown only on this device
	repeatsAtOnce    = 16               // more than a person sends by hand
	repeatsRoom      = 100              // of the outbox's writes; the rest is for what people make
	ageError         = 2 * time.Second
)

// line has at most one entry of each item.
type line []*entry

func (l *line) join(e *entry, most int) {
	if at := slices.IndexFunc(*l, func(old *entry) bool { return old.word.Name == e.word.Name }); at >= 0 {
		(*l)[at] = e
	} else if len(*l) < most {
		*l = append(*l, e)
	}
}

func (l *line) leave(name string) {
	*l = slices.DeleteFunc(*l, func(e *entry) bool { return e.word.Name == name })
}

func (s *Server) leaveTurn(name string) {
	s.tracks.leave(name)
	s.repeats.leave(name)
}

// yieldTo drops what waits in memory for an own item, if another program has written that since.
func (s *Server) yieldTo(name string, age time.Duration, deletes bool, contentType string) {
	if !deletes && cot.Listed(s.self, name, contentType, 0, 0).IsDescribed() { // so it may be this server's own last write
		age += ageError
	}
	if s.unsaved[name] == inMemory && age < time.Since(s.shared.item(itemID{s.self, name}).entry.made) {
		s.leaveTurn(name)
		s.unsaved[name] = 0
	}
}

func (s *Server) mayRepeatNow(repeated *entry) bool {
	switch isDue := time.Since(s.repeatedAt[repeated.word.Name]) >= pace; {
	case repeated.IsEmergency() && isDue:
	case repeated.IsEmergency() && s.urgentAhead < repeatsAtOnce:
		s.urgentAhead++
	case !repeated.IsEmergency() && isDue && s.repeatsAhead < repeatsAtOnce:
		s.repeatsAhead++
	default:
		return false
	}
	s.repeatedAt[repeated.word.Name] = time.Now()
	return true
}

// contestRepeats stores a waiting repeat at once if it changes what stands, since another device has spoken of its subject.
// A word that has surely come after it makes it needless, as such a deletion does a waiting track.
func (s *Server) contestRepeats(ctx context.Context, other client.Item) (failed error) {
	heard := s.shared.item(itemID{other.Owner, other.Name})
	for _, e := range slices.Concat(s.repeats, s.tracks) {
		if other.Owner == s.self || keyOf(e.subject) != heard.key() || e.word.Says == heard.word.Says || cot.IsReplaced(heard.word, []cot.Word{e.word}) {
			continue
		}
		isLater := !other.AgeAtLeast && !other.AgeGuessed && millis(other.AgeMs) < time.Since(e.made)
		if e.word.Kind == cot.Track && (!isLater || heard.word.Kind != cot.Ending || heard.word.IsRemoved() || len(schema.EventAudience(other.Name)) > 0) {
			continue
		}
		if !isLater {
			failed = errors.Join(failed, s.write(ctx, e))
			continue
		}
		s.leaveTurn(e.word.Name)
		s.unsaved[e.word.Name] = 0
		failed = errors.Join(failed, s.loadSaved(ctx, e.word.Name))
	}
	return failed
}

func (s *Server) sharePaced(ctx context.Context) {
	for nap.For(ctx, s.pace) {
		s.report(ctx, s.writeNextPaced(ctx))
		s.report(ctx, s.markDeparted(ctx))
	}
}

func (s *Server) writeNextPaced(ctx context.Context) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	s.urgentAhead = max(s.urgentAhead-1, 0)
	for _, e := range slices.Clone(s.repeats) {
		if e.IsEmergency() { // which waits behind no feed
			if err := s.write(ctx, e); err != nil {
				return err
			}
			s.repeatedAt[e.word.Name] = time.Now()
		}
	}
	if len(s.repeats) == 0 {
		s.repeatsAhead = max(s.repeatsAhead-1, 0)
	}
	if len(s.tracks)+len(s.repeats) == 0 {
		return nil
	}
	queued, err := s.device.Outbox(ctx)
	if err != nil {
		return err
	}
	// Positions must not pile up in the outbox, where they would go stale and take the room of what people make.
	// Only an event that waits shows that they would: a photo can wait for minutes, or for room, while small writes pass it.
	eventWaits := func(w client.QueuedWrite) bool {
		return w.State == schema.StateWaiting && strings.HasPrefix(w.Name, cot.Prefix)
	}
	if len(s.tracks) > 0 && !slices.ContainsFunc(queued, eventWaits) {
		err = s.writeFirst(ctx, &s.tracks)
	}
	if len(s.repeats) > 0 && len(queued) < repeatsRoom {
		err = errors.Join(err, s.writeFirst(ctx, &s.repeats))
	}
	return err
}

// writeFirst puts an entry that fails at the line's end.
func (s *Server) writeFirst(ctx context.Context, l *line) error {
	first := (*l)[0]
	*l = append((*l)[1:], first)
	return s.write(ctx, first)
}

// writeWaiting stores what a stop would lose, but for tracks that would hardly outlast it.
func (s *Server) writeWaiting(ctx context.Context) {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	var left []event
	for _, e := range slices.Concat(s.repeats, s.tracks) {
		if (e.word.Kind != cot.Track || e.word.Holds-time.Since(e.made) > positionHolds) && (ctx.Err() != nil || s.write(ctx, e) != nil) {
			left = append(left, e.event)
		}
	}
	s.leaveUnstored(left)
}
