package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

var notSavedDetails = map[string]string{
	writing.Alone:       "No other device is in reach to hold the second copy.",
	writing.NoRoom:      "No device in reach has room on a disk for the second copy, beyond what is kept for repairs. Deleting items or discarding displaced versions frees some.",
	writing.CatchingUp:  "The wait ended before this device had caught up with its neighbours; try again, or wait longer.",
	writing.NoTime:      "The wait ended before a neighbour could take the second copy; wait longer, or send queue=ok.",
	writing.ChannelBusy: "The radio cannot carry it within the wait; try again, wait longer, or send queue=ok.",
	writing.Twin:        "Another running device has this one's name; switch one of them off.",
}

// write holds a refusal back until the disk has the write's place in the order.
func (s *Server) write(w http.ResponseWriter, r request) error {
	head, err := s.parseHead(w, r)
	if err != nil {
		return err
	}
	s.note(r, head)
	tried, err := s.writeRest(w, r, head)
	if err != nil {
		s.awaitNote(r, head, tried)
	}
	return err
}

// writeRest also returns for how long the device has tried the write, and so at least had its ticket.
func (s *Server) writeRest(w http.ResponseWriter, r request, write core.WriteRequest) (tried time.Duration, err error) {
	if !write.Delete {
		if err := parseContent(r, &write); err != nil {
			return 0, err
		}
		release, err := s.takeBody(w, r, &write)
		if err != nil {
			return 0, err
		} else if release != nil {
			defer release()
		}
	}
	if err := s.parseRest(r, &write); err != nil {
		return 0, err
	}
	began := s.device.Time()
	err = s.carryOut(w, r, write)
	return s.device.Time() - began, err
}

// note gives a write its place from when its head arrives, whatever becomes of the rest, since some clients resend a first
// try as it is. A key that the device has made needs none: its client learns it only from the answer, and it names its base.
func (s *Server) note(r request, head core.WriteRequest) {
	if r.hasKey() && !restores(r.Header) {
		s.device.Note(head)
	}
}

func (s *Server) awaitNote(r request, write core.WriteRequest, tried time.Duration) {
	if within := write.AwaitsNote(s.device.Time()-write.Arrived, tried); within > 0 && r.hasKey() {
		s.device.Sync(within)
	}
}

func (s *Server) noteWithoutSlot(w http.ResponseWriter, r request) {
	if head, err := s.parseHead(w, r); err == nil {
		s.note(r, head)
		s.awaitNote(r, head, 0)
	}
}

func (s *Server) carryOut(w http.ResponseWriter, r request, write core.WriteRequest) error {
	mayQueue, err := r.option("queue", "ok")
	if err != nil {
		return err
	}
	w.Header().Set(schema.HeaderIdempotency, cmp.Or(r.Header.Get(schema.HeaderIdempotency), write.IdempotencyKey))
	if r.hasHungUp() {
		return s.answerWrite(w, r, write, core.WriteResult{Outcome: writing.Unconfirmed})
	}
	write.Subject = s.unnamedSubject(write)
	further := s.furtherOf(r, write)
	if failure := s.setAside(r, &write, mayQueue); failure.Outcome != 0 {
		return s.answerWrite(w, r, write, failure)
	}
	defer further(write.Subject)
	defer s.removalOfFurther(write)()
	if mayQueue {
		return s.queue(w, r, write)
	}
	result, err := s.device.Write(r.Context(), write)
	if err != nil {
		result.Outcome = writing.Unconfirmed
	}
	return s.answerWrite(w, r, write, result)
}

// parseHead takes what names a write, and dates it.
func (s *Server) parseHead(w http.ResponseWriter, r request) (write core.WriteRequest, err error) {
	s.date(r, &write)
	owner, name, err := s.itemOf(r)
	if err != nil {
		return write, err
	}
	self := s.device.Identity().Device
	if item.Look(owner) != item.Look(self) {
		return write, refuse(http.StatusForbidden, schema.NotTheOwner, "Only %s can change its items, and this device is %s.", owner, self)
	}
	if name == "." || name == ".." {
		return write, badRequest("An item's name cannot be one or two dots, which browsers drop from an address.")
	}
	write.Name, write.Delete = name, r.Method == http.MethodDelete
	if write.Wait, err = r.wait(); err != nil {
		return write, err
	}
	if err := parseConditions(r.Header, &write); err != nil {
		return write, err
	}
	if write.Seen, err = parseSeen(r); err != nil {
		return write, err
	}
	write.EvenIfUnknown = write.Delete && restores(r.Header)
	// A plain PUT never overwrites a look-alike, nor does a deletion from an export. Any other write is about the item that a read finds.
	if queued, waits := s.outbox.Spelling(name); (write.Delete || write.IsConditional()) && !write.EvenIfUnknown && !(waits && queued == name) {
		_, write.Name = s.storedName(w, self, name)
	}
	err = s.parseKey(r.Header, &write)
	return write, err
}

func (s *Server) parseRest(r request, write *core.WriteRequest) error {
	if write.EvenIfUnknown {
		if err := s.parseOrigin(r, write); err != nil {
			return err
		}
	}
	if write.Delete {
		s.keepEventType(write)
		s.keepRecordStarts(write)
		return s.checkRemoval(write)
	}
	s.stampEvent(r, write)
	if err := s.choosePlace(r.Header, write); err != nil {
		return err
	}
	if err := cmp.Or(parseUrgency(r.Header, write), s.parseOrigin(r, write)); err != nil {
		return err
	}
	if err := s.keepWordOfStatus(write); err != nil {
		return err
	}
	s.nameRecord(write)
	s.boundRecord(write)
	return nil
}

func parseContent(r request, write *core.WriteRequest) error {
	write.Type = item.WithoutRemark(item.WithByHand(item.WithBounds(r.Header.Get("Content-Type"), nil), item.ByHand{})) // an earlier release serves them as part of the type
	if err := item.CheckGivenType(write.Type); err != nil {
		return badRequest("Nothing changed: %v.", err)
	}
	if r.Header.Get("Content-Range") != "" || r.Header.Get("Content-Encoding") != "" {
		return badRequest("A write is a whole body, without Content-Range or Content-Encoding.")
	}
	return nil
}

func parseUrgency(header http.Header, write *core.WriteRequest) error {
	urgent, err := strconv.ParseBool(cmp.Or(header.Get(schema.HeaderUrgent), "false"))
	switch {
	case err != nil:
		return badRequest("%s must be true or false.", schema.HeaderUrgent)
	case !urgent:
		return nil
	case write.Bytes() > item.MaxUrgentBytes:
		return refuse(http.StatusRequestEntityTooLarge, schema.TooLarge,
			"An urgent item may have up to %d bytes; write a short urgent note that names the large item.", item.MaxUrgentBytes)
	}
	if write.Type = item.MarkUrgent(write.Type); len(write.Type) > item.RoomForType(write.Type) {
		return badRequest("An urgent item's content type may have up to %d bytes.", item.MaxGivenTypeBytes-len(item.MarkUrgent("")))
	}
	return nil
}

func (s *Server) answerWrite(w http.ResponseWriter, r request, write core.WriteRequest, result core.WriteResult) error {
	if result.Outcome == writing.Emptied {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	if result.Outcome != writing.Saved {
		failure := writeFailure(result)
		switch result.Outcome {
		case writing.NotSaved:
			failure.body.Detail = s.withCause(failure.body.Detail)
		case writing.Unconfirmed:
			s.tellIfMoving(w, write)
			failure.body.Detail, failure.body.IdempotencyKey = s.withCause(failure.body.Detail), w.Header().Get(schema.HeaderIdempotency)
		case writing.ConditionFailed:
			if _, _, isRecord := board.KindOf(write.Name); isRecord && write.IfAbsent {
				failure.body.Detail = "This device already has a record with this ID. Choose another ID."
			}
		case writing.Busy:
			w.Header().Set("Retry-After", "1")
		}
		return failure
	}
	if err := s.checkSavedLabels(w, r, write, result); err != nil {
		return err
	}
	owner, status := s.device.Identity().Device, http.StatusOK
	if result.Created && !write.Delete {
		status = http.StatusCreated
	}
	if describeVersion(w.Header(), owner, result.Version); result.Joining {
		w.Header().Set(schema.HeaderJoining, "true")
	}
	return writeJSON(w, status, schema.Saved{Owner: owner, Name: write.Name, Version: uint64(result.Version), Conflict: result.Conflict})
}

// writeFailure explains any outcome but Saved.
func writeFailure(result core.WriteResult) *refusal {
	failure := func(status int, kind, detail string) *refusal {
		return refuse(status, kind, "%s", detail).because(result.Reason)
	}
	switch result.Outcome {
	case writing.NotSaved:
		return failure(http.StatusServiceUnavailable, schema.NotSaved, cmp.Or(result.Cause, notSavedDetails[result.Reason]))
	case writing.NotFound:
		return failure(http.StatusNotFound, schema.NotFound, "This device has no item of that name to delete.")
	case writing.ConditionFailed:
		return failure(http.StatusPreconditionFailed, schema.ConditionFailed, "The item's version is not the one that the write expects; read it again.")
	case writing.KeyReused:
		return failure(http.StatusUnprocessableEntity, schema.KeyReused, "This Idempotency-Key was already used for another write.")
	case writing.DiskFull:
		return failure(http.StatusInsufficientStorage, schema.DiskFull, "This device's disk is full or failing.")
	case writing.Busy:
		return failure(http.StatusTooManyRequests, schema.Busy, "Too many writes are already under way; try again shortly.")
	case writing.NeedsDate:
		return failure(http.StatusPreconditionRequired, schema.DateRequired, "This device does not know this Idempotency-Key, so the write may be new or an old one's repeat. "+
			"Add "+schema.HeaderRepeatAfter+": 0 on a first try, and the milliseconds since then on a repeat. "+
			"A client that resends one request unchanged, as curl --retry does, should send "+schema.HeaderSentOver+" or If-Match instead, or If-None-Match: * for a new item.")
	case writing.NeedsBase:
		return failure(http.StatusPreconditionRequired, schema.BaseRequired, "The item exists, so a write with an Idempotency-Key must say what it replaces. "+
			"Send "+schema.HeaderSentOver+" with the tip of GET /v1/items?owner=me&name=NAME, or If-Match with a version. A write with no key overwrites.")
	case writing.Behind:
		return failure(http.StatusConflict, schema.Queued,
			"An earlier write of this item waits in the outbox, and would overwrite this one; send queue=ok to follow it, or remove it.")
	case writing.SubjectWaits:
		return failure(http.StatusConflict, schema.Queued,
			"A write of the item that this follows up waits in the outbox; send queue=ok to go after it, or name the saved version with about.")
	case writing.Dropped:
		return failure(http.StatusGatewayTimeout, schema.Unconfirmed,
			"This write, or its item, was deleted while it waited in the outbox, so a repeat does nothing.").because(writing.Superseded)
	}
	if result.Cause != "" {
		return failure(http.StatusGatewayTimeout, schema.Unconfirmed, result.Cause)
	}
	if result.Reason == writing.Superseded {
		return failure(http.StatusGatewayTimeout, schema.Unconfirmed, "This write may have been saved, but the item has changed since, so a repeat does nothing; read it again.")
	}
	return failure(http.StatusGatewayTimeout, schema.Unconfirmed, "This write may or may not be saved; repeat it with the same Idempotency-Key to settle it.")
}
