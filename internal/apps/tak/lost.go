package tak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// What a device had said before it was reported lost stays, though its finder may have said it. So clients get it flagged, as other readers do.

const lostMark = "lost-"

var fromLost = caveat{" (Cairn: lost device)", "FROM A LOST DEVICE, so check it: "}

func (r record) isOfLost() bool { return r.isRevoked || r.word.Revoked }

// followRevocations goes through the revoked devices' items when the list has changed, since that changes no version, and no watch tells of it.
func (s *Server) followRevocations(ctx context.Context, revoked []schema.Revoked, done *[]schema.Revoked) (failed error) {
	if slices.Equal(revoked, *done) {
		return nil
	}
	hasSpoken := map[string]bool{}
	for i, prefix := range []string{chatPrefix, cot.Prefix} {
		hear := []hearer{s.chat.hear, s.hear}[i]
		_, err := s.list(ctx, prefix, func(ctx context.Context, listed client.Item) error {
			if !listed.Revoked {
				return nil
			}
			hasSpoken[listed.Owner] = true
			return hear(ctx, listed)
		})
		failed = errors.Join(failed, err)
	}
	var notices []event
	for _, lost := range revoked {
		if hasSpoken[lost.Device] {
			text := fmt.Sprintf("The device %q has been reported lost, and somebody else may have used it. Check the markers, deletions, chat and packages that have come from it.", lost.Device)
			notices = append(notices, notice(fmt.Sprint(lostMark, lost.Device, lost.Generation), text))
		}
	}
	if s.keepTelling(lostMark, notices); failed == nil {
		*done = revoked
	}
	return failed
}

// replacedByLost describes the words of sound devices that only lost ones have replaced.
func (v view) replacedByLost() string {
	if !slices.ContainsFunc(v.all, record.isOfLost) || slices.ContainsFunc(v.standing, func(r record) bool { return !r.isOfLost() }) {
		return ""
	}
	var words []string
	for _, r := range slices.DeleteFunc(slices.Clone(v.all), record.isOfLost).standing() {
		if r.isHere() && r.entry.isFor(v.names) && (r.word.Kind == cot.Marker || r.word.Kind == cot.Emergency) && r.word.Says != v.standing[0].word.Says {
			words = append(words, r.describe())
		}
	}
	return strings.Join(words, "; ")
}
