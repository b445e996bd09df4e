package stories

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

var speakerID = item.IDOf("speaker")

// speaker has the incident's radio key, and tells every device whatever a story wants.
type speaker struct {
	out      wire.Outbox
	presence *presence.Table
}

func (s story) newSpeaker() *speaker {
	cipher := wire.NewCipher(s.Identities[owner].RadioKey, speakerID, 1)
	v := &speaker{wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
		frame := cipher.Seal(s.Now(), messages)
		for device := range s.Devices() {
			s.Overhear(device, frame)
		}
	}}, presence.New("speaker", presence.Disk{ID: 1}, nil)}
	s.OnSend = func(_ int, frame core.Frame) { v.answerChallenges(s.open(frame.Bytes)) }
	v.say(0, nil) // a device's first frame proves nothing
	s.Step()
	return v
}

func (v *speaker) say(kind wire.Kind, payload []byte) {
	v.out.Add(kind, payload)
	v.out.Flush()
}

// answerChallenges proves that the speaker is no recording, or its news would be ignored.
func (v *speaker) answerChallenges(h wire.Header, messages []byte) {
	for kind, payload := range wire.Messages(messages) {
		if r := wire.NewReader(payload); kind == wire.Proof {
			v.presence.HearProof(0, h, false, &r, &v.out)
			v.out.Flush()
		}
	}
}

// open decrypts a frame that a device of the story has sent.
func (s story) open(frame []byte) (wire.Header, []byte) {
	h, messages, ok := wire.NewCipher(s.Identities[owner].RadioKey, 0, 0).Open(new([wire.MaxFrameBytes]byte), frame)
	if !ok {
		s.T.Fatal("a frame does not open")
	}
	return h, messages
}
