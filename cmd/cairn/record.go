package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
)

// recordOptions are for the commands that make up a body, and leave the rest to put.
type recordOptions struct {
	putOptions
	fields client.RecordFields
	people int
}

func init() {
	var o recordOptions
	command := addClientCommand(&cobra.Command{
		Use:   "record {victim | hazard | worksite} ID",
		Short: "Save a new victim, hazard or worksite",
		Long: `Saves this device's item records/KIND/ID, which must be new. "cairn mark" moves it on,
and "cairn get" and "cairn put" correct its JSON.`,
		Example: "  cairn record victim 7 --sector B --people 2 --status found --note cellar --place here --queue",
		Args:    cobra.ExactArgs(2),
	}, o.record)
	flags := command.Flags()
	o.add(flags)
	flags.StringVar(&o.place, "place", "", "where it is: `LAT,LON`, USNG or \"here\"")
	flags.BoolVar(&o.Urgent, "urgent", false, "send it to every device ahead of other items")
	flags.StringVar(&o.fields.Status, "status", "", "the `status` that it starts with (default: reported, active or open)")
	flags.StringVar(&o.fields.Sector, "sector", "", "its `sector`")
	flags.IntVar(&o.people, "people", 0, "how many people it is about")
	flags.StringVar(&o.fields.Triage, "triage", "", "the `category`: immediate, delayed, minor or dead, or for a worksite A to D")
	flags.StringVar(&o.fields.Note, "note", "", "any `text`")

	var m recordOptions
	flags = addClientCommand(&cobra.Command{
		Use:   "mark OWNER/records/KIND/ID STATUS",
		Short: "Move anybody's victim, hazard or worksite on to another status",
		Long: `Saves a follow-up whose label is the status. A step back is shown as a dispute,
and so is cancelling a victim who is more than reported,
unless --over names the status that it corrects. It corrects no status that you have not seen,
so read "cairn board" first.

  victim    reported, found, extricated, evacuated, cancelled
  hazard    active, contained, cleared
  worksite  open, working, complete`,
		Example: "  cairn mark ada/records/victim/7 evacuated --note 'to the school' --queue",
		Args:    cobra.ExactArgs(2),
	}, m.mark).Flags()
	m.add(flags)
	flags.StringVar(&m.fields.Note, "note", "", "any `text`")
	flags.StringVar(&m.fields.Status, "over", "", "the `status` that you have seen, and take back")
}

func (o *recordOptions) record(s *session, args []string) error {
	name := schema.RecordPrefix + args[0] + "/" + args[1]
	kind, id, isRecord := board.KindOf(name)
	if !isRecord || id != args[1] {
		return badInput(fmt.Errorf("a record needs an ID, and a kind: %s", strings.Join(kindNames(), ", ")))
	}
	if o.given("people") {
		o.fields.People = &o.people
	}
	if o.given("triage") && !slices.Contains(kind.Triages, o.fields.Triage) {
		return badInput(fmt.Errorf("a %s's triage is one of %q", kind.Name, kind.Triages))
	}
	body, _ := json.Marshal(o.fields) // strings and numbers always encode
	if _, err := board.Parse(kind, body); err != nil {
		return badInput(err)
	}
	o.Type, o.IfAbsent, s.in = "application/json", o.IfVersion == 0, bytes.NewReader(body)
	return o.run(s, []string{client.Me + "/" + schema.RecordPrefix + kind.Name + "/" + id})
}

func (o *recordOptions) mark(s *session, args []string) error {
	owner, name, _ := strings.Cut(args[0], "/")
	kind, _, isRecord := board.KindOf(name)
	if !isRecord {
		return badInput(fmt.Errorf("%s is not OWNER/records/KIND/ID; \"cairn board\" lists the records", args[0]))
	}
	if err := board.CheckStatus(kind, args[1]); err != nil {
		return badInput(err)
	}
	if err := board.CheckStatus(kind, o.fields.Status); err != nil && o.given("over") {
		return badInput(err)
	}
	asked := time.Now()
	// A look is not a read, after which the follow-up would be about a version that its writer has not seen.
	record, err := s.unseen.Record(s.ctx, owner, name, client.NoWait)
	var gone error
	if errors.Is(err, client.ErrNotFound) && o.isRepeat() { // its first try may have taken a deleted record off the board
		gone, record = s.failedOn(owner, name, err), client.Record{Owner: owner, Name: name}
	} else if err != nil {
		return s.failedOn(owner, name, err)
	}
	self, err := s.Status(s.ctx)
	if err != nil {
		return err
	}
	if record.Owner == client.Me {
		record.Owner = self.Device
	}
	about, read, err := s.lastSeen(record.Owner, record.Name, io.Discard)
	if err != nil && !errors.Is(err, client.ErrConditionFailed) { // put judges that, with the outbox and any first try
		return err
	}
	isOfEarlier := read && about <= record.After && (record.Queued == nil || !s.hasSeenQueued(*record.Queued))
	if isOfEarlier {
		fmt.Fprintf(s.log, "A new record has taken this ID. This mark is for the deleted one, which you have read. To mark the new one, read \"cairn board\" first.\n")
		record = board.Before(record)
	}
	reply := board.Reply{Kind: kind, Thread: record.FollowUps(), Device: self.Device, Status: args[1], Over: o.fields.Status}
	if isOfEarlier || record.Item != nil && record.Item.Deleted {
		reply.OfDeleted = about
	}
	if reply.OfNewer = record.Item != nil && !isOfEarlier && about > record.Item.Version; reply.OfNewer {
		record.Place = nil
	}
	if !isOfEarlier {
		reply.Own = client.Claim{By: record.Owner, Status: board.Own(record)}
	}
	floorOf := userFloors{}.ofMany(self.IncidentID)
	reply.Read = func(it client.Item) uint64 {
		floor, id := floorOf(it.Owner, it.Name), client.ItemID{Incident: self.IncidentID, Owner: it.Owner, Name: it.Name}
		if floor < it.Version && (wasShownQueued(id, it, asked) || s.wasQueuedStatus(id, it, floor)) {
			return it.Version
		} else if floor != 0 && isUndelivered(id, floor) {
			return floor - 1
		}
		return floor
	}
	if record.Fields != nil && (read || record.Queued != nil && s.hasSeenQueued(*record.Queued)) {
		reply.ReadOwn = record.Fields.Status
	}
	for _, f := range reply.Thread {
		if f.Queued != nil && !s.hasSeenQueued(*f.Queued) {
			reply.UnreadQueued = append(reply.UnreadQueued, f.Queued.ID)
		}
	}
	parameters, unread := reply.Parameters()
	for _, claim := range unread {
		said := "has marked it " + claim.Status
		if claim.Status == schema.StatusUnknown {
			said = "may have given it a status in its record"
		}
		fmt.Fprintf(s.log, "%s %s, which you have not read. That stands beside your mark, until you read \"cairn board\" and mark it again.\n", claim.By, said)
	}
	// So that it can still be found if its record is deleted. A repeat may be about an earlier record of this ID.
	if record.Place != nil && (!o.isRepeat() || record.After == 0) {
		o.place = record.Place.String()
	}
	o.Type, s.in = "text/plain; charset=utf-8"+parameters, strings.NewReader(o.fields.Note)
	under := client.ItemID{Incident: self.IncidentID, Owner: self.Device, Name: fmt.Sprintf("%s/@%s/", record.Name, record.Owner)}
	reply.Wrote = func(label string) bool {
		id := under
		id.Name += label
		return !slices.ContainsFunc(reply.Thread, func(f client.FollowUp) bool {
			return f.Label == label && (f.Queued != nil || f.Item.Owner == self.Device) && board.HasNote(f) && !s.isUsersOwn(id, f) && !o.repeatsNote(s, id, f)
		})
	}
	o.asked = "mark over " + reply.Over
	o.startsAfresh = true // another user may be taking the same label just now
	label := o.firstLabel(reply, under)
	if label == "" && gone != nil {
		return gone
	}
	return o.run(s, []string{client.Me + "/" + under.Name + cmp.Or(label, reply.Label())})
}

// repeatsNote reports whether a saved follow-up may be the first try of this repeat, by another user.
func (o *recordOptions) repeatsNote(s *session, id client.ItemID, f client.FollowUp) bool {
	if !o.isRepeat() || f.Item == nil {
		return false
	}
	saved, known := s.savedContent(id, f.Item.Version)
	return known && string(saved.body) == o.fields.Note
}

// firstLabel gives a repeat the label of its first try, whatever has become of the record since. It is empty for any other mark.
func (o *recordOptions) firstLabel(reply board.Reply, under client.ItemID) string {
	for n := range len(reply.Thread) + maxOwnKeys { // the thread lacks it if it was never taken, or its record has gone
		id, label := under, reply.NthLabel(n+1)
		if id.Name += label; o.isRepeat() && slices.Contains(ownKeys{id}.list(), o.IdempotencyKey) {
			return label
		}
	}
	return ""
}
