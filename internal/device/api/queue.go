package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// queue answers a write that may wait in the outbox.
func (s *Server) queue(w http.ResponseWriter, r request, write core.WriteRequest) error {
	// By the time a neighbour came, its writer would have moved on, and the victim would be on no board.
	_, _, write.RefuseTaken = board.KindOf(write.Name)
	entry, left, err := s.outbox.Write(r.Context(), write)
	switch {
	case errors.Is(err, outbox.ErrUnsure):
		return s.answerWrite(w, r, write, core.WriteResult{Outcome: writing.Unconfirmed, Reason: writing.InProgress})
	case err != nil:
		return diskFull(err)
	case left:
		return s.answerWrite(w, r, write, entry.Result)
	}
	if err := checkLabels(w, r, write, writing.LabelsOf(entry.Write.Type, entry.Write.Place), "is in the outbox"); err != nil {
		return err
	}
	if write.Delete {
		s.outbox.CatchUp(s.device)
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

func (s *Server) queuedJSON(entry outbox.Entry) schema.QueuedWrite {
	return s.standingJSON(entry, s.device.Waiting(entry.Write.IdempotencyKey))
}

func (s *Server) standingJSON(entry outbox.Entry, stands writing.Waiting) schema.QueuedWrite {
	write := entry.Write
	waited, trust := entry.Waited(s.device)
	queued := schema.QueuedWrite{
		ID: entry.ID, Owner: s.device.Identity().Device, Name: write.Name, Bytes: entry.Bytes, Type: item.MediaType(write.Type), Urgent: item.IsUrgent(write.Type),
		Place: placeJSON(write.Place), Extent: extentJSON(write.Place), SameAs: sameAsJSON(write.Type), Delete: write.Delete, IdempotencyKey: write.IdempotencyKey,
		AgeMs: waited.Milliseconds(), AgeAtLeast: trust == history.SetBack, AgeGuessed: trust == history.WallClock || stands.Timing.OnWallClock,
		MayBeSaved: stands.MayBeSaved, DroppedMayBeSaved: stands.UndoesSent, FollowsQueued: stands.FollowsQueued,
		Conditional: stands.MayBeRefused, OverSeen: write.Seen != nil, State: schema.StateWaiting, Detail: "On this device only, until a neighbour takes the second copy.",
	}
	switch {
	case entry.Damaged:
		queued.State, queued.Reason, queued.MayBeSaved, queued.Detail = schema.StateRefused, "damaged", true, "Its file on this device is damaged."
	case entry.Refused():
		queued.State, queued.Reason, queued.Detail = schema.StateRefused, reasonOf(entry.Result), "On this device only, and no longer tried. "
		if queued.MayBeSaved = entry.Result.Outcome == writing.Unconfirmed; queued.MayBeSaved {
			queued.Detail = "No longer tried. "
		}
		queued.Detail += writeFailure(entry.Result).body.Detail
	default:
		if queued.Reason = reasonOf(stands.Last); queued.MayBeSaved {
			queued.Detail = "It may have reached another device, but none has confirmed it. This device keeps trying."
		}
	}
	return queued
}

// reasonOf says in a word what has held up or ended a queued write, if anything has.
func reasonOf(result core.WriteResult) string {
	if result.Outcome == 0 {
		return ""
	}
	if result.Outcome == writing.Unconfirmed && writing.Delayed(result.Reason) {
		return writing.InProgress
	}
	failure := writeFailure(result).body
	return cmp.Or(failure.Reason, strings.ReplaceAll(failure.Error, " ", "-"))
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
		sendBody(w, r, http.StatusOK, write.Type, s.bodyOfWrite(write))
	}
	return err
}

// removeQueued says what it dropped only on request (RFC 7240), since programs expect 204.
func (s *Server) removeQueued(w http.ResponseWriter, r request) error {
	entry, stood, err := s.outbox.Discard(r.queuedID())
	switch {
	case errors.Is(err, outbox.ErrNotQueued):
		return notQueued()
	case errors.Is(err, outbox.ErrStalled):
		return refuse(http.StatusGatewayTimeout, schema.Unconfirmed, "The disk has stalled. The write may yet be removed, or be saved: look at the outbox again.")
	case err != nil:
		return diskFull(err)
	}
	s.discardFurtherOfDeletion(entry)
	s.outbox.CatchUp(s.device)
	if !strings.Contains(strings.Join(r.Header.Values("Prefer"), ","), schema.PreferBody) {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	dropped := s.standingJSON(entry, stood)
	if dropped.State, dropped.Detail = schema.StateDiscarded, "It never left this device."; dropped.MayBeSaved {
		dropped.Detail = "It may have left this device, so others may read it even so."
	}
	return writeJSON(w, http.StatusOK, dropped)
}
