package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type message struct {
	kind    Kind
	payload string
}

// listen returns an outbox whose frames are sealed, opened and unpacked into frames.
func listen(t *rapid.T, frames *[][]message) *Outbox {
	c := NewCipher(key, 7, 0)
	return &Outbox{Emit: func(packed []byte, main Kind) {
		_, opened, ok := open(key, c.Seal(0, packed))
		var frame []message
		longest := 0
		for kind, payload := range Messages(opened) {
			frame, longest = append(frame, message{kind, string(payload)}), max(longest, len(payload))
		}
		if !ok || !slices.ContainsFunc(frame, func(m message) bool { return m.kind == main && len(m.payload) == longest }) {
			t.Fatalf("%d packed bytes, booked to kind %d: opened %v", len(packed), main, ok)
		}
		*frames = append(*frames, frame)
	}}
}

var anySize = rapid.OneOf(rapid.IntRange(1, 200), rapid.IntRange(1, MaxMessageBytes), rapid.Just(MaxMessageBytes))

func TestMessagesLeaveInOrderInFullFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent []message
		var frames [][]message
		out := listen(t, &frames)
		for i, size := range rapid.SliceOfN(anySize, 1, 30).Draw(t, "sizes") {
			payload := bytes.Repeat([]byte{byte(i)}, size)
			kind := Revocation + 1 + Kind(i) // a lone Revocation would go under another key
			out.Add(kind, payload)
			sent = append(sent, message{kind, string(payload)})
		}
		out.Flush()
		if out.Flush(); out.Open() || !reflect.DeepEqual(slices.Concat(frames...), sent) {
			t.Fatal("other messages came out than went in")
		}
		for i, next := range frames[1:] {
			need := len(next[0].payload)
			for _, m := range frames[i] {
				need += messageOverhead + len(m.payload)
			}
			if need <= MaxMessageBytes {
				t.Fatalf("frame %d had room for another message", i)
			}
		}
	})
}

func TestABatchNeverSplitsAnEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent, got []string
		var frames [][]message
		out, batch := listen(t, &frames), NewBatch(Notices)
		for i, size := range rapid.SliceOfN(anySize, 1, 30).Draw(t, "sizes") {
			entry := string(bytes.Repeat([]byte{byte(i)}, min(size, MaxMessageBytes-2)))
			batch.String(entry)
			if batch.End(out); rapid.IntRange(0, 9).Draw(t, "flush") == 9 {
				batch.Flush(out)
			}
			sent = append(sent, entry)
		}
		batch.Flush(out)
		out.Flush()
		for _, m := range slices.Concat(frames...) {
			for r := NewReader([]byte(m.payload)); r.More(); {
				got = append(got, r.String(MaxMessageBytes))
			}
		}
		if !slices.Equal(got, sent) {
			t.Fatal("other entries came out than went in")
		}
	})
}
