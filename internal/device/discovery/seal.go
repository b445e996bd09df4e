// Package discovery lets the devices of an incident find each other on an IP network that they share with strangers.
//
// A stranger sees the addresses, a first byte, and noise. The package has the envelope, the addresses and the sockets.
// What is said, and when, is up to its user.
package discovery

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
)

// marker begins every envelope. No frame's format has that number.
const marker = 0xFF

// IsEnvelope tells an envelope from a frame.
func IsEnvelope(packet []byte) bool { return len(packet) > 0 && packet[0] == marker }

// Seal closes and opens envelopes. It does not notice a repeat, so a message must show by itself that it is fresh.
type Seal struct {
	aead cipher.AEAD
	// Check differs for different keys, and says nothing of them.
	Check uint32
}

// NewSeal derives a seal for one purpose from a key that only enrolled devices have.
func NewSeal(key [32]byte, purpose string) Seal {
	derived, _ := hkdf.Key(sha256.New, key[:], nil, "cairn discovery: "+purpose, 36) // fails only for lengths far beyond this
	block, _ := aes.NewCipher(derived[:32])                                          // the key has a valid length
	aead, _ := cipher.NewGCMWithRandomNonce(block)                                   // and is one of AES
	return Seal{aead, binary.BigEndian.Uint32(derived[32:])}
}

// Close puts a message into an envelope.
func (s Seal) Close(message []byte) []byte { return s.aead.Seal([]byte{marker}, nil, message, nil) }

// Open returns the message, if this seal closed the envelope.
func (s Seal) Open(packet []byte) (message []byte, ok bool) {
	if !IsEnvelope(packet) {
		return nil, false
	}
	message, err := s.aead.Open(nil, nil, packet[1:], nil)
	return message, err == nil
}
