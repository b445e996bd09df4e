package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/outbox"
	"example.com/cairn/internal/writing"
)

// queue answers a write that may wait in the outbox.
func (s *Server) queue(w http.ResponseWriter, r request, write core.WriteRequest) error {
	entry, left, err := s.outbox.WriteAbout(r.Context(), write, s.unnamedSubject(write), s.device)
	switch {
	case errors.Is(err, outbox.ErrUnsure):
		return s.answerUnsure(w, write)
	case err != nil:
		return diskFull(err)
	case left:
		return s.answerEntry(w, write, entry)
	}
	w.Header().Set("Location", fmt.Sprintf("/v1/outbox/%d", entry.ID))
	return writeJSON(w, http.StatusAccepted, s.queuedJSON(entry))
}

// unnamedSubject returns the own item that a write is a follow-up to, unless it says which version it is about, or is an old one from an export.
func (s *Server) unnamedSubject(write core.WriteRequest) string {
	owner, name, follows := item.Followed(write.Name)
	named := item.WithoutAbout(write.Type) != write.Type || item.SameAsOf(write.Type).Restored
	if !follows || write.Delete || named || item.Look(owner) != item.Look(s.device.Identity().Device) {
		return ""
	}
	name, _ = s.outbox.Spelling(name)
	return name
}

func (s *Server) answerUnsure(w http.ResponseWriter, write core.WriteRequest) error {
	return s.answerWrite(w, write, core.WriteResult{Outcome: writing.Unconfirmed, Reason: writing.InProgress})
}

// answerEntry answers a write that is no longer in the outbox.
func (s *Server) answerEntry(w http.ResponseWriter, write core.WriteRequest, entry outbox.Entry) error {
	if entry.Done() && entry.Result.Outcome != writing.Saved {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return s.answerWrite(w, write, entry.Result)
}

func (s *Server) queuedJSON(entry outbox.Entry) schema.QueuedWrite {
	write := entry.Write
	waited, trust := entry.Waited(s.device)
	queued := schema.QueuedWrite{
		ID: entry.ID, Owner: s.device.Identity().Device, Name: write.Name, Bytes: entry.Bytes, Type: item.MediaType(write.Type), Urgent: item.IsUrgent(write.Type),
		Place: placeJSON(write.Place), Extent: extentJSON(write.Place), SameAs: sameAsJSON(write.Type), Delete: write.Delete, IdempotencyKey: write.IdempotencyKey,
		AgeMs: waited.Milliseconds(), AgeAtLeast: trust == history.SetBack, AgeGuessed: trust == history.WallClock,
		MayBeSaved: entry.MayBeSaved(s.device), DroppedMayBeSaved: entry.UndoesSent, FollowsQueued: entry.FollowsQueued(),
		Conditional: entry.MayBeRefused(), State: schema.StateWaiting, Detail: "On this device only, until a neighbour takes the second copy.",
	}
	if queued.MayBeSaved {
		queued.Detail = "It may have reached another device, but none has confirmed it. This device keeps trying."
	}
	if entry.Result.Outcome != 0 && !entry.Done() {
		last := writeFailure(entry.Result).body
		queued.Reason = cmp.Or(last.Reason, strings.ReplaceAll(last.Error, " ", "-"))
		if writing.Delayed(last.Reason) && entry.Result.Outcome == writing.Unconfirmed {
			queued.Reason = writing.InProgress // the outbox repeats it
		}
		if entry.Refused() {
			queued.State, queued.Detail = schema.StateRefused, "On this device only, and no longer tried. "+last.Detail
			if queued.MayBeSaved {
				queued.Detail = "No longer tried. " + last.Detail
			}
		}
	}
	if entry.Damaged {
		queued.State, queued.Reason, queued.Detail = schema.StateRefused, "damaged", "Its file on this device is damaged."
	}
	return queued
}

func (s *Server) listQueued(w http.ResponseWriter, _ request) error {
	return writeJSON(w, http.StatusOK, schema.Outbox{Writes: each(s.outbox.List(), s.threads().queuedJSON)})
}

// queuedID returns 0, which no write has, for anything but a number.
func (r request) queuedID() uint64 {
	id, _ := strconv.ParseUint(r.rest, 10, 64)
	return id
}

func notQueued() error {
	return notFound("The outbox has no such write; it may have been saved by now.")
}

func (s *Server) readQueued(w http.ResponseWriter, r request) error {
	write, err := s.outbox.Read(r.queuedID())
	if errors.Is(err, outbox.ErrNotQueued) {
		return notQueued()
	} else if errors.Is(err, outbox.ErrStalled) {
		return busy(w, "The disk has stalled, so the queued write cannot be read now.")
	}
	if err == nil {
		writeBody(w, write.Type, write.Body)
	}
	return err
}

// removeQueued says what it dropped only on request (RFC 7240), since programs expect 204.
func (s *Server) removeQueued(w http.ResponseWriter, r request) error {
	entry, err := s.outbox.Discard(r.queuedID())
	switch {
	case errors.Is(err, outbox.ErrNotQueued):
		return notQueued()
	case errors.Is(err, outbox.ErrStalled):
		return refuse(http.StatusGatewayTimeout, schema.Unconfirmed, "The disk has stalled. The write may yet be removed, or be saved: look at the outbox again.")
	case err != nil:
		return diskFull(err)
	case !strings.Contains(strings.Join(r.Header.Values("Prefer"), ","), schema.PreferBody):
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	dropped := s.queuedJSON(entry)
	if dropped.State, dropped.Detail = schema.StateDiscarded, "It never left this device."; dropped.MayBeSaved {
		dropped.Detail = "It may have left this device, so others may read it even so."
	}
	return writeJSON(w, http.StatusOK, dropped)
}
