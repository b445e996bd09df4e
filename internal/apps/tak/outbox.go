package tak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
)

const (
	// A larger emergency goes as any other item, since the API would refuse it as an urgent one.
	maxUrgentBytes = 10_000
	// inMemory stands for the ID of a write that waits for its turn to go to the outbox.
	inMemory = ^uint64(0)
)

// write returns once the entry is on this device's disk, and in its picture. The outbox saves it as soon as there is a neighbour.
// It is for a repeat or a track that has waited, which gives way to what another program has written under its name since.
func (s *Server) write(ctx context.Context, e *entry) error {
	if err := s.writeThen(ctx, e, func() {}); !errors.Is(err, errOvertaken) {
		return err
	}
	return nil
}

// errOvertaken means that an item had a write of which the picture knew nothing. It is in the picture now, unless it is still under way.
var errOvertaken = errors.New("another program keeps writing its item")

// writeAnywhere calls try until that has found an item that no other program is writing. It is given the names to avoid.
func writeAnywhere(try func(taken []string) (name string, _ error)) (err error) {
	const tries = 4
	var taken []string
	for range tries {
		var name string
		if name, err = try(taken); !errors.Is(err, errOvertaken) {
			break
		}
		taken = append(taken, name)
	}
	return err
}

// writeThen calls stored ahead of the change to the picture.
func (s *Server) writeThen(ctx context.Context, e *entry, stored func()) error {
	body, word := e.Bytes(), e.word
	word.Waited = time.Since(e.made)
	options := client.WriteOptions{Type: word.Type(), Queue: true, Wait: client.NoWait, NoPlace: true, Urgent: e.IsEmergency() && len(body) <= maxUrgentBytes}
	switch place, _ := e.Point(); {
	case e.IsMessage():
	case place != client.Place{}:
		options.Place, options.NoPlace = &place, false
	default: // a route has no point of its own, so the device places it by its corners
		options.NoPlace = e.FindElement("detail/link[@point]") == nil && e.FindElement("detail/link[@line]") == nil
	}
	// A condition that lasted could get an emergency refused long after its sender has gone.
	options.Seen = &client.Seen{Versions: []uint64{s.versions[idOf(word)].known}, OnlyNow: true}
	if key, has := s.lastKey[word.Name]; has {
		options.Seen.Keys = []string{key}
	}
	var key string
	options.Sending = func(sentAs string) { key = sentAs }
	written, err := s.device.Put(ctx, word.Name, body, options)
	if errors.Is(err, client.ErrConditionFailed) {
		s.leaveTurn(word.Name)
		s.unsaved[word.Name] = 0
		s.report(ctx, s.loadOutbox(ctx))
		return errOvertaken
	} else if err != nil {
		return err
	}
	s.lastKey[word.Name] = key
	_, followsAnother := s.unsaved[word.Name]
	if s.unsaved[word.Name] = 0; written.Queued != nil {
		s.unsaved[word.Name] = written.Queued.ID
	}
	s.leaveTurn(word.Name)
	listed := *e
	listed.word = cot.Listed(s.self, word.Name, options.Type, len(body), 0).With(e.event).Aged(0, true)
	stored()
	s.shared.put(recordOf(&listed))
	if followsAnother {
		s.report(ctx, s.dropOvertaken(ctx, word.Name))
	}
	return nil
}

// dropOvertaken keeps an emergency that is sent every few seconds from filling the outbox.
// The first write stays, since it may be under way, and would otherwise never end.
func (s *Server) dropOvertaken(ctx context.Context, name string) error {
	queued, err := s.device.Outbox(ctx)
	queued = slices.DeleteFunc(queued, func(w client.QueuedWrite) bool { return w.Name != name || w.State != schema.StateWaiting })
	for i, w := range queued {
		if i > 0 && i < len(queued)-1 && !w.Delete && !w.MayBeSaved && !queued[i+1].Conditional && (strings.HasPrefix(w.Type, schema.EventType) || w.Type == logType) {
			err = errors.Join(err, s.device.Discard(ctx, w.ID))
		}
	}
	return err
}

// watchOutbox looks again and again, since nothing tells of a write that is queued, refused or removed, or of a better age.
func (s *Server) watchOutbox(ctx context.Context) {
	for <-s.loaded; nap.For(ctx, retryAfter); {
		s.report(ctx, s.followOutbox(ctx))
		s.report(ctx, s.followAges(ctx))
	}
}

// followOutbox shows each own item's last waiting write, and else what the catalog has.
func (s *Server) followOutbox(ctx context.Context) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	return s.loadOutbox(ctx)
}

func (s *Server) loadOutbox(ctx context.Context) (failed error) {
	queued, err := s.device.Outbox(ctx)
	if err != nil {
		return err
	}
	last := map[string]client.QueuedWrite{}
	var refusals []event
	for _, w := range queued {
		isEvent := strings.HasPrefix(w.Name, cot.Prefix)
		if w.State == schema.StateWaiting && isEvent {
			last[w.Name] = w
		} else if w.State == schema.StateRefused && (isEvent || strings.HasPrefix(w.Name, packagePrefix) || w.Type == logType) {
			refusals = append(refusals, notice(refusalMark+w.IdempotencyKey, fmt.Sprintf("%.120q was not shared, and has to be sent again: %.300s", w.Name, w.Detail)))
		}
	}
	s.keepTelling(refusalMark, refusals)
	for name, w := range last {
		if s.yieldTo(name, millis(w.AgeMs), w.Delete, w.Type); s.unsaved[name] != w.ID && s.unsaved[name] != inMemory {
			failed = errors.Join(failed, s.loadQueued(ctx, w))
		}
	}
	for name, id := range s.unsaved {
		if _, waits := last[name]; !waits && id != inMemory {
			failed = errors.Join(failed, s.loadSaved(ctx, name))
		}
	}
	return failed
}

func (s *Server) loadQueued(ctx context.Context, w client.QueuedWrite) error {
	id := itemID{s.self, w.Name}
	if w.Delete {
		if s.shared.item(id).entry == nil { // as after a start
			if err := s.loadSaved(ctx, w.Name); err != nil {
				return err
			}
		}
		s.unsaved[w.Name], s.lastKey[w.Name] = w.ID, w.IdempotencyKey
		s.takeAway(id, client.Item{Type: w.Type, AgeMs: w.AgeMs, AgeAtLeast: w.AgeAtLeast, AgeGuessed: w.AgeGuessed})
		return nil
	}
	body, err := s.device.QueuedBody(ctx, w.ID)
	if err == nil {
		s.unsaved[w.Name], s.lastKey[w.Name] = w.ID, w.IdempotencyKey
		s.shared.put(s.withBody(ctx, s.shared.item(id), client.Version{Owner: s.self, Name: w.Name, Type: w.Type, Body: body, Age: millis(w.AgeMs), AgeAtLeast: w.AgeAtLeast, AgeGuessed: w.AgeGuessed}, true))
	}
	return err
}

// loadSaved is for an item whose writes have left the outbox, whether saved or not.
func (s *Server) loadSaved(ctx context.Context, name string) error {
	id := itemID{s.self, name}
	listed, err := s.device.Entry(ctx, s.self, name)
	if err != nil {
		return err
	}
	delete(s.unsaved, name)
	delete(s.lastKey, name)
	delete(s.versions, id)
	if listed.Version == 0 || listed.Name != name {
		s.takeAway(id, client.Item{})
		return nil
	}
	if err = s.load(ctx, listed); err != nil {
		s.unsaved[name] = 0 // so it is tried again
	}
	return err
}
