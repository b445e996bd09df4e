package board

import (
	"strings"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

func parameters(r Reply) string {
	text, _ := r.Parameters()
	return text
}

func readAll(it schema.Item) uint64 { return it.Version }

// readUpTo is for somebody who has read their device's words, and the first n of all.
func (k *talk) readUpTo(n int, device string) func(schema.Item) uint64 {
	return func(it schema.Item) uint64 {
		if it.Owner == device || n > 0 && it.Version <= k.said[n-1].version {
			return it.Version
		}
		return 0
	}
}

func TestAReplyClosesNothingOverAWordThatWasNotRead(t *testing.T) {
	for _, c := range []struct {
		story                string
		read                 int
		readOwn, reply, want string
	}{
		{"bo extricated, bo found>extricated", 1, "", "evacuated", "found evacuated"},
		{"bo extricated, bo found>extricated", 0, "", "evacuated", "found evacuated"},
		{"bo extricated, bo found>extricated", 2, "", "evacuated", "evacuated"},
		{"bo found, bo extricated", 0, "", "evacuated", "evacuated"},
		{"bo found, bo extricated", 1, "", "cancelled>found", "extricated cancelled"},
		{"bo found, bo extricated", 1, "", "cancelled>evacuated", "extricated cancelled"},
		{"bo found, bo extricated", 0, "", "cancelled>extricated", "cancelled"},
		{"bo found, bo found", 0, "", "cancelled>found", "found cancelled"},
		{"bo found", 0, "found", "cancelled>found", "found cancelled"},
	} {
		k := newTalk("ada", "bo")
		for step := range strings.SplitSeq(c.story, ", ") {
			device, text, _ := strings.Cut(step, " ")
			k.say(device, text, false)
		}
		k.meet("ada", "bo")
		k.age = func(_ *spoken, it *schema.Item) { it.AgeAtLeast, it.AgeMs = true, 0 } // so that only the names tell
		status, over, _ := strings.Cut(c.reply, ">")
		named, unread := Reply{Kind: victim, Thread: k.thread("ada"), Device: "ada", Status: status, Over: over, Read: k.readUpTo(c.read, "ada"), ReadOwn: c.readOwn}.Parameters()
		k.say("ada", c.reply, false).contentType = "text/plain" + named
		if got := k.shown("ada"); got != c.want || (len(unread) > 0) != strings.Contains(c.want, " ") {
			t.Errorf("%+v: %q, and unread are %+v", c, got, unread)
		}
	}
}
