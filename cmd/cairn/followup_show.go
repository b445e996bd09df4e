package main

import (
	"cmp"
	"fmt"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// followUpsOf lists those of an item that has been read. The body is worth having without them, so a failure is only told.
func (s *session) followUpsOf(got client.Version) []client.FollowUp {
	if got.FollowUps == 0 {
		return []client.FollowUp{}
	}
	status, statusErr := s.Status(s.ctx)
	listed, err := s.Entry(s.ctx, got.Owner, got.Name)
	if err := cmp.Or(statusErr, err); err != nil {
		fmt.Fprintf(s.log, "It has %s, which cannot be listed: %v\n", formatCount(got.FollowUps, "follow-up"), err)
		return nil
	}
	if listed.Version != got.Version {
		fmt.Fprintf(s.log, "Its follow-ups are given as they stand to version %d.\n", listed.Version)
	}
	return client.NotBelowFloors(listed.FollowUps.All(), userFloors{}.ofMany(status.IncidentID))
}

// tellFollowUps gives each a line.
func (s *session) tellFollowUps(followUps []client.FollowUp) {
	for _, f := range followUps {
		var source string
		if it := f.Item; it != nil {
			source = fmt.Sprintf("age %s: %s", formatItemAge(it.AgeMs, it.AgeAtLeast, it.AgeGuessed), describeItem(*it))
		} else if source = f.Queued.State + " in the outbox"; f.Queued.Delete {
			source = "its deletion is " + source
		}
		fmt.Fprintf(s.log, "%s, %s\n", describeFollowUp(f), source)
	}
}

func describeFollowUp(f client.FollowUp) string {
	return fmt.Sprintf(`follow-up "%s"%s`, f.Label, describeBearing(f.Bearing))
}

// describeBearing is empty for a follow-up to the item as it stands.
func describeBearing(b client.Bearing) string {
	perhaps := ""
	switch b.Subject {
	case schema.SubjectCurrent:
		return ""
	case schema.SubjectNewer:
		return ", about a NEWER version"
	case schema.SubjectUnknown:
		perhaps = "perhaps "
	}
	if b.Counts {
		return ", " + perhaps + "from BEFORE the last edit"
	}
	return ", perhaps about ANOTHER record of that name"
}

// describeThread gives what a list says of an item's follow-ups, or of the item as one.
func describeThread(thread schema.Thread) string {
	var notes []string
	for _, f := range thread.FollowUps.All() {
		if f.Latest && f.Queued != nil {
			notes = append(notes, describeFollowUp(f)+", in the outbox")
		} else if f.Latest {
			notes = append(notes, describeFollowUp(f))
		}
	}
	if others := len(thread.FollowUps.All()) - len(notes); others > 0 {
		notes = append(notes, formatCount(others, "other follow-up"))
	}
	if b := thread.Bearing; b != nil && b.Subject != schema.SubjectCurrent {
		notes = append(notes, "a follow-up"+describeBearing(*b))
	}
	if len(notes) == 0 {
		return ""
	}
	return "  (" + strings.Join(notes, "; ") + ")"
}
