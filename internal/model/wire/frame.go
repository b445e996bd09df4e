package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"example.com/cairn/internal/model/item"
)

// Release counts Cairn's releases. Devices tell it so that people know which to upgrade.
const Release = 9

// TextRelease is the first that unpacks the text form of a body.
const TextRelease = 7

// PictureRelease is the first whose bases tell every site the whole picture.
const PictureRelease = 9

const (
	// frameFormat parts builds that cannot share the air. A fleet is not upgraded in one moment, so
	// it stays: a release only adds kinds and further fields. Any build can tell which format it hears.
	frameFormat = 14
	// Format is the same for links over IP, which carry the same notices and bodies.
	Format      = frameFormat
	headerBytes = 1 + 4 + 8 // format, then the nonce: sender and counter
	stampBytes  = 3
	tagBytes    = 12

	// StampUnit is the resolution of the sender's clock in a frame.
	StampUnit = 100 * time.Millisecond
	// StampPeriod is when that clock wraps around.
	StampPeriod = StampUnit << (8 * stampBytes)
)

// Header is what a frame says about itself.
type Header struct {
	From    item.DeviceID
	Counter uint64        // rises by one a frame
	Stamp   time.Duration // the sender's running time, modulo StampPeriod
}

// Session is the part of the counter that changes at each start of the sender.
func (h Header) Session() uint32 { return uint32(h.Counter >> 32) }

// Cipher encrypts one device's frames and opens everyone's.
type Cipher struct {
	self item.DeviceID
	key  [32]byte // of main
	main stream
	// lobby carries revocations alone. Its key never changes, so devices meet there whatever their main keys are.
	lobby stream
	// first is the main key of a device that has taken no revocation.
	first stream
}

// stream has a counter of its own, because neighbours take a gap in it for lost frames.
type stream struct {
	aead    cipher.AEAD
	counter uint64
}

func newAEAD(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])                    // the key has a valid length
	aead, _ := cipher.NewGCMWithTagSize(block, tagBytes) // and so has the tag
	return aead
}

// NewCipher takes the incident's first key. It starts the counter at random, so that no old disk can repeat a nonce.
func NewCipher(key [32]byte, self item.DeviceID, random uint64) *Cipher {
	counter, lobbyKey := random&^(1<<31), sha256.Sum256(append([]byte("cairn lobby\n"), key[:]...))
	return &Cipher{self, key, stream{newAEAD(key), counter}, stream{newAEAD(lobbyKey), counter}, stream{aead: newAEAD(key)}}
}

// Rekey replaces the main key. Frames under the old one no longer open.
func (c *Cipher) Rekey(key [32]byte) { c.key, c.main.aead = key, newAEAD(key) }

// Key returns the main key.
func (c *Cipher) Key() [32]byte { return c.key }

// Session is the session of the frames that c seals.
func (c *Cipher) Session() uint32 { return c.Sealed().Session() }

// Sealed returns the sender and counter of the latest frame that c has sealed under the main key.
func (c *Cipher) Sealed() Header { return Header{From: c.self, Counter: c.main.counter} }

// Seal makes a frame of messages that an Outbox packed. A Revocation message goes to the lobby, if it is alone.
func (c *Cipher) Seal(now time.Duration, messages []byte) []byte {
	s := &c.main
	if _, alone := loneRevocation(messages); alone {
		s = &c.lobby
	}
	s.counter++
	w := make(Writer, 0, frameOverhead+len(messages))
	w.Byte(frameFormat)
	w.Fixed(uint64(c.self), 4)
	w.Fixed(s.counter, 8)
	w.Fixed(uint64(now/StampUnit), stampBytes)
	w.Raw(messages)
	return s.aead.Seal(w[:headerBytes], w[1:headerBytes], w[headerBytes:], authenticated(w))
}

func loneRevocation(messages []byte) (payload []byte, ok bool) {
	r := NewReader(messages)
	m := r.Message(MaxMessageBytes)
	return m.Payload, m.Kind == Revocation && !m.TooNew() && r.OK() && !r.More()
}

// OpenLobby decrypts a frame that has a Revocation message into buf. Revoked devices can make such frames too.
func (c *Cipher) OpenLobby(buf *[MaxFrameBytes]byte, frame []byte) (from item.DeviceID, payload []byte, ok bool) {
	plain, ok := c.lobby.decrypt(buf, frame)
	if !ok || frame[0] != frameFormat {
		return 0, nil, false
	}
	payload, ok = loneRevocation(plain[stampBytes:])
	return Sender(frame), payload, ok
}

// authenticated is what the tag covers besides the nonce and the contents. Format 1 left its number out.
func authenticated(frame []byte) []byte {
	if frame[0] == 1 {
		return nil
	}
	return frame[:1]
}

func (s *stream) decrypt(buf *[MaxFrameBytes]byte, frame []byte) (plain []byte, ok bool) {
	if len(frame) < frameOverhead || len(frame) > MaxFrameBytes {
		return nil, false
	}
	plain, err := s.aead.Open(buf[:0], frame[1:headerBytes], frame[headerBytes:], authenticated(frame))
	return plain, err == nil
}

// Mismatch is a frame that the key did seal, but in a format that this build does not speak.
type Mismatch struct {
	From         item.DeviceID
	Theirs, Ours int
}

// Mismatch reports whether a frame is of another format. Its sender cannot have taken this device's
// revocations: it has the first key, or another list, which it then offers in the lobby.
func (c *Cipher) Mismatch(buf *[MaxFrameBytes]byte, frame []byte) (Mismatch, bool) {
	if len(frame) == 0 || frame[0] == frameFormat {
		return Mismatch{}, false
	}
	for _, s := range []*stream{&c.main, &c.first, &c.lobby} {
		if _, ok := s.decrypt(buf, frame); ok {
			return Mismatch{Sender(frame), int(frame[0]), frameFormat}, true
		}
	}
	return Mismatch{}, false
}

// Sender returns whom a frame claims to be from, or 0 if it is too short to be one.
func Sender(frame []byte) item.DeviceID {
	if len(frame) < frameOverhead {
		return 0
	}
	return item.DeviceID(binary.BigEndian.Uint32(frame[1:]))
}

// Open decrypts frame into buf. It fails for any frame that the key did not seal in this format.
func (c *Cipher) Open(buf *[MaxFrameBytes]byte, frame []byte) (h Header, messages []byte, ok bool) {
	plain, ok := c.main.decrypt(buf, frame)
	if !ok || frame[0] != frameFormat {
		return h, nil, false
	}
	r := NewReader(plain)
	h = Header{
		From:    Sender(frame),
		Counter: binary.BigEndian.Uint64(frame[5:]),
		Stamp:   time.Duration(r.Fixed(stampBytes)) * StampUnit,
	}
	return h, r.Rest(), true
}
