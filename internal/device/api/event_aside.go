package api

import (
	"cmp"
	"io"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// setAside first stores the TAK word that a write goes over in a further item, if that word has to stay, or else what it replaces beyond a split.
// It returns the write's answer if that fails, and else no outcome.
func (s *Server) setAside(r request, write *core.WriteRequest, mayQueue bool) core.WriteResult {
	aside, isThere := s.wordToSetAside(r, write)
	if aside.Name == "" {
		return core.WriteResult{}
	}
	if write.Subject = aside.Name; isThere { // so a queued write waits for it, and falls with it
		return core.WriteResult{}
	}
	began, result := s.device.Time(), core.WriteResult{Outcome: writing.NotSaved, Reason: writing.CatchingUp}
	var err error
	switch {
	case aside.Body == nil && !aside.Delete:
	case mayQueue:
		entry, left, failure := s.outbox.Write(r.Context(), aside)
		if result, err = entry.Result, failure; err == nil && !left {
			return core.WriteResult{}
		}
	default:
		aside.Wait = write.Wait
		result, err = s.device.Write(r.Context(), aside)
	}
	switch {
	case err == nil && result.Outcome == writing.Saved:
		write.Wait = max(write.Wait-(s.device.Time()-began), 0)
		return core.WriteResult{}
	case err != nil && mayQueue:
		result = core.WriteResult{Outcome: writing.DiskFull}
	case err != nil || result.Outcome == writing.Unconfirmed:
		result = core.WriteResult{Outcome: writing.NotSaved, Reason: writing.NoTime}
	}
	if !write.First { // an earlier try may have been signed
		result.Outcome = writing.Unconfirmed
	}
	return result
}

// wordToSetAside returns a write with no name if there is none, and with no body if the device has yet to get that back.
func (s *Server) wordToSetAside(r request, write *core.WriteRequest) (aside core.WriteRequest, isThere bool) {
	self := s.device.Identity().Device
	e, isNew := newEventOf(r, write)
	if !isNew || s.isSureToFail(write) || cot.Listed(self, write.Name, item.MediaType(write.Type), 0, 0).Describes(e) { // the TAK server has chosen its item
		return aside, false
	}
	words := s.wordsAbout(e, write.Name)
	own := slices.IndexFunc(words, func(w cot.Word) bool { return w.Owner == self && w.Name == write.Name })
	if own < 0 {
		return aside, false
	}
	place, body, last, err := s.lastEvent(write)
	if err == nil {
		words[own] = words[own].With(last)
	} else if len(body) > 0 {
		return aside, false
	}
	if words[own].Outlasts(cot.WordOf(e, self, ""), words) {
		if aside.Name, aside.Type, isThere = words[own].Aside(words); words[own].Kind == cot.Emergency && len(body) <= item.MaxUrgentBytes {
			aside.Type = item.MarkUrgent(aside.Type)
		}
		if aside.Place, aside.IfAbsent = place, true; err == nil {
			aside.Body = body
		}
	} else {
		aside.Name, aside.Type = words[own].RestAside(words)
		aside.Delete, aside.EvenIfUnknown, aside.IfAbsent, isThere = true, true, true, aside.Type == ""
	}
	s.makeKey(&aside)
	aside.Waited, aside.Trust = s.ageOfLast(write.Name)
	return aside, isThere
}

func (s *Server) makeKey(write *core.WriteRequest) {
	write.IdempotencyKey, write.First, write.Keyless = schema.NodeKeys.NewOver(s.device.Wall(), uint64(s.device.Tip(write.Name))), true, true
}

// lastEvent returns what a write goes over.
func (s *Server) lastEvent(write *core.WriteRequest) (_ item.Place, body []byte, _ cot.Event, _ error) {
	earlier, stored := s.earlier(write)
	body, _ = io.ReadAll(io.LimitReader(stored, cot.MaxStoredBytes)) // a cut one is no event
	e, err := cot.Parse(body)
	return earlier.Place, body, e, err
}

// isSureToFail reports whether a write's condition names only versions that its item has left behind.
func (s *Server) isSureToFail(write *core.WriteRequest) bool {
	listed := s.device.Entry(s.device.Identity().Device, write.Name)
	areBehind := func(versions []item.Version, keys ...string) bool {
		for _, key := range keys {
			versions = append(slices.Clone(versions), cmp.Or(s.device.Waiting(key).Saved, item.MaxVersion))
		}
		first := cmp.Or(item.SameAsOf(listed.Type).Version, listed.Version)
		return !slices.ContainsFunc(versions, func(v item.Version) bool { return v >= first })
	}
	return write.IfAbsent || write.IfMatch != 0 && areBehind(append([]item.Version{write.IfMatch}, write.OrMatch...)) ||
		write.After != "" && areBehind(nil, write.After) || write.Seen != nil && areBehind(write.Seen.Versions, write.Seen.Keys...)
}

// ageOfLast is that of an own item's last write in the outbox, or else of its saved version.
func (s *Server) ageOfLast(name string) (time.Duration, history.Trust) {
	for _, queued := range slices.Backward(s.outbox.List()) {
		if queued.Write.Name == name && !queued.Refused() {
			return queued.Waited(s.device)
		}
	}
	l := s.device.Entry(s.device.Identity().Device, name)
	return l.Age, trustOfAge(l)
}

func trustOfAge(l core.Listed) history.Trust {
	switch {
	case l.AgeAtLeast:
		return history.SetBack
	case l.AgeGuessed:
		return history.WallClock
	}
	return history.Measured
}
