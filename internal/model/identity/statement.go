package identity

import (
	"crypto/ed25519"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Attest appends the proof that this enrolled device makes a statement, which the reader must know.
func (id *Identity) Attest(w *wire.Writer, statement []byte) { id.appendProof(w, id.stated(statement)) }

// ReadAttested takes what Attest appended, and returns the device's name if the proof holds.
func (id *Identity) ReadAttested(r *wire.Reader, statement []byte) (device string, ok bool) {
	device, _, ok = id.ReadAttester(r, statement)
	return device, ok
}

// ReadAttester is ReadAttested with the key, for a word that has not come by radio and so may be a revoked device's.
func (id *Identity) ReadAttester(r *wire.Reader, statement []byte) (device string, key [32]byte, ok bool) {
	return id.readProof(r, id.stated(statement))
}

func (id *Identity) stated(statement []byte) []byte {
	return slices.Concat([]byte("cairn statement\n"), id.incidentKey[:], statement)
}

func (id *Identity) appendProof(w *wire.Writer, message []byte) {
	key := publicOf(id.key)
	w.String(id.Device)
	w.Raw(key[:])
	w.Raw(id.certificate[:])
	w.Raw(ed25519.Sign(id.key, message))
}

func (id *Identity) readProof(r *wire.Reader, message []byte) (device string, key [32]byte, ok bool) {
	device = r.String(item.MaxOwnerBytes)
	copy(key[:], r.Raw(ed25519.PublicKeySize))
	certificate, signature := r.Raw(ed25519.SignatureSize), r.Raw(ed25519.SignatureSize)
	return device, key, r.OK() && id.passed.verify(id.incidentKey, certified(device, key), [64]byte(certificate)) && ed25519.Verify(key[:], message, signature)
}
